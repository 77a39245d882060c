package lineage

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// A suspect is a store that does not confirm some positions of a proof, with all that is on record about it.
type suspect struct {
	positions []*wire.Reached
	// row may be nil.
	row      *wire.RecordedLineage
	gossiped []*wire.LogPosition
}

type suspects map[wire.StoreID]*suspect

func leavesOut(runs []*wire.LogPosition, r *wire.Reached) bool {
	return liveness.Forked(runs, []*wire.LogPosition{{Incarnation: r.Incarnation, Position: r.Position}})
}

// upTo returns the recorded runs that end with one, or none if it is not among them.
func (s *suspect) upTo(incarnation uint64) []*wire.LogPosition {
	runs := s.row.GetRuns()
	return runs[:1+slices.IndexFunc(runs, func(run *wire.LogPosition) bool { return run.Incarnation == incarnation })]
}

func (s *suspect) lacked() bool {
	return slices.ContainsFunc(s.positions, func(r *wire.Reached) bool { return leavesOut(s.row.GetRuns(), r) || leavesOut(s.gossiped, r) })
}

// lackedBy reports whether the store had lost all its positions before a run began, and other voters had their versions too.
func (s *suspect) lackedBy(incarnation uint64) bool {
	runs := s.upTo(incarnation)
	return !slices.ContainsFunc(s.positions, func(r *wire.Reached) bool { return r.Sole || !leavesOut(runs, r) })
}

// heldIn reports whether the store is known to have had all its positions in a run. No run lacks its own.
func (s *suspect) heldIn(incarnation uint64) bool {
	runs := s.upTo(incarnation)
	for _, r := range s.positions {
		before := len(s.upTo(r.Incarnation))
		inherited := 0 < before && before < len(runs) && !leavesOut(runs, r)
		if r.Incarnation != incarnation && !inherited {
			return false
		}
	}
	return true
}

// healed returns those of some stores whose old disks cost nothing.
//
// A version is lost only if two disks are without it at once. Say that a store came back with an old disk, that all its
// replicas were vouched for, and that every other suspect was then still running with all its positions. Until then that
// was its ranges' one old disk, which loses nothing (R6), and a holder that vouches has all its entries on a majority again.
// The other suspects are then judged without that store, so disks may be lost in turn.
func (all suspects) healed(lacked []wire.StoreID) (healed []wire.StoreID) {
	for {
		next := slices.IndexFunc(lacked, func(store wire.StoreID) bool { return !slices.Contains(healed, store) && all.outlasted(store, healed) })
		if next < 0 {
			return healed
		}
		healed = append(healed, lacked[next])
	}
}

// outlasted reports whether all other suspects, but for some, were seen with their positions after a store had been vouched for.
func (all suspects) outlasted(store wire.StoreID, but []wire.StoreID) bool {
	s, others := all[store], 0
	for id, other := range all {
		if id == store || slices.Contains(but, id) {
			continue
		}
		seen := slices.ContainsFunc(s.row.GetPeers(), func(p *wire.RecordedLineage_Peer) bool {
			return p.Store == id && s.lackedBy(p.SeenIn) && other.heldIn(p.Incarnation)
		})
		if !seen {
			return false
		}
		others++
	}
	return others > 0
}
