// Package diskhealth times a disk's reads, and finds those that hang.
package diskhealth

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reads is a disk that times its reads. It counts those under way in two rounds, so that it need not list them to find
// the oldest. New ones join the present round.
type Reads struct {
	vfs.FS
	round    atomic.Uint32
	underWay [2]atomic.Int32
	// ended counts the reads since the last look, and took sums their nanoseconds.
	ended, took atomic.Int64
}

type read struct {
	round uint32
	began time.Time
}

func (c *Reads) begin() read {
	r := read{c.round.Load(), time.Now()}
	c.underWay[r.round].Add(1)
	return r
}

func (c *Reads) end(r read) {
	c.underWay[r.round].Add(-1)
	c.took.Add(int64(time.Since(r.began)))
	c.ended.Add(1)
}

// look returns the mean time of the reads that have ended since the last look, which is zero only if none has. It also
// reports whether one has been under way since before that look. It is meant for one caller.
func (c *Reads) look() (mean time.Duration, waiting bool) {
	if ended := c.ended.Swap(0); ended > 0 {
		mean = time.Duration(max(c.took.Swap(0)/ended, 1))
	}
	other := 1 - c.round.Load()
	if c.underWay[other].Load() > 0 {
		return mean, true
	}
	c.round.Store(other)
	return mean, false
}

// Open counts as a read too.
func (c *Reads) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer c.end(c.begin())
	return c.count(c.FS.Open(path, opts...))
}

// OpenReadWrite returns a file whose reads are timed.
func (c *Reads) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return c.count(c.FS.OpenReadWrite(path, category, opts...))
}

func (c *Reads) count(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countedFile{file, c}, nil
}

type countedFile struct {
	vfs.File
	reads *Reads
}

func (f countedFile) Read(into []byte) (int, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.Read(into)
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.ReadAt(into, offset)
}
