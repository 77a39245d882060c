package export

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
)

// directory is a Store of files. As on a blob server, a reader sees all of one or none of it.
type directory string

func openDirectory(path string) (Store, error) {
	if err := os.MkdirAll(path, 0o777); err != nil {
		return nil, fileError(err)
	}
	return directory(path), nil
}

func (d directory) path(name string) string { return filepath.Join(string(d), name) }

func (d directory) Put(ctx context.Context, name string, data []byte) error {
	return d.put(ctx, name, data, os.Rename)
}

func (d directory) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return d.put(ctx, name, data, os.Link)
}

func (d directory) put(ctx context.Context, name string, data []byte, place func(from, to string) error) error {
	if ctx.Err() != nil {
		return api.AsError(ctx.Err())
	}
	file, err := os.OpenFile(d.path(workPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return fileError(err)
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil {
		err = place(file.Name(), d.path(name))
	}
	return fileError(cmp.Or(err, d.sync()))
}

func (d directory) sync() error {
	dir, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return cmp.Or(dir.Sync(), dir.Close())
}

func (d directory) Get(_ context.Context, name string) ([]byte, error) {
	data, err := os.ReadFile(d.path(name))
	return data, fileError(err)
}

func (d directory) List(_ context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		entries, err := os.ReadDir(string(d))
		if err != nil {
			yield(blob.Object{}, fileError(err))
			return
		}
		for _, entry := range entries {
			// One that cannot be looked at has been renamed meanwhile.
			if info, err := entry.Info(); err == nil && strings.HasPrefix(entry.Name(), prefix) && !yield(blob.Object{Name: entry.Name(), Size: info.Size()}, nil) {
				return
			}
		}
	}
}

func (d directory) Delete(_ context.Context, names ...string) error {
	for _, name := range names {
		if err := os.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fileError(err)
		}
	}
	return nil
}

func fileError(err error) error {
	code := api.Code_INVALID
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		code = api.Code_NOT_FOUND
	case errors.Is(err, fs.ErrExist):
		code = api.Code_ALREADY_EXISTS
	case errors.Is(err, fs.ErrPermission):
		code = api.Code_PERMISSION_DENIED
	case errors.Is(err, syscall.ENOSPC):
		code = api.Code_DISK_FULL
	}
	return api.Errorf(code, "%v", err)
}
