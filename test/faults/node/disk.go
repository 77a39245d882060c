package node

import (
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is a file system that suffers a machine's conditions.
type disk struct {
	vfs.FS
	*machine
}

// use waits out a stall, and fails if there is no room.
func (m *machine) use(name string) error {
	for m.Load().Stalled {
		time.Sleep(pollEvery)
	}
	if m.Load().Full {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

// write is use for a call that writes data.
func (m *machine) write(name string) error {
	if m.Load().WritesBroken {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.EIO}
	}
	return m.use(name)
}

// read fails at a bad sector.
func (m *machine) read(name string) error {
	if bad := m.Load().BadSectors; bad != "" && strings.HasSuffix(name, bad) && !m.mended.Load() {
		return &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return nil
}

func (d disk) Rename(from, to string) error {
	if d.PathBase(from) == "data" {
		d.mended.Store(true)
	}
	return d.FS.Rename(from, to)
}

func (d disk) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if err := d.use(name); err != nil {
		return nil, err
	}
	return d.openExisting(name, open)
}

func (d disk) openExisting(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if d.Load().NoFiles {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	f, err := open()
	if err != nil {
		return nil, err
	}
	return file{f, d.machine, name}, nil
}

func (d disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.openExisting(name, func() (vfs.File, error) { return d.FS.Open(name, opts...) })
}

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(name, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.open(name, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, opts...) })
}

func (d disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(name, func() (vfs.File, error) { return d.FS.ReuseForWrite(old, name, category) })
}

// GetDiskUsage does not depend on how full the test's own machine is.
func (d disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const percent = 1 << 30
	used := uint64(10 * percent)
	switch c := d.Load(); {
	case c.Full:
		used = 100 * percent
	case c.NearlyFull:
		used = 97 * percent
	case c.Capacity > 0:
		used = min(95*percent-c.Capacity+TableBytes(d.store), 100*percent)
	case c.Small:
		return vfs.DiskUsage{TotalBytes: 100 * percent, UsedBytes: 95*percent - 2<<20, AvailBytes: 5*percent + 2<<20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 * percent, UsedBytes: used, AvailBytes: 100*percent - used}, nil
}

// TableBytes adds up the sizes of a store's tables. It passes over those that are deleted meanwhile.
func TableBytes(store string) (sum uint64) {
	_ = filepath.Walk(store, func(path string, info fs.FileInfo, err error) error {
		if err == nil && strings.HasSuffix(path, ".table") {
			sum += uint64(info.Size())
		}
		return nil
	})
	return sum
}

type file struct {
	vfs.File
	*machine
	name string
}

func (f file) isTable() bool { return strings.HasSuffix(f.name, ".table") }

// ReadAt sees the first read of each table, though not those that the operating system's cache can answer.
func (f file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.read(f.name); err != nil {
		return 0, err
	}
	n, err := f.File.ReadAt(p, offset)
	if bad := f.Load().BadRead; bad != 0 && n > 0 && f.isTable() && f.spoilt.Swap(bad) != bad {
		p[0] ^= 1
	}
	return n, err
}

func (f file) Read(p []byte) (int, error) {
	if err := f.read(f.name); err != nil {
		return 0, err
	}
	return f.File.Read(p)
}

func (f file) Write(p []byte) (int, error) {
	if err := f.write(f.name); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.write(f.name); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f file) Preallocate(offset, length int64) error {
	if err := f.use(f.name); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f file) Sync() error     { return f.sync(f.File.Sync) }
func (f file) SyncData() error { return f.sync(f.File.SyncData) }

func (f file) sync(sync func() error) error {
	_ = f.use(f.name) // a sync needs no room
	time.Sleep(f.Load().SyncDelay)
	for f.isTable() && f.Load().TablesStalled {
		time.Sleep(pollEvery)
	}
	if c := f.Load(); c.Broken || c.TablesBroken && f.isTable() {
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	return sync()
}
