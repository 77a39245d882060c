package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

// R6: the second stop comes before any election has made the store's replicas look at their doubt.
func TestTwoQuickStopsBesideADeadStoreNeedNoOperator(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Crash(1)
		c.Must(Put("k", "acknowledged"))
		for range 2 {
			c.Stop(2)
			time.Sleep(3 * time.Second)
			c.Restart(2)
			time.Sleep(500 * time.Millisecond)
		}
		requireAcknowledged(c)
	})
}

// R6: store 2 hears from the new ranges' holder before it has applied their splits. Those ranges are idle.
func TestStoreThatMissedSplitsIsSoonOutOfDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		keyBytes  int
		keys      []string
		unvouched bool
	}{
		"the keys are long":                        {keyBytes: api.MaxKeyBytes, keys: []string{"m", "n", "o", "p"}},
		"the claim that it keeps vouches for none": {keyBytes: 1, keys: []string{"m"}, unvouched: true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				parent := c.Route("a").Range.Id
				c.Crash(2)
				time.Sleep(3 * time.Second)
				for _, key := range test.keys {
					c.Split(strings.Repeat(key, test.keyBytes))
				}
				time.Sleep(3 * time.Second)
				c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
					if to == 2 && m.Kind == wire.RangeMessage_CLAIM && test.unvouched {
						m.Epoch = 0 // as from a leader that does not serve yet
					}
					return to != 2 || m.Range != parent
				})
				c.Restart(2)
				time.Sleep(300 * time.Millisecond)
				c.SetFilter(nil)
				time.Sleep(4 * time.Second)
				c.Crash(1)
				c.Must(Put("z", "served"))
			})
		})
	}
}

// Stores 1 and 2 name store 4 as their voucher. It has no replica of "k".
func TestRangeServesAfterAShutdownOnceItsOwnStoresAreBack(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Must(Put("k", "acknowledged"))
		c.Split("m")
		c.ChangeReplicas("m", 4, 3)
		time.Sleep(3 * time.Second)
		for _, id := range []wire.StoreID{3, 1, 2, 4} {
			c.Stop(id)
		}
		for _, id := range []wire.StoreID{1, 2, 3} {
			c.Restart(id)
		}
		requireAcknowledged(c)
	})
}

// P9: of two voters, each has every acknowledged write.
func TestRangeOfTwoVotersOutlivesAnOldDisk(t *testing.T) {
	if known.Issue(t, "One old disk stops a cluster of two", `no store served key:"\\x04k"\s+commit`) {
		return
	}
	Run(t, 2, func(c *Cluster) {
		putBack := c.CopyDisk(2)
		c.Must(Put("k", "acknowledged"))
		time.Sleep(time.Second)
		putBack()
		c.Restart(2)
		require.True(t, awaitOld(c, 2))
		c.Abandon(2)
		c.Must(Put("k", "served"))
	})
}
