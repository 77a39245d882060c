package diskspace

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Spare takes at most one part in spareShare of its disk.
const spareShare = 64

// Spare is an empty file that holds room for writes that free more, on a disk that something has filled to the last byte.
// It is safe for concurrent use. A nil Spare is that of a disk that always has room.
type Spare struct {
	disk *Disk
	path string
	most uint64

	// turn guards the rest. It is held while waiting for the disk.
	turn      chan struct{}
	borrowers int
	// held is the room in the file, or what was there before it was lent. Until known, it is taken to be all.
	held  uint64
	known bool
}

// Spare returns room of up to so many bytes in a file, which Keep makes.
func (d *Disk) Spare(path string, most uint64) *Spare {
	if d == nil {
		return nil
	}
	return &Spare{disk: d, path: path, most: most, turn: make(chan struct{}, 1)}
}

// measure returns the size that the file should have, and the disk's free bytes. Both are zero if the disk cannot say.
func (s *Spare) measure() (size, free uint64) {
	usage, err := s.disk.fs.GetDiskUsage(s.disk.dir)
	if err != nil {
		return 0, 0
	}
	return min(s.most, (usage.UsedBytes+usage.AvailBytes)/spareShare), usage.AvailBytes
}

func (s *Spare) lock() (unlock func()) {
	s.turn <- struct{}{}
	return func() { <-s.turn }
}

// Keep fills the file up, unless the disk is full.
func (s *Spare) Keep() {
	if s == nil {
		return
	}
	defer s.lock()()
	if size, _ := s.measure(); s.borrowers == 0 && s.held < size && !s.disk.Full() {
		s.take(size)
	}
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
	if s.borrowers++; !s.known {
		s.held = size
	}
	return func() {
		defer s.lock()()
		if s.borrowers--; s.borrowers == 0 {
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
