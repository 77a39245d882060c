package diskspace

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction's new files double what its old ones hold, until those are removed. Such bytes do not count toward NewData,
// since the room above that limit is meant for them. Every other limit counts them.

// doubledShare bounds them to one part in so many of that room, so that new data stops well short of a disk's end
// even if a compaction frees nothing.
const doubledShare = 3

// progress counts the bytes of the calls that have begun, and of those that have ended.
type progress struct{ begun, ended uint64 }

// doubling counts the bytes that have ever been doubled, and those of them that no longer are.
type doubling struct{ written, settled progress }

type doubles struct {
	// mu is not held while waiting for the disk.
	mu sync.Mutex
	doubling
	// obsolete is the size of the files that await their removal.
	obsolete uint64
	// used is what Used returned last.
	used uint64
}

func (d *Disk) count(change func(*doubles)) {
	if d != nil {
		d.doubles.mu.Lock()
		defer d.doubles.mu.Unlock()
		change(&d.doubles)
	}
}

// Used returns the bytes that count toward NewData, and the disk's size. Both are zero if the file system cannot say.
func (d *Disk) Used() (used, total uint64) {
	var before doubling
	d.count(func(c *doubles) { before = c.doubling })
	total, free := d.usage()
	without := func(written, settled uint64) uint64 {
		return total - free - min(written-min(settled, written), (total-NewData.Of(total))/doubledShare, total-free)
	}
	d.count(func(c *doubles) {
		// The disk may or may not have shown the calls that ran meanwhile. If the last answer fits either way, it stands,
		// so that a full disk never seems free for the length of a call, nor a free one full.
		c.used = min(max(c.used, without(c.written.begun, before.settled.ended)), without(before.written.ended, c.settled.begun))
		used = c.used
	})
	return used, total
}

// DoublingFile is a new file whose bytes count as doubled on its Disk, unless that is nil.
type DoublingFile struct {
	vfs.File
	Disk *Disk
	// Bytes is how many it has taken.
	Bytes int64
}

func (f *DoublingFile) Write(p []byte) (int, error) {
	f.Disk.count(func(c *doubles) { c.written.begun += uint64(len(p)) })
	n, err := f.File.Write(p)
	f.Disk.count(func(c *doubles) {
		c.written.begun -= uint64(len(p) - n)
		c.written.ended += uint64(n)
	})
	f.Bytes += int64(n)
	return n, err
}

// Obsolete is told of a file that is going to be removed.
func (d *Disk) Obsolete(bytes uint64) { d.count(func(c *doubles) { c.obsolete += bytes }) }

// Remove runs the removal of such a file.
func (d *Disk) Remove(bytes uint64, remove func()) {
	var settled uint64
	d.count(func(c *doubles) {
		settled = min(bytes, c.written.ended-c.settled.begun)
		c.obsolete, c.settled.begun = c.obsolete-bytes, c.settled.begun+settled
	})
	remove()
	d.count(func(c *doubles) { c.settled.ended += settled })
}

// EndCompaction makes its new files count, but for what the removal of the obsolete ones will still give back,
// and for so many bytes as the next compaction may free. That one must end too, even if it finds nothing to do.
func (d *Disk) EndCompaction(toFree uint64) {
	d.count(func(c *doubles) {
		doubled := c.written.ended - c.settled.begun
		kept := doubled - min(doubled, c.obsolete+toFree)
		c.settled = progress{c.settled.begun + kept, c.settled.ended + kept}
	})
}
