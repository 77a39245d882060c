package maintenance

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// silence is what a node remembers of the stores that it does not hear.
type silence struct {
	mu sync.Mutex
	// since has the time from which each one's silence counts.
	since map[wire.StoreID]time.Time
	// excused has those that are still awaited, though silent for dead_after.
	excused map[wire.StoreID]bool
	// returning has when gossip heard such a one again, until heartbeats do too. If it falls silent instead, its wait goes on.
	returning map[wire.StoreID]time.Time
	// withZone has those that are away with their zone, as true, and those whose zone has come back without them, as false.
	withZone map[wire.StoreID]bool
}

// awaitStragglers counts a store's silence afresh, once, when most of its lost zone is back. A zone's nodes never start at the same
// moment, and the last one's replicas would be rebuilt on the first.
func (q *silence) awaitStragglers(stores []balance.Store) {
	lost, returned := balance.LostZones(stores), map[string]bool{}
	for _, s := range stores {
		returned[s.Zone] = returned[s.Zone] || s.Live && q.withZone[s.ID]
	}
	withZone := map[wire.StoreID]bool{}
	for i, s := range stores {
		switch away, known := q.withZone[s.ID]; {
		case s.Live || s.Leaving:
		case away && !lost[s.Zone] && returned[s.Zone] && !q.since[s.ID].IsZero():
			withZone[s.ID], q.since[s.ID], stores[i].Gone = false, time.Now(), false
		case known || lost[s.Zone]:
			withZone[s.ID] = away || !known
		}
	}
	q.withZone = withZone
}

// noteExcused remembers which stores are awaited beyond dead_after.
func (q *silence) noteExcused(stores []balance.Store, deadAfter time.Duration) {
	q.excused = map[wire.StoreID]bool{}
	for _, s := range stores {
		if since, silent := q.since[s.ID]; silent && !s.Live && !s.Gone && time.Since(since) >= deadAfter {
			q.excused[s.ID] = true
		}
	}
}
