package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// peek asks the first store. It returns a timestamp of zero if that leaves the read to Submit.
func peek(c *Cluster, key string) (value string, at hlc.Timestamp) {
	c.Store(1).Peek([][]byte{Key(key)}, func(_ int, v rows.Entry, ts hlc.Timestamp) { value, at = string(v.Value), ts })
	return value, at
}

func TestPeekIsTrackedLikeAnyRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		c.Must(Get("k", 0))
		time.Sleep(time.Second)
		c.GetPermits("k")
		time.Sleep(10 * time.Millisecond)
		value, at := peek(c, "k")
		require.Equal(t, "old", value)
		c.Skew(-200*time.Millisecond, 1)
		require.Greater(t, c.Must(Put("k", "new")).Timestamp, at)
		value, _ = peek(c, "k")
		require.Equal(t, "new", value)
	})
}

func TestPeekReadsBelowAWriteInFlight(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		c.Must(Get("k", 0))
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return !isRaft(m, raftpb.MsgApp) })
		write := c.Start(1, Put("k", "new"))
		time.Sleep(10 * time.Millisecond)
		value, at := peek(c, "k")
		c.SetFilter(nil)
		require.Equal(t, "old", value)
		require.Less(t, at, (<-write).Timestamp)
	})
}

func TestPeekLeavesWhatItCannotAnswer(t *testing.T) {
	for name, spoil := range map[string]func(*Cluster){
		"a deletion": func(c *Cluster) {
			c.Must(Commit(&wire.Txn{Writes: []*wire.Write{{Key: Key("m"), Kind: wire.Write_DELETE}}}))
		},
		"a prepared part": func(c *Cluster) { newCrossing(c) },
		"a handoff":       func(c *Cluster) { c.Transfer("m", 2) },
		"a lapsed lease": func(c *Cluster) {
			c.Cut(1, true)
			c.Skew(-240*time.Millisecond, 1)
			c.Must(Put("m", "2"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				time.Sleep(time.Second)
				c.Must(Put("m", "1"))
				c.Must(Get("m", 0))
				value, _ := peek(c, "m")
				require.Equal(t, "1", value)
				spoil(c)
				_, at := peek(c, "m")
				require.Zero(t, at)
			})
		})
	}
}
