package maintenance

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// Stores 3, 6 and 9 are one zone.
func TestLastStoreOfAReturningZoneIsAwaitedOnce(t *testing.T) {
	var q silence
	longAgo := time.Now().Add(-time.Hour)
	gone := func(silent ...wire.StoreID) (gone []wire.StoreID) {
		var stores []balance.Store
		q.since = map[wire.StoreID]time.Time{}
		for id := wire.StoreID(1); id <= 9; id++ {
			away := slices.Contains(silent, id)
			stores = append(stores, balance.Store{ID: id, Zone: string(rune('a' + id%3)), Live: !away, Gone: away})
			if away {
				q.since[id] = longAgo
			}
		}
		q.awaitStragglers(stores)
		for _, s := range stores {
			require.Equal(t, s.Gone, q.since[s.ID].Equal(longAgo))
			if s.Gone {
				gone = append(gone, s.ID)
			}
		}
		return gone
	}
	require.Equal(t, []wire.StoreID{9}, gone(9), "its zone was never lost")
	require.Equal(t, []wire.StoreID{3, 6, 9}, gone(3, 6, 9))
	require.Equal(t, []wire.StoreID{6, 9}, gone(6, 9), "the zone is still lost")
	require.Equal(t, []wire.StoreID{1}, gone(1, 9))
	require.Equal(t, []wire.StoreID{6, 9}, gone(6, 9))
	require.Equal(t, []wire.StoreID{9}, gone(9), "a neighbour that keeps failing must not put its repair off for good")
}
