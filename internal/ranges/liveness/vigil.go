package liveness

import (
	"maps"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// A vigil is what running stores pass on to each other, and never store. So it ends when all have stopped, as for a recovery.
// One that has an earlier run of this store shows that some store has been running at each moment since (R6).
type vigil struct {
	// first has each store's count of starts when it joined. It is replaced, and never modified.
	first   map[wire.StoreID]uint64
	changed time.Duration
}

func (c *vigil) merge(now instant, other map[wire.StoreID]uint64) {
	shared := true
	for id, n := range other {
		if known, ok := c.first[id]; ok && known <= n {
			continue
		}
		if shared {
			c.first, c.changed, shared = maps.Clone(c.first), now.mono, false
		}
		c.first[id] = n
	}
}

// newsFor returns nil if a peer has been told all of the vigil, or is not there to hear it.
func (c *vigil) newsFor(p *peer) map[wire.StoreID]uint64 {
	if !p.session.open || p.probed || p.session.lastAnswered > max(c.changed, p.metAt) {
		return nil
	}
	return c.first
}
