package store

import (
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/holder"
)

// RangeInfo describes one replica.
type RangeInfo struct {
	Route *wire.Route
	// Held says that the replica holds the lease.
	Held bool
	// Requests counts the reads and commits that it has served, and Applied its log's entries.
	Requests, Applied uint64
	// Surcharge is what those requests cost beyond one read each.
	Surcharge uint64
	// Placed is when an operator last asked for the lease to be here, if ever.
	Placed time.Time
	// History and the followers that are Current are known only where the range is held.
	History holder.History
	Current []wire.StoreID
}

// Ranges describes the store's replicas, in key order.
func (s *Store) Ranges() []RangeInfo {
	return slices.AppendSeq(make([]RangeInfo, 0, s.index.byKey.Load().tree.Len()), s.EachRange())
}

// EachRange is Ranges without the list, which would be most of a large node's garbage if every chore made one.
func (s *Store) EachRange() iter.Seq[RangeInfo] {
	return func(yield func(RangeInfo) bool) {
		s.index.byKey.Load().tree.Scan(func(_ string, slot *slot) bool {
			r := slot.replica
			info := RangeInfo{Route: r.Route()}
			info.Requests, info.Surcharge, info.Applied = r.Traffic()
			if h := r.Holder(); h != nil {
				info.Held, info.Placed, info.History, info.Current = true, h.Placed(), h.History(), h.CurrentFollowers()
			}
			return yield(info)
		})
	}
}

// Stalls counts the leases that the store has given up because their entries reached no follower.
func (s *Store) Stalls() uint64 { return s.env.Stalls.Load() }
