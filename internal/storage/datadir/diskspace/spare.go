package diskspace

import (
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Spare takes at most one part in spareShare of its disk.
const spareShare = 64

// Spare is an empty file that holds room for writes that free more, on a disk that something has filled to the last byte.
// It is safe for concurrent use. A nil Spare is that of a disk that always has room.
type Spare struct {
	disk *Disk
	path string
	// least is its size on a large disk, unless the rewrite of a file of largest bytes needs more.
	least   uint64
	largest atomic.Uint64

	// turn guards the rest. It is held while waiting for the disk.
	turn      chan struct{}
	borrowers int
	// held is the room in the file, or what was there before it was lent. Until known, it is taken to be all.
	held  uint64
	known bool
}

// RewritableBytes returns how large a file may be for a Spare to have room for its rewrite.
func (d *Disk) RewritableBytes() int64 {
	if total, _ := d.usage(); total > 0 {
		return int64(total / spareShare / 2)
	}
	return math.MaxInt64
}

// usage returns the disk's size and its free bytes. Both are zero if it cannot say.
func (d *Disk) usage() (total, free uint64) {
	if d == nil {
		return 0, 0
	}
	usage, err := d.fs.GetDiskUsage(d.dir)
	if err != nil {
		return 0, 0
	}
	return usage.UsedBytes + usage.AvailBytes, usage.AvailBytes
}

// roomToRewrite returns how much of a disk must be free for so many bytes to be written within Reclaimed.
func roomToRewrite(bytes, total uint64) uint64 {
	return bytes + total - Reclaimed.Of(total)
}

// Spare returns room in a file, which Keep makes. It is at least so many bytes, if the disk's share allows.
func (d *Disk) Spare(path string, least uint64) *Spare {
	if d == nil {
		return nil
	}
	return &Spare{disk: d, path: path, least: least, turn: make(chan struct{}, 1)}
}

// measure returns the size that the file should have, and the disk's free bytes. Both are zero if the disk cannot say.
func (s *Spare) measure() (size, free uint64) {
	total, free := s.disk.usage()
	return min(max(s.least, roomToRewrite(s.largest.Load(), total)), total/spareShare), free
}

func (s *Spare) lock() (unlock func()) {
	s.turn <- struct{}{}
	return func() { <-s.turn }
}

// Keep fills the file up, unless the disk is full. It is told the size of the largest file that may have to be rewritten.
func (s *Spare) Keep(largest uint64) {
	if s == nil {
		return
	}
	s.largest.Store(largest)
	defer s.lock()()
	if size, _ := s.measure(); s.borrowers == 0 && s.held < size && !s.disk.Full() {
		s.take(size)
	}
}

// room returns what the file holds when it is not lent. It needs the turn.
func (s *Spare) room(size uint64) uint64 {
	if s.known {
		return s.held
	}
	return size
}

// Freed is told of the bytes that its owner has just freed, and makes up its losses from those however full the disk is.
func (s *Spare) Freed(bytes uint64) {
	if s == nil || bytes == 0 {
		return
	}
	defer s.lock()()
	if size, _ := s.measure(); s.held < size {
		if s.held = min(size, s.room(size)+bytes); s.borrowers == 0 {
			s.take(s.held)
		}
	}
}

// LendToRewrite is Lend, unless even with that room so many bytes would not fit. Others would then only get to take it.
func (s *Spare) LendToRewrite(bytes uint64) (giveBack func()) {
	if s == nil {
		return func() {}
	}
	total, _ := s.disk.usage()
	unlock := s.lock()
	size, free := s.measure()
	fits := roomToRewrite(bytes, total) <= free+s.room(size)
	unlock()
	if !fits {
		return func() {}
	}
	return s.Lend(false)
}

// Lend frees the room if the disk has less than that besides, or a write has just been refused. Call giveBack as soon as
// the write has ended, so that whatever fills the disk does not get the rest.
func (s *Spare) Lend(refused bool) (giveBack func()) {
	if s == nil {
		return func() {}
	}
	size, free := s.measure()
	if free >= size && !refused {
		return func() {}
	}
	defer s.lock()()
	if s.borrowers == 0 && s.disk.fs.Remove(s.path) != nil {
		return func() {}
	}
	s.borrowers, s.held = s.borrowers+1, s.room(size)
	return func() {
		defer s.lock()()
		s.borrowers--
		if s.borrowers == 0 {
			s.take(s.held)
		}
	}
}

// take allocates as much of so many bytes as the disk has. The store works without.
func (s *Spare) take(bytes uint64) {
	const step = 64 << 10
	s.held, s.known = 0, true
	file, err := s.disk.fs.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	for more := bytes; more > 0 && s.held < bytes; {
		if more = min(more, bytes-s.held); file.Preallocate(int64(s.held), int64(more)) == nil {
			s.held += more
		} else if more /= 2; more < step {
			break
		}
	}
	_ = file.Close() // it has no content
}
