package cursor

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Lost reports whether a version may be on no disk, if so many stores lack their positions and so many are gone. It was on
// two unless its range had a sole voter, and a range that goes on without it has admitted one of those.
// Stores that are gone prove nothing by that alone: their ranges were copied first.
func Lost(lacking, gone int, soleLacks bool) bool {
	return soleLacks || lacking > 0 && lacking+gone > 1
}

// Link is what some of a backup's links say of the disks that they were made from.
type Link struct {
	// Reached is how far the logs had come just after End, and Ends is where the stores' runs before those ended.
	Reached, Ends Proof
	End           hlc.Timestamp
}

// LostBy judges, with no cluster to ask, a proof that was given at or after a time (F6).
func (p Proof) LostBy(link Link, given hlc.Timestamp) bool {
	lacking, gone, soleLacks := map[wire.StoreID]bool{}, map[wire.StoreID]bool{}, false
	known := slices.Concat(link.Reached, link.Ends)
	for _, r := range p {
		end := link.Ends.Find(r)
		if end != nil && end.Position < r.Position || slices.ContainsFunc(known, func(k *wire.Reached) bool { return rivals(k, r) }) ||
			max(given, r.HeardAt) < link.End && link.Reached.isBefore(r) {
			lacking[r.Store], soleLacks = true, soleLacks || r.Sole
			delete(gone, r.Store)
		} else if !lacking[r.Store] && slices.ContainsFunc(link.Reached, func(k *wire.Reached) bool { return succeeds(k.Store, r.Store) }) {
			gone[r.Store] = true
		}
	}
	return Lost(len(lacking), len(gone), soleLacks)
}

// isBefore reports whether the proof names a run's node, but only in earlier runs or lives.
func (p Proof) isBefore(r *wire.Reached) bool {
	i, _ := slices.BinarySearchFunc(p, r, compareRuns)
	names := func(i int) bool { return 0 <= i && i < len(p) && wire.NodeOf(p[i].Store) == wire.NodeOf(r.Store) }
	return names(i-1) && !names(i)
}

// Beyond returns the runs that a link does not show to be part of its own history. Only those can still show a loss that
// the link's proof would not.
func (p Proof) Beyond(link Link) Proof {
	return slices.DeleteFunc(slices.Clone(p), func(r *wire.Reached) bool {
		return max(link.Reached.Find(r).GetPosition(), link.Ends.Find(r).GetPosition()) >= r.Position
	})
}

// Starts returns how often a run's store had been started.
func Starts(incarnation uint64) uint64 { return incarnation >> 32 }

// rivals reports whether two runs each were the same start of one store, which no one history has.
func rivals(a, b *wire.Reached) bool {
	return a.Store == b.Store && Starts(a.Incarnation) == Starts(b.Incarnation) && a.Incarnation != b.Incarnation
}

func succeeds(a, b wire.StoreID) bool {
	return wire.NodeOf(a) == wire.NodeOf(b) && wire.LifeOf(a) > wire.LifeOf(b)
}
