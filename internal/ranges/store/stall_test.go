package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// L10: the holder's heartbeats pass throughout.
func TestHolderThatCannotCommitGivesWay(t *testing.T) {
	for name, passes := range map[string]Filter{
		"its entries are lost":  func(from, _ wire.StoreID, m *wire.RangeMessage) bool { return from != 1 || len(m.Entries) == 0 },
		"its messages are lost": func(from, _ wire.StoreID, _ *wire.RangeMessage) bool { return from != 1 },
		"the answers are lost":  func(_, to wire.StoreID, _ *wire.RangeMessage) bool { return to != 1 },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.SetFilter(passes)
				began := time.Now()
				c.Must(increment("k"))
				require.Less(t, time.Since(began), 12*time.Second)
				require.NotEqualValues(t, 1, c.Route("k").Holder)
				require.Equal(t, "1", Value(c.Must(Get("k", 0))))
			})
		})
	}
}

func TestHolderWaitsLongerForLargeEntries(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		before := c.Route("k")
		c.Lag(2, 8*time.Second)
		c.Lag(3, 8*time.Second)
		large := Commit(&wire.Txn{Writes: []*wire.Write{{Key: Key("j"), Value: make([]byte, 1<<20)}, {Key: Key("k"), Value: make([]byte, 1<<20)}}})
		require.NotZero(t, (<-c.Start(1, large)).Timestamp)
		require.Equal(t, before.Term, c.Route("k").Term)
	})
}
