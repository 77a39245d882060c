package input

import (
	"context"
	"io"
	"os"
)

// Seeker returns what lets a function read a file in any order, and fails if that is no longer as it was. It returns nil for a pipe.
func Seeker(ctx context.Context, name string, was os.FileInfo) func(read func(io.ReaderAt, int64) error) error {
	if !was.Mode().IsRegular() {
		return nil
	}
	return func(read func(io.ReaderAt, int64) error) error {
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		stop := context.AfterFunc(ctx, func() { file.Close() })
		defer stop()
		err = read(file, was.Size())
		if now, failure := file.Stat(); failure == nil && differ(was, now) {
			return errChanged
		} else if err == nil {
			return failure
		}
		return err
	}
}
