package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// handOffAndLag has store 1 order store 2 to succeed it. Store 1 then stays in touch, but says nothing more about the range.
func handOffAndLag(c *Cluster) {
	id, ordered := c.Route("k").Range.Id, false
	c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
		if from != 1 || m.Range != id {
			return true
		}
		passes := !ordered
		ordered = ordered || isRaft(m, raftpb.MsgTimeoutNow)
		return passes
	})
	c.Start(1, handOffTo(2))
	time.Sleep(time.Millisecond)
}

// A slow store sheds thousands of leases, and its votes wait for its loops and its disk (bug 3100).
func TestHeirIsElectedWithoutAHolderWhoseVoteIsLate(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		handOffAndLag(c)
		require.Less(c.T, timed(func() { require.False(c.T, (<-c.Start(2, Put("k", "new"))).Redirect) }), 200*time.Millisecond)
		requireNoStaleRead(c, "k", "new")
	})
}

func TestHeirThatNobodyWaitsForIsElectedOnceTheHandoffHasHadItsTime(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		handOffAndLag(c)
		time.Sleep(1200 * time.Millisecond)
		require.Equal(c.T, wire.StoreID(2), c.Store(3).Lookup(Key("k"), false).Holder)
	})
}

// A poll ends the handoff, after which the holder's vote counts for nothing.
func TestHeirAwaitsALateVoteIfNobodyElseCouldElectIt(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Cut(3, true)
		time.Sleep(3 * time.Second)
		term := c.Route("k").Term
		c.Stall(1, true)
		c.Start(1, handOffTo(2))
		time.Sleep(10 * time.Millisecond)
		time.AfterFunc(300*time.Millisecond, func() { c.Stall(1, false) })
		insist(c, 0, 2, Put("k", "new"))
		require.Equal(c.T, term+1, c.Route("k").Term)
	})
}

// Bug 4262.
func TestHeirAwaitsAVoteThatIsNoSlowerThanItsOwnDisk(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.OnSync(func() { time.Sleep(300 * time.Millisecond) })
		c.Must(Put("k", "old"))
		term := c.Route("k").Term
		handedOff := c.Start(1, handOffTo(2))
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
			c.Start(2, Get("k", 0))
		}
		<-handedOff
		require.Equal(c.T, term+1, c.Route("k").Term)
	})
}
