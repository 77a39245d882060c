package diskspace

import (
	"context"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stepBytes is how much a file reserves at a time.
const stepBytes = 1 << 20

// Reserving returns the disk's file system, on which the files of some categories reserve space as they grow. It is for
// writers that cannot tell how much they will need, and lose nothing by failing halfway.
func (d *Disk) Reserving(limits map[vfs.DiskWriteCategory]Limit) vfs.FS {
	return reservingFS{d.fs, d, limits}
}

type reservingFS struct {
	vfs.FS
	disk   *Disk
	limits map[vfs.DiskWriteCategory]Limit
}

func (fs reservingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	limit, limited := fs.limits[category]
	if err != nil || !limited {
		return file, err
	}
	return &reservingFile{File: file, disk: fs.disk, limit: limit, release: func() {}}, nil
}

type reservingFile struct {
	vfs.File
	disk    *Disk
	limit   Limit
	left    int
	release func()
}

func (f *reservingFile) Write(p []byte) (int, error) {
	if len(p) > f.left {
		err := f.reserve(max(len(p), stepBytes))
		if err != nil { // A step is much of what a small disk has left.
			err = f.reserve(len(p))
		}
		if err != nil {
			return 0, err
		}
	}
	f.left -= len(p)
	return f.File.Write(p)
}

// reserve does not wait for other reservations, whose owners may be waiting for this file.
func (f *reservingFile) reserve(bytes int) error {
	f.release()
	f.left, f.release = 0, func() {}
	now, cancel := context.WithCancel(context.Background())
	cancel()
	release, err := f.disk.Reserve(now, uint64(bytes), f.limit)
	if err != nil {
		return fmt.Errorf("the rest of the disk is reserved: %w", syscall.ENOSPC)
	}
	f.left, f.release = bytes, release
	return nil
}

func (f *reservingFile) Close() error {
	defer f.release()
	f.release = func() {}
	return f.File.Close()
}
