// Package diskspace reserves room on a node's disk before anything large is written to it. Looking at the disk
// alone would not do: by the time that it shows as full, far more may be on its way.
package diskspace

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
)

// Limit is how full, in percent, a reservation may leave the disk.
type Limit uint64

const (
	// NewData is the limit for whatever can still be refused.
	NewData Limit = 95
	// Replicated is that for what a range has accepted already. Its replicas must take it to get to the
	// deletes and aborts that come after it. The rest is left for flushes and the log.
	Replicated Limit = 99
)

// Disk is one node's reservations. It is safe for concurrent use. A nil Disk always has room.
type Disk struct {
	fs   vfs.FS
	dir  string
	node uint32

	mu       sync.Mutex
	reserved uint64
}

// New returns the reservations of the disk that holds a node's directory.
func New(fs vfs.FS, dir string, node uint32) *Disk { return &Disk{fs: fs, dir: dir, node: node} }

// Reserve sets bytes aside, or fails with DISK_FULL. Call release once they are written or given up.
func (d *Disk) Reserve(bytes uint64, limit Limit) (release func(), err error) {
	if d == nil {
		return func() {}, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.exceeds(d.reserved+bytes, limit) {
		return nil, api.Errorf(api.Code_DISK_FULL, "the disk of node %d is nearly full: free some space or add nodes", d.node)
	}
	d.reserved += bytes
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.reserved -= bytes
	}, nil
}

// Full reports whether what is written and reserved has reached the limit for new data.
func (d *Disk) Full() bool {
	release, err := d.Reserve(0, NewData)
	if err == nil {
		release()
	}
	return err != nil
}

// exceeds takes a file system that cannot say for one with room. Blocks that are kept for root do not count.
func (d *Disk) exceeds(more uint64, limit Limit) bool {
	usage, err := d.fs.GetDiskUsage(d.dir)
	total := usage.UsedBytes + usage.AvailBytes
	return err == nil && total > 0 && 100*(usage.UsedBytes+more) >= uint64(limit)*total
}
