package auth

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// syncFile is a variable so that a test can see what was made durable.
var syncFile = (*os.File).Sync

type file struct {
	name string
	data []byte
	mode fs.FileMode
}

// replaceFiles durably puts files in a directory, which it makes if need be. It writes all before it renames any, so that
// a reader hardly ever finds a key without its certificate. Package statefile would bring the storage engine into clients.
func replaceFiles(dir string, files ...file) error {
	if err := makeDir(dir); err != nil {
		return err
	}
	for _, f := range files {
		out, err := os.OpenFile(filepath.Join(dir, f.name+".new"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, f.mode)
		if err != nil {
			return err
		}
		_, err = out.Write(f.data)
		if err := errors.Join(err, syncFile(out), out.Close()); err != nil {
			return err
		}
	}
	for _, f := range files {
		if err := os.Rename(filepath.Join(dir, f.name+".new"), filepath.Join(dir, f.name)); err != nil {
			return err
		}
	}
	return syncDir(dir)
}

// lockDir makes a directory if need be, and waits until no other command is changing it. Closing the result lets the next one in.
func lockDir(dir string) (io.Closer, error) {
	if err := makeDir(dir); err != nil {
		return nil, err
	}
	open, err := os.Open(dir)
	if err == nil {
		lock(open)
	}
	return open, err
}

func makeDir(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := errors.Join(makeDir(parent), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return syncDir(parent)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(dir), dir.Close())
}
