// Package spooltest provides a disk in memory for a spool, which can be made to fail.
package spooltest

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/backups/spool"
)

// Disk is a [spool.Disk]. Each of its faults comes at every n-th chance, or never if that is zero.
type Disk struct {
	FullEvery, FailEvery, CorruptEvery int64
	// Files is how many there are, and Written how many bytes they have taken.
	Files, Written atomic.Int64

	asked, writes atomic.Int64
}

// Create implements spool.Disk.
func (d *Disk) Create(int) (spool.File, error) {
	d.Files.Add(1)
	return &file{disk: d}, nil
}

// RemoveAll implements spool.Disk.
func (d *Disk) RemoveAll() { d.Files.Store(0) }

// Fits implements spool.Disk.
func (d *Disk) Fits(uint64) bool { return !isDue(d.asked.Add(1), d.FullEvery) }

func isDue(chance, every int64) bool { return every > 0 && chance%every == 0 }

type file struct {
	disk *Disk
	mu   sync.Mutex
	data []byte
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	write := f.disk.writes.Add(1)
	if isDue(write, f.disk.FailEvery) {
		return 0, errors.New("the disk has failed")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.data = append(f.data, make([]byte, max(int(offset)+len(p)-len(f.data), 0))...)
	copy(f.data[offset:], p)
	if isDue(write, f.disk.CorruptEvery) {
		f.data[offset]++
	}
	f.disk.Written.Add(int64(len(p)))
	return len(p), nil
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return copy(p, f.data[min(int(offset), len(f.data)):]), nil
}

func (f *file) Close() error { return nil }
