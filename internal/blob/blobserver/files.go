package blobserver

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// uploads holds objects that are still arriving. No bucket can have this name.
const uploads = ".uploads"

// files keeps objects as files under one directory, which no name or symbolic link can leave.
type files struct {
	root *os.Root
	// publishing is held from when a name changes until the change is synced, so that no reader
	// learns of an object that a power loss could still take away.
	publishing sync.RWMutex
}

func openFiles(dir string) (*files, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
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
func (f *files) put(name string, body io.Reader, ifAbsent bool) error {
	temporary := path.Join(uploads, rand.Text())
	defer func() { _ = f.root.Remove(temporary) }() // a leftover is removed at the next start
	if err := f.write(temporary, body); err != nil {
		return err
	}
	if err := f.makeDirectory(path.Dir(name)); err != nil {
		return err
	}
	return f.publish(name, func() error {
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

func (f *files) write(name string, body io.Reader) error {
	file, err := f.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	// Hiding the file's ReadFrom makes the copy use this buffer instead of a small one of its own.
	if _, err := io.CopyBuffer(struct{ io.Writer }{file}, body, make([]byte, 256<<10)); err != nil {
		return err
	}
	return file.Sync()
}

// makeDirectory creates dir and syncs every directory above it. It does so even if dir exists,
// since whoever made it may not have synced yet.
func (f *files) makeDirectory(dir string) error {
	err := f.root.MkdirAll(dir, 0o700)
	for err == nil && dir != "." {
		dir = path.Dir(dir)
		err = f.syncDirectory(dir)
	}
	return err
}

func (f *files) syncDirectory(name string) error {
	dir, err := f.root.Open(name)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

func (f *files) publish(name string, change func() error) error {
	f.publishing.Lock()
	defer f.publishing.Unlock()
	if err := change(); err != nil {
		return err
	}
	return f.syncDirectory(path.Dir(name))
}

// open returns errNoSuchKey if there is no such object.
func (f *files) open(name string) (*os.File, fs.FileInfo, error) {
	f.publishing.RLock()
	defer f.publishing.RUnlock()
	file, err := f.root.Open(name)
	if isAbsent(err) {
		return nil, nil, errNoSuchKey
	} else if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		err = errNoSuchKey
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, info, nil
}

func (f *files) remove(name string) error {
	err := f.publish(name, func() error {
		if info, err := f.root.Lstat(name); err != nil || info.IsDir() {
			return err
		}
		return f.root.Remove(name)
	})
	if isAbsent(err) {
		return nil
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
	f.publishing.RLock()
	defer f.publishing.RUnlock()
	if err := f.walkDirectory(w, ""); !errors.Is(err, fs.SkipAll) {
		return err
	}
	return nil
}

func (f *files) walkDirectory(w walk, dir string) error {
	entries, err := fs.ReadDir(f.root.FS(), path.Join(w.bucket, dir))
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(keyPart(a), keyPart(b)) })
	for _, entry := range entries {
		key := dir + keyPart(entry)
		switch {
		case entry.IsDir() && w.enters(key):
			err = f.walkDirectory(w, key)
		case entry.Type().IsRegular() && key > w.after && strings.HasPrefix(key, w.prefix):
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				err = w.visit(key, info)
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
