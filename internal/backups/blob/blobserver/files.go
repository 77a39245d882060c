package blobserver

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/statefile"
)

// uploads holds objects that are still arriving. No bucket can have this name.
const uploads = ".uploads"

// files keeps objects as files under one directory, which no name or symbolic link can leave.
type files struct {
	root *os.Root
	// directories holds, for each directory that has been used, the *changes to its names.
	directories sync.Map
}

// changes counts those to one directory's names, so that nobody learns of one that a power loss could
// still undo. Whoever has looked at a directory settles it before answering.
type changes struct {
	// begun and ended rise before and after each change.
	begun, ended atomic.Uint64
	// durable is one more than a count of changes that are all synced. It starts at zero, since an
	// earlier process may have been killed before it synced.
	durable atomic.Uint64
}

func openFiles(dir string) (*files, error) {
	if err := statefile.MakeDir(vfs.Default, dir, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(root.RemoveAll(uploads), root.Mkdir(uploads, 0o700)); err != nil {
		root.Close()
		return nil, err
	}
	return &files{root: root}, nil
}

// put durably stores body as name. With ifAbsent it returns errTaken if the name exists.
func (f *files) put(name string, body io.Reader, ifAbsent bool) (fs.FileInfo, error) {
	temporary := path.Join(uploads, rand.Text())
	defer func() { _ = f.root.Remove(temporary) }() // a leftover is removed at the next start
	info, err := f.write(temporary, body)
	if err != nil {
		return nil, err
	}
	// The deletion of a neighbour may take the directory away just after it was made.
	err = f.place(temporary, name, ifAbsent)
	for tries := 1; tries < maxPlacings && errors.Is(err, fs.ErrNotExist); tries++ {
		err = f.place(temporary, name, ifAbsent)
	}
	return info, err
}

const maxPlacings = 100

func (f *files) place(temporary, name string, ifAbsent bool) error {
	if err := f.makeDirectory(path.Dir(name)); err != nil {
		return err
	}
	return f.change(name, func() error {
		if !ifAbsent {
			return f.root.Rename(temporary, name)
		}
		err := f.root.Link(temporary, name)
		if errors.Is(err, fs.ErrExist) {
			if info, statErr := f.root.Stat(name); statErr == nil && !info.IsDir() {
				return errTaken
			}
		}
		return err
	})
}

func (f *files) write(name string, body io.Reader) (fs.FileInfo, error) {
	file, err := f.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Hiding the file's ReadFrom makes the copy use this buffer instead of a small one of its own.
	if _, err := io.CopyBuffer(struct{ io.Writer }{file}, body, make([]byte, 256<<10)); err != nil {
		return nil, err
	}
	if err := file.Sync(); err != nil {
		return nil, err
	}
	return file.Stat()
}

// makeDirectory durably creates dir and those above it.
func (f *files) makeDirectory(dir string) error {
	if dir == "." {
		return nil
	}
	if err := f.makeDirectory(path.Dir(dir)); err != nil {
		return err
	}
	if info, err := f.root.Stat(dir); err == nil && info.IsDir() {
		return f.settle(path.Dir(dir))
	}
	return f.change(dir, func() error { return f.root.MkdirAll(dir, 0o700) })
}

func (f *files) changesTo(dir string) *changes {
	c, _ := f.directories.LoadOrStore(dir, &changes{})
	return c.(*changes)
}

// change creates or removes a name, and returns once that, or whatever stood in its way, is durable.
func (f *files) change(name string, do func() error) error {
	c := f.changesTo(path.Dir(name))
	c.begun.Add(1)
	err := do()
	c.ended.Add(1)
	return cmp.Or(f.settle(path.Dir(name)), err)
}

// settle returns once every name that could be seen in a directory before the call is durable.
func (f *files) settle(name string) error {
	// Counts from after the opening could be those of a directory that has been removed and made again meanwhile.
	c, known := f.directories.Load(name)
	var ended, begun uint64
	if known {
		ended, begun = c.(*changes).ended.Load(), c.(*changes).begun.Load()
	}
	dir, err := f.root.Open(name)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer dir.Close()
	durable := &f.changesTo(name).durable
	if durable.Load() > begun {
		return nil
	}
	if err := dir.Sync(); err != nil {
		return err
	}
	if ended == begun {
		durable.Store(begun + 1)
	}
	return nil
}

// open returns errNoSuchKey if there is no such object.
func (f *files) open(name string) (*os.File, fs.FileInfo, error) {
	file, err := f.root.Open(name)
	if isAbsent(err) {
		return nil, nil, cmp.Or[error](f.settle(path.Dir(name)), errNoSuchKey)
	} else if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		err = errNoSuchKey
	}
	if err = cmp.Or(err, f.settle(path.Dir(name))); err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, info, nil
}

func (f *files) remove(names ...string) error {
	byDirectory := map[string][]string{}
	for _, name := range names {
		byDirectory[path.Dir(name)] = append(byDirectory[path.Dir(name)], name)
	}
	for dir, names := range byDirectory {
		if err := f.removeFrom(dir, names); err != nil {
			return err
		}
	}
	return nil
}

// removeFrom syncs the directory once for all names.
func (f *files) removeFrom(dir string, names []string) error {
	err := f.change(names[0], func() error {
		for _, name := range names {
			info, err := f.root.Lstat(name)
			if err == nil && !info.IsDir() {
				err = f.root.Remove(name)
			}
			if err != nil && !isAbsent(err) {
				return err
			}
		}
		return nil
	})
	// A continuous backup would leave thousands of empty directories a day. One that is not empty stays.
	if err == nil && strings.Contains(dir, "/") {
		if info, failure := f.root.Lstat(dir); failure == nil && info.IsDir() {
			_ = f.root.Remove(dir + "/")
		}
	}
	return err
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// A walk visits, in byte order, the keys of one bucket that have a prefix and lie after a key.
type walk struct {
	bucket, prefix, after string
	// visit returns fs.SkipAll to end the walk.
	visit func(key string, info fs.FileInfo) error
}

func (f *files) walk(w walk) error {
	if err := f.walkDirectory(w, "", nil); !errors.Is(err, fs.SkipAll) {
		return err
	}
	return nil
}

// walkDirectory follows symbolic links, since objects are stored and read through them. linked is the directories that
// the links on the way here lead to.
func (f *files) walkDirectory(w walk, dir string, linked []fs.FileInfo) error {
	entries, err := fs.ReadDir(f.root.FS(), path.Join(w.bucket, dir))
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	if err := f.settle(path.Join(w.bucket, dir)); err != nil {
		return err
	}
	targets := map[string]fs.FileInfo{}
	for i, entry := range entries {
		if entry.Type()&fs.ModeSymlink == 0 {
			continue
		}
		info, err := f.root.Stat(path.Join(w.bucket, dir, entry.Name()))
		if err == nil && !slices.ContainsFunc(linked, func(above fs.FileInfo) bool { return os.SameFile(above, info) }) {
			entries[i], targets[entry.Name()] = fs.FileInfoToDirEntry(info), info
		}
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(keyPart(a), keyPart(b)) })
	for _, entry := range entries {
		key := dir + keyPart(entry)
		switch {
		case entry.IsDir() && w.enters(key):
			err = f.walkDirectory(w, key, append(slices.Clip(linked), targets[entry.Name()]))
		case entry.Type().IsRegular() && key > w.after && strings.HasPrefix(key, w.prefix):
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				err = w.visit(key, info)
			} else if isAbsent(err) {
				err = f.settle(path.Join(w.bucket, dir))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// enters reports whether any key that starts with dir can belong to the walk.
func (w walk) enters(dir string) bool {
	return (strings.HasPrefix(dir, w.prefix) || strings.HasPrefix(w.prefix, dir)) &&
		(dir > w.after || strings.HasPrefix(w.after, dir))
}

// keyPart gives directories their slash, which decides where their keys sort.
func keyPart(entry fs.DirEntry) string {
	if entry.IsDir() {
		return entry.Name() + "/"
	}
	return entry.Name()
}
