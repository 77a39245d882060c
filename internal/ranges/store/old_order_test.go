package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// L2: an heir that has lost its election goes on naming the order in its polls, while another holder serves.
func TestPollThatNamesAnOrderEndsNoLaterLease(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		route := c.Route("k")
		var promised atomic.Bool
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			promise := from == 3 && m.Range == route.Range.Id && isRaft(m, raftpb.MsgPreVoteResp) && !m.Reject
			promised.CompareAndSwap(false, promise)
			return !promise
		})
		promises := func(ended uint64) bool {
			c.Store(3).Deliver(2, []*wire.RangeMessage{{
				Kind: wire.RangeMessage_RAFT, Type: int32(raftpb.MsgPreVote), Range: route.Range.Id, Term: route.Term + 1,
				From: route.Range.ReplicaOn(2).Serial, To: route.Range.ReplicaOn(3).Serial, LogTerm: route.Term, Index: 1 << 20,
				Handoff: true, PriorTerm: ended,
			}})
			time.Sleep(20 * time.Millisecond)
			return promised.Load()
		}
		require.False(c.T, promises(route.Term-1), "the follower left a holder that still serves")
		require.True(c.T, promises(route.Term))
	})
}
