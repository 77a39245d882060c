package balance

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
)

// Work is data that is about to be placed on some stores.
type Work struct {
	// Bytes is the least that one copy takes. No store gets more than one of the Copies.
	Bytes  float64
	Copies int
	// Moves says that the bytes are replicas from other stores, which stop further from a disk's end than new rows do.
	Moves bool
}

// Shortage is why some work cannot fit.
type Shortage struct{ Needed, Free uint64 }

func (s *Shortage) String() string {
	return fmt.Sprintf("at least %s of disk space, and the nodes that would take that have room for %s", humanize.IBytes(s.Needed), humanize.IBytes(s.Free))
}

// ShortageOn returns nil unless the work plainly cannot fit on the stores, however it is spread. All work that is refused
// for lack of room at its start is judged here. What passes may still run out, since logs, compactions and other writes take room too.
func (w Work) ShortageOn(stores []*Store) *Shortage {
	var free float64
	for _, s := range stores {
		free += min(s.roomFor(w), w.Bytes)
	}
	if needed := w.Bytes * float64(w.Copies); needed-free >= 1 {
		return &Shortage{Needed: uint64(needed), Free: uint64(free)}
	}
	return nil
}

func (s *Store) roomFor(w Work) float64 {
	switch {
	case s.Full:
		return 0
	case s.Room == 0:
		return math.Inf(1)
	case w.Moves:
		return max(repairLine*s.capacity()-s.Bytes, 0)
	}
	return s.Room
}

// TakesRepairOf reports whether the store has room for one replica of some size that must move.
func (s *Store) TakesRepairOf(bytes float64) bool {
	return s.roomFor(Work{Moves: true}) > roomFactor*bytes
}
