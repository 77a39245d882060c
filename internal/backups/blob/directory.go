package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/tallowmere/waybill/api"
)

// IsDirectory reports whether a URL is one for [OpenDirectory].
func IsDirectory(raw string) bool { return strings.HasPrefix(strings.ToLower(raw), "file:") }

// OpenDirectory returns a store that only reads the files under file:///ABSOLUTE/PATH or file://RELATIVE/PATH, and
// whether the URL has encrypt=true. No [Opener] takes such a URL, since a caller must not name a node's files.
func OpenDirectory(raw string) (store Store, encrypted bool, err error) {
	rest, query, hasOptions := strings.Cut(raw, "?")
	for option := range strings.SplitSeq(query, "&") {
		if option == "encrypt=true" {
			encrypted = true
		} else if hasOptions && option != neverStandby+"=true" {
			return nil, false, badURL("the only options of file:// are encrypt=true and never_standby=true")
		}
	}
	dir := DirectoryPath(rest)
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return nil, false, api.Errorf(api.Code_INVALID, "%q is no directory that this process can read: write file:///ABSOLUTE/PATH or file://RELATIVE/PATH", dir)
	}
	return directory{os.DirFS(dir), dir}, encrypted, nil
}

// DirectoryPath returns the path of a file: URL that has no options.
func DirectoryPath(raw string) string {
	dir := strings.TrimPrefix(raw[len("file:"):], "//")
	if after, ok := strings.CutPrefix(dir, "localhost/"); ok {
		dir = "/" + after
	}
	// A path that a shell has completed is not escaped.
	if unescaped, err := url.PathUnescape(dir); err == nil {
		dir = unescaped
	}
	return dir
}

type directory struct {
	files fs.FS
	path  string
}

func (d directory) Put(context.Context, string, []byte) error         { return d.readOnly() }
func (d directory) PutContent(context.Context, string, Content) error { return d.readOnly() }
func (d directory) PutIfAbsent(context.Context, string, []byte) error { return d.readOnly() }
func (d directory) Delete(context.Context, ...string) error           { return d.readOnly() }

func (directory) Retentions(_ context.Context, names ...string) ([]Retention, error) {
	return make([]Retention, len(names)), nil
}

func (d directory) readOnly() error {
	return api.Errorf(api.Code_REFUSED, "a backup in a directory, as at %s, can only be read", d.path)
}

func (d directory) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := fs.ReadFile(d.files, name)
	return data, d.classify(ctx, name, err)
}

func (d directory) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if err := CheckRange(off, n); err != nil {
		return nil, err
	}
	file, err := d.files.Open(name)
	if err != nil {
		return nil, d.classify(ctx, name, err)
	}
	defer file.Close()
	data := make([]byte, n)
	_, err = file.(io.ReaderAt).ReadAt(data, off)
	return data, d.classify(ctx, name, err)
}

func (d directory) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	return CopyWhole(ctx, d, name, off, n, to)
}

func (d directory) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		var objects []Object
		err := fs.WalkDir(d.files, path.Dir(prefix+"x"), func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !strings.HasPrefix(name, prefix) {
				return err
			}
			info, err := fs.Stat(d.files, name)
			if err == nil {
				objects = append(objects, Object{Name: name, Size: info.Size(), Version: fmt.Sprint(info.ModTime().UnixNano())})
			}
			return err
		})
		// Only the listed folder itself may be absent.
		if failed, ok := errors.AsType[*fs.PathError](err); ok && len(objects) == 0 && failed.Path == path.Dir(prefix+"x") && isAbsent(err) {
			err = nil
		}
		if err = d.classify(ctx, prefix, err); err != nil {
			yield(Object{}, err)
			return
		}
		slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
		for _, object := range objects {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR)
}

func (d directory) classify(ctx context.Context, name string, err error) error {
	switch file := path.Join(d.path, name); {
	case err == nil:
		return ctx.Err()
	case isAbsent(err):
		return api.Errorf(api.Code_NOT_FOUND, "%s does not exist", file)
	case errors.Is(err, io.EOF):
		return api.Errorf(api.Code_DAMAGED, "%s is shorter than expected", file)
	case errors.Is(err, fs.ErrPermission):
		return api.Errorf(api.Code_PERMISSION_DENIED, "no access to %s", file)
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "cannot read %s: %v", file, err)
	}
}
