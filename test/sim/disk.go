package sim

import (
	"io/fs"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

const (
	dataDir     = storeDir + "/data"
	sectorBytes = 512
)

// ailments is what is wrong with a machine's disk. Each number counts the faults that cause it.
type ailments struct {
	// engineBroken fails the engine's writes and syncs, and broken those of all files.
	engineBroken, broken atomic.Int32
	tablesHung           atomic.Int32
	noRoom, noFiles      atomic.Int32
	noReads              atomic.Int32
	// badRead spoils the next read of a table by a running store.
	badRead atomic.Bool

	mu sync.Mutex
	// rot has a bad byte for some files, until that is written again.
	rot map[string]badByte
}

type badByte struct {
	offset int64
	// flip has the bit that reads wrong. If it is zero, the whole sector cannot be read.
	flip byte
}

func (a *ailments) setRot(rot map[string]badByte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.rot = rot
}

// spoil gives what was read from a file its rot.
func (a *ailments) spoil(path string, read []byte, offset int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	bad, rotten := a.rot[path]
	sector, end := bad.offset/sectorBytes*sectorBytes, offset+int64(len(read))
	switch {
	case a.noReads.Load() > 0:
		return failure("read", path, syscall.EIO)
	case !rotten || len(read) == 0:
	case bad.flip == 0 && offset < sector+sectorBytes && sector < end:
		return failure("read", path, syscall.EIO)
	case offset <= bad.offset && bad.offset < end:
		read[bad.offset-offset] ^= bad.flip
	}
	return nil
}

// overwrite ends the rot between two offsets of a file.
func (a *ailments) overwrite(path string, from, to int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if bad := a.rot[path]; from <= bad.offset && bad.offset < to {
		delete(a.rot, path)
	}
}

func failure(op, path string, errno syscall.Errno) error {
	return &fs.PathError{Op: op, Path: path, Err: errno}
}

func isTable(path string) bool { return strings.HasSuffix(path, ".table") }

// ailingFS is a process's disk with its machine's ailments, which end for a process that has crashed.
type ailingFS struct {
	vfs.FS
	p *process
}

func (d ailingFS) has(ailment *atomic.Int32) bool { return ailment.Load() > 0 && d.p.alive() }

func (d ailingFS) failsToSync(path string) bool {
	return d.has(&d.p.ails.broken) || d.has(&d.p.ails.engineBroken) && strings.Contains(path, "/engine")
}

// refuse fails a call that would write.
func (d ailingFS) refuse(op, path string, errno syscall.Errno) error {
	d.p.refused.Store(true)
	return failure(op, path, errno)
}

func (d ailingFS) beforeWrite(path string) error {
	switch {
	case d.has(&d.p.ails.noRoom):
		return d.refuse("write", path, syscall.ENOSPC)
	case d.failsToSync(path) && d.p.world.dice.oneIn(2):
		return d.refuse("write", path, syscall.EIO)
	}
	return nil
}

// make lacks descriptors only for new tables and the log's files. The store opens the others under locks.
func (d ailingFS) make(path string, open func() (vfs.File, error)) (vfs.File, error) {
	if d.has(&d.p.ails.noFiles) && (isTable(path) || strings.Contains(path, "/log/")) {
		return nil, d.refuse("open", path, syscall.EMFILE)
	}
	if _, err := d.Stat(path); err != nil && d.has(&d.p.ails.noRoom) {
		return nil, d.refuse("open", path, syscall.ENOSPC)
	}
	return d.wrap(path)(open())
}

func (d ailingFS) wrap(path string) func(vfs.File, error) (vfs.File, error) {
	return func(f vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		return &ailingFile{File: f, disk: d, path: path}, nil
	}
}

func (d ailingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.p.ails.overwrite(path, 0, math.MaxInt64)
	return d.make(path, func() (vfs.File, error) { return d.FS.Create(path, category) })
}

func (d ailingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.make(path, func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category, opts...) })
}

func (d ailingFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(path)(d.FS.Open(path, opts...))
}

func (d ailingFS) OpenDir(path string) (vfs.File, error) { return d.wrap(path)(d.FS.OpenDir(path)) }

// Rename takes the rot aside with the store.
func (d ailingFS) Rename(from, to string) error {
	if err := d.FS.Rename(from, to); err != nil || !d.p.alive() {
		return err
	}
	d.p.ails.overwrite(to, 0, math.MaxInt64)
	if from == dataDir {
		d.p.ails.setRot(nil)
	}
	return nil
}

func (d ailingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	const total = 1 << 40
	switch {
	case d.has(&d.p.ails.noRoom):
		return vfs.DiskUsage{TotalBytes: total, UsedBytes: total}, nil
	case d.p.size.Load() > 0:
		size := d.p.size.Load()
		used := min(tableBytes(d.p.disk, dataDir), size)
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: used, AvailBytes: size - used}, nil
	case d.p.crowded.Load():
		const leastRoom = 16 << 10 // A new store has no tables yet.
		used := diskspace.NewData.Of(total) - max(tableBytes(d.p.disk, dataDir)/2, leastRoom)
		return vfs.DiskUsage{TotalBytes: total, UsedBytes: used, AvailBytes: total - used}, nil
	case d.p.world.harsh:
		return vfs.DiskUsage{TotalBytes: total, AvailBytes: total}, nil
	}
	return d.FS.GetDiskUsage(path)
}

// tableBytes sums the tables under a path. On a disk of a real size, the other files hardly count.
func tableBytes(disk vfs.FS, path string) (bytes uint64) {
	if info, err := disk.Stat(path); err == nil && isTable(path) {
		return uint64(info.Size())
	}
	names, _ := disk.List(path) // What is no directory, or has just gone, holds nothing.
	for _, name := range names {
		bytes += tableBytes(disk, disk.PathJoin(path, name))
	}
	return bytes
}

type ailingFile struct {
	vfs.File
	disk ailingFS
	path string
	// offset is where Read goes on.
	offset int64
}

func (f *ailingFile) Read(into []byte) (int, error) {
	n, err := f.File.Read(into)
	if bad := f.disk.p.ails.spoil(f.path, into[:n], f.offset); bad != nil {
		return 0, bad
	}
	f.offset += int64(n)
	return n, err
}

func (f *ailingFile) ReadAt(into []byte, offset int64) (int, error) {
	p := f.disk.p
	n, err := f.File.ReadAt(into, offset)
	if p.ails.badRead.Load() && n > 0 && isTable(f.path) && p.serves() && p.ails.badRead.Swap(false) {
		into[0] ^= 1
	}
	if bad := p.ails.spoil(f.path, into[:n], offset); bad != nil {
		return 0, bad
	}
	return n, err
}

func (f *ailingFile) Write(data []byte) (int, error) {
	if err := f.disk.beforeWrite(f.path); err != nil {
		n, _ := f.File.Write(data[:f.disk.p.world.dice.IntN(max(len(data), 1))]) // The first error is the one to report.
		return n, err
	}
	return f.File.Write(data)
}

func (f *ailingFile) WriteAt(data []byte, offset int64) (int, error) {
	failed := f.disk.beforeWrite(f.path)
	if failed != nil {
		data = data[:f.disk.p.world.dice.IntN(max(len(data), 1))]
	}
	n, err := f.File.WriteAt(data, offset)
	f.disk.p.ails.overwrite(f.path, offset, offset+int64(n))
	if failed != nil {
		return n, failed
	}
	return n, err
}

func (f *ailingFile) Preallocate(offset, length int64) error {
	if f.disk.has(&f.disk.p.ails.noRoom) {
		return f.disk.refuse("fallocate", f.path, syscall.ENOSPC)
	}
	return f.File.Preallocate(offset, length)
}

func (f *ailingFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *ailingFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *ailingFile) sync(sync func() error) error {
	for isTable(f.path) && f.disk.has(&f.disk.p.ails.tablesHung) {
		time.Sleep(50 * time.Millisecond)
	}
	if f.disk.failsToSync(f.path) {
		return f.disk.refuse("sync", f.path, syscall.EIO)
	}
	return sync()
}
