package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// R9: a follower fetches only entries that it lacks, and gets only those that the header named.
func TestWithheldEntriesAreTheOnesNamedAndAreWantedOnce(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 1)
		c.Must(Put("k", "first"))
		time.Sleep(2 * time.Second)
		var lost atomic.Pointer[wire.RangeMessage]
		id := c.Route("k").Range.Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if to != 2 || m.Range != id || len(m.Entries) == 0 {
				return true
			}
			lost.CompareAndSwap(nil, m.CloneVT())
			return false
		})
		c.Must(Put("k", "second"))
		whole := lost.Load()
		head, last := whole.CloneVT(), whole.Entries[len(whole.Entries)-1]
		head.Entries, head.Withheld = nil, &wire.Withheld{LastIndex: last.Index, LastTerm: last.Term}
		leader, follower := c.Store(1), c.Store(2)

		require.Nil(t, follower.Substitute(context.Background(), head))
		entries, err := leader.Entries(head)
		require.NoError(t, err)
		require.Equal(t, last.Data, entries[len(entries)-1].Data)

		other := head.CloneVT()
		other.Withheld.LastTerm--
		_, err = leader.Entries(other)
		require.Error(t, err, "another leader's entries at the same index")

		beyondGap := head.CloneVT()
		beyondGap.Index, beyondGap.Withheld.LastIndex = head.Index+5, last.Index+5
		require.Equal(t, beyondGap.Index, follower.Substitute(context.Background(), beyondGap).GetIndex())

		follower.Deliver(1, []*wire.RangeMessage{whole})
		follower.AwaitLogged(context.Background(), id)
		require.Equal(t, last.Index, follower.Substitute(context.Background(), head).GetIndex())
	})
}
