package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// outrankTime separates the looks for ranges that have gone back.
const outrankTime = 5 * time.Second

// outrankLostRoutes is for ranges that have gone on from old replicas, at an operator's word. The highest generation wins in
// every table of routes (R5), so those of the lost replicas would hide them for good.
func (s *Store) outrankLostRoutes() {
	for _, r := range s.index.all() {
		if route := r.Route(); route.Holder == s.cfg.ID {
			if lost := s.lostGeneration(route.Range); lost != 0 {
				host{s}.Post(r, func() {
					if h := r.Holder(); h != nil {
						h.Outrank(route.Range, lost)
					}
				})
			}
		}
	}
}

// lostGeneration returns the highest of the routes that hide a range, or zero if there is none or one of them may be served.
func (s *Store) lostGeneration(d *wire.Descriptor) (highest uint64) {
	// A store cannot have replicas of both. But it is named as a learner before it has taken one.
	mayServe := func(store wire.StoreID) bool {
		r := d.ReplicaOn(store)
		return (r == nil || r.Role == wire.Replica_LEARNER) && slices.Contains(s.cfg.Neighbours.Live(), store)
	}
	for key := d.Start; s.cfg.Directory != nil && bytes.Compare(key, d.End) < 0; {
		known := s.cfg.Directory(key, false).GetRange()
		if known == nil {
			break
		}
		same := known.Id == d.Id && slices.EqualFunc(known.Replicas, d.Replicas, func(a, b *wire.Replica) bool { return a.Store == b.Store })
		key = known.End
		if known.Generation < d.Generation || known.Generation == d.Generation && same {
			continue
		}
		if lease.Majority(known, mayServe) {
			return 0
		}
		highest = max(highest, known.Generation)
	}
	return highest
}
