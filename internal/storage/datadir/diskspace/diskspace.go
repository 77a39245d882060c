// Package diskspace reserves room on a node's disk before anything large is written to it. Looking at the disk
// alone would not do: by the time that it shows as full, far more may be on its way.
package diskspace

import (
	"context"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
)

// Limit is how full a reservation may leave the disk.
type Limit int

const (
	// NewData is the limit for new rows and new replicas.
	NewData Limit = iota
	// Deletions is that for deletions and their outcomes, which take up room until they have left the history.
	Deletions
	// Replicated is that for what a range has accepted already. Its replicas must take it to get to the
	// deletes and aborts that come after it. The rest is left for flushes and the log.
	Replicated
	// Compacted is that for compactions, which may be what frees space.
	Compacted
	// Reclaimed is that for small rewrites that are sure to, and for a backlog that a range cannot go on without.
	Reclaimed
)

// leastSlack is what new data leaves of a small disk, unless that is over a third of it. The log's next segment and
// the engine's flushes reserve nothing, and need as much on any disk.
const leastSlack = 192 << 20

// deletionSlack is what deletions leave of a small disk, unless that is over two ninths of it.
const deletionSlack = 128 << 20

// logSlack is what compactions leave for the log, unless that is over a sixteenth of the disk.
const logSlack = 64 << 20

// lastSlack is what even they leave that are sure to free space, unless that is over a 512th of the disk.
const lastSlack = 8 << 20

// Of returns how many of a disk's bytes may be used.
func (l Limit) Of(total uint64) uint64 {
	switch l {
	case NewData:
		return min(total*95/100, total-min(leastSlack, total/3))
	case Deletions:
		return min(total*98/100, total-min(deletionSlack, total*2/9))
	case Replicated:
		return total * 99 / 100
	case Compacted:
		return total - min(logSlack, total/16)
	default:
		return total - min(lastSlack, total/512)
	}
}

// Disk is one node's reservations. It is safe for concurrent use. A nil Disk always has room.
type Disk struct {
	fs   vfs.FS
	dir  string
	node uint32

	mu       sync.Mutex
	reserved uint64
	// released is closed, and replaced, at each release.
	released chan struct{}

	doubles doubles
}

// New returns the reservations of the disk that holds a node's directory.
func New(fs vfs.FS, dir string, node uint32) *Disk {
	return &Disk{fs: fs, dir: dir, node: node, released: make(chan struct{})}
}

// Reserve sets bytes aside, or fails with DISK_FULL. It waits while only other reservations are in the way,
// since they may come to less than they asked for. Call release once the bytes are written or given up.
func (d *Disk) Reserve(ctx context.Context, bytes uint64, limit Limit) (release func(), err error) {
	if d == nil {
		return func() {}, nil
	}
	for {
		d.mu.Lock()
		room, released := d.room(limit), d.released
		fits := room > d.reserved+bytes
		if fits {
			d.reserved += bytes
		}
		d.mu.Unlock()
		switch {
		case fits:
			return func() { d.release(bytes) }, nil
		case room <= bytes:
			return nil, api.Errorf(api.Code_DISK_FULL, "the disk of node %d is nearly full: free some space or add nodes", d.node)
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, api.AsError(ctx.Err())
		}
	}
}

func (d *Disk) release(bytes uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.released)
	d.reserved, d.released = d.reserved-bytes, make(chan struct{})
}

// Full reports whether the disk has reached the limit for new data.
func (d *Disk) Full() bool { return d != nil && d.room(NewData) == 0 }

// Fits reports whether the disk has room for that much new data.
func (d *Disk) Fits(bytes uint64) bool { return d.FitsWithin(bytes, NewData) }

// FitsWithin is Fits for any limit.
func (d *Disk) FitsWithin(bytes uint64, limit Limit) bool { return d == nil || d.room(limit) > bytes }

// room is unbounded if the file system cannot say. Blocks that are kept for root do not count.
func (d *Disk) room(limit Limit) uint64 {
	var used, total uint64
	if limit == NewData {
		used, total = d.Used()
	} else {
		size, free := d.usage()
		used, total = size-free, size
	}
	if total == 0 {
		return math.MaxUint64
	}
	most := limit.Of(total)
	return most - min(used, most)
}
