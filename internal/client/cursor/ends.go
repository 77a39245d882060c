package cursor

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// Lost reports whether a version may be on no disk, if so many stores lack their positions and so many are gone. It was on
// two unless its range had a sole voter, and a range that goes on without it has admitted one of those.
// Stores that are gone prove nothing by that alone: their ranges were copied first.
func Lost(lacking, gone int, soleLacks bool) bool {
	return soleLacks || lacking > 0 && lacking+gone > 1
}

// LostBy judges a proof with no cluster to ask (F6). It takes a later proof, and where the stores' runs before that ended.
func (p Proof) LostBy(later, ends Proof) bool {
	lacking, gone, soleLacks := map[wire.StoreID]bool{}, map[wire.StoreID]bool{}, false
	known := slices.Concat(later, ends)
	for _, r := range p {
		end := ends.Find(r)
		if end != nil && end.Position < r.Position || slices.ContainsFunc(known, func(k *wire.Reached) bool { return rivals(k, r) }) {
			lacking[r.Store], soleLacks = true, soleLacks || r.Sole
			delete(gone, r.Store)
		} else if !lacking[r.Store] && slices.ContainsFunc(later, func(k *wire.Reached) bool { return succeeds(k.Store, r.Store) }) {
			gone[r.Store] = true
		}
	}
	return Lost(len(lacking), len(gone), soleLacks)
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
