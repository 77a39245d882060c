package maintenance

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// Rebuilding a silent node costs all that it holds, and awaiting it costs only what it misses. So the more it holds, the
// longer it is awaited. Its ranges have two replicas meanwhile, so that is done only while those look safe.

const (
	// An operator who has drained a node expects it back, so it gets so many times dead_after whatever it holds.
	drainedPatience = 60
	// longestPatience is for an absence that nobody has announced. It outlasts a machine's restart, and bounds the time for which
	// a second loss would stop ranges.
	longestPatience = 30 * time.Minute
)

// Patience returns the longest that a node with so many bytes may be silent before its replicas are rebuilt.
func Patience(v policy.Values, bytes uint64, drained bool) time.Duration {
	if drained {
		const farFromOverflow = 365 * 24 * time.Hour
		return drainedPatience * min(v.DeadAfter, farFromOverflow)
	}
	bySize := float64(v.DeadAfter) * float64(bytes) / float64(v.DeadAfterSize)
	return max(v.DeadAfter, time.Duration(min(bySize, float64(longestPatience))))
}

// endangered reports whether one of the shaky stores may have another replica of an absent store's ranges.
func endangered(absent balance.Store, stores, shaky []balance.Store, cells map[wire.StoreID]uint32) bool {
	zones := map[string]bool{}
	for _, s := range stores {
		if !s.Leaving {
			zones[s.Zone] = true
		}
	}
	return slices.ContainsFunc(shaky, func(s balance.Store) bool {
		return s.ID != absent.ID && cells[s.ID] == cells[absent.ID] && (s.Zone != absent.Zone || len(zones) < balance.Replicas)
	})
}
