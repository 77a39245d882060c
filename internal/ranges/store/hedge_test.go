package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func hedged(req *wire.Request) *wire.Request {
	req.Hedge, req.AnyTime = true, true
	return req
}

func followerAnswers(c *Cluster, store wire.StoreID, req *wire.Request) *wire.Response {
	c.T.Helper()
	r := <-c.Start(store, hedged(req))
	require.True(c.T, r.Hedged && !r.Redirect, "store %d answered %v", store, r)
	return r
}

func requireDeclined(c *Cluster, store wire.StoreID, req *wire.Request) {
	c.T.Helper()
	r := <-c.Start(store, hedged(req))
	require.True(c.T, r.Redirect, "store %d answered %v", store, r)
}

// onHedgedRange has "k" hold "old" on three or five voters, of which the first is the holder.
func onHedgedRange(t *testing.T, voters int, test func(*Cluster)) {
	Run(t, voters, func(c *Cluster) {
		for id := wire.StoreID(4); int(id) <= voters; id++ {
			c.ChangeReplicas("k", id, 0)
		}
		c.Must(Put("k", "old"))
		time.Sleep(2 * time.Second)
		test(c)
	})
}

func dropAppendsTo(c *Cluster, stores ...wire.StoreID) {
	c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
		return len(without(stores, to)) == len(stores) || !isRaft(m, raftpb.MsgApp)
	})
}

func dropAllTo(c *Cluster, store wire.StoreID) {
	c.SetFilter(func(_, to wire.StoreID, _ *wire.RangeMessage) bool { return to != store })
}

// H2, H3: the followers have not been told that the last writes are committed.
func TestFollowerAnswersWithoutTheHolder(t *testing.T) {
	for _, voters := range []int{3, 5} {
		onHedgedRange(t, voters, func(c *Cluster) {
			before := c.Must(Put("j", "gone")).Timestamp
			c.Must(remove("j"))
			written := c.Must(Put("k", "new")).Timestamp
			time.Sleep(2 * holder.PassTime)
			c.Crash(1)
			if voters == 5 {
				c.Crash(5)
			}
			c.Delay(100 * time.Microsecond)
			began := time.Now()
			r := followerAnswers(c, 2, Get("k", 0))
			require.Less(t, time.Since(began), time.Millisecond)
			require.Equal(t, "new", Value(r))
			require.Equal(t, written, r.Timestamp)
			require.Empty(t, Value(followerAnswers(c, 3, Get("j", 0))))
			require.Len(t, followerAnswers(c, 3, scanOf("a", "z")).Rows, 1)
			require.Equal(t, "gone", Value(followerAnswers(c, 2, Get("j", before))))
			requireDeclined(c, 2, Get("k", written+1)) // A write may yet commit at that time.
		})
	}
}

// H1, H2.
func TestFollowerThatLacksAWriteDoesNotAnswer(t *testing.T) {
	t.Run("three voters", func(t *testing.T) {
		onHedgedRange(t, 3, func(c *Cluster) {
			dropAppendsTo(c, 3)
			c.Must(Put("k", "new"))
			c.Crash(1)
			requireDeclined(c, 3, Get("k", 0))
			c.Crash(2)
			requireDeclined(c, 3, Get("k", 0))
		})
	})
	t.Run("five voters", func(t *testing.T) {
		onHedgedRange(t, 5, func(c *Cluster) {
			dropAppendsTo(c, 4, 5)
			c.Must(Put("k", "new"))
			c.Crash(1)
			c.Crash(2)
			c.Crash(3)
			requireDeclined(c, 4, Get("k", 0))
		})
	})
}

// H1: the first read keeps the canvass open, and what was said for it is too old for the second.
func TestHedgedReadCountsOnlyWhatIsSaidAfterItCame(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		c.Must(Put("j", "young"))
		first := c.Start(3, hedged(Get("j", 0)))
		time.Sleep(time.Millisecond)
		dropAllTo(c, 3)
		c.Must(Put("k", "new"))
		require.Empty(t, first)
		requireDeclined(c, 3, Get("k", 0))
	})
}

// H1: store 2 has lost a write that store 3 never had.
func TestReplicaInDoubtTakesNoPartInAHedgedRead(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		c.Cut(3, true)
		putBack := c.CopyDisk(2)
		c.Must(Put("k", "new"))
		c.Crash(1)
		c.Crash(2)
		putBack()
		c.Restart(2)
		c.Cut(3, false)
		for range 20 {
			requireDeclined(c, 3, Get("k", 0))
			requireDeclined(c, 2, Get("k", 0))
		}
	})
}

// H1.
func TestOddReplicaAnswersNoHedgedRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoil(c)
		judge(c, 3, true)
		require.Equal(t, "right", Value(c.Must(Get(oddKey, 0))))
		requireDeclined(c, 3, Get(oddKey, 0))
	})
}

// H2: the holder has handed off to a store that then stands still.
func TestHedgedReadWaitsForNoEntryThatOnlyMovesTheLease(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		c.Cut(2, true)
		c.Start(1, handOffTo(2))
		time.Sleep(10 * time.Millisecond)
		require.Equal(t, "old", Value(followerAnswers(c, 3, Get("k", 0))))
	})
}

// H4: whatever a follower has shown, no later read at the holder goes back before it.
func TestHolderPassesNoWriteThatAFollowerHasShown(t *testing.T) {
	atHolder := func(c *Cluster, req *wire.Request) (rows []*wire.Row) {
		select {
		case r := <-c.Start(1, req):
			return r.Rows
		case <-time.After(50 * time.Millisecond):
			return nil
		}
	}
	for name, write := range map[string]func() *wire.Request{
		"put":    func() *wire.Request { return Put("k", "new") },
		"delete": func() *wire.Request { return remove("k") },
	} {
		t.Run(name, func(t *testing.T) {
			onHedgedRange(t, 3, func(c *Cluster) {
				before := c.Must(Get("k", 0)).Timestamp
				time.Sleep(time.Millisecond)
				dropAllTo(c, 1)
				c.Start(1, write())
				time.Sleep(time.Millisecond)
				require.Equal(t, "old", Value(<-c.Start(1, Get("k", 0))), "a young write holds up no read")
				require.NotEqual(t, "old", Value(followerAnswers(c, 2, Get("k", 0))))

				value, _ := peek(c, "k")
				require.Empty(t, value)
				require.Empty(t, atHolder(c, Get("k", 0)))
				require.Empty(t, atHolder(c, scanOf("a", "z")))
				inTxn := Get("k", before)
				inTxn.Get.UncertainUntil = hlc.Max
				require.Empty(t, atHolder(c, inTxn))
			})
		})
	}
}

// H4: a setting reaches the nodes one by one.
func TestFollowerAnswersOnlyUnderAHolderThatKeepsTheRules(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		c.Store(2).SetHedging(false)
		c.Transfer("k", 2)
		c.Must(Put("k", "new"))
		time.Sleep(2 * time.Second)
		requireDeclined(c, 3, Get("k", 0))

		dropAllTo(c, 2)
		c.Start(2, Put("k", "in flight"))
		time.Sleep(10 * holder.PassTime)
		require.Equal(t, "new", Value(<-c.Start(2, Get("k", 0))))
		c.SetFilter(nil)
		time.Sleep(5 * time.Second)

		c.Store(2).SetHedging(true)
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, "in flight", Value(followerAnswers(c, 3, Get("k", 0))))
	})
}

// H5.
func TestFollowerLeavesUndecidedKeysToTheHolder(t *testing.T) {
	for name, undecide := range map[string]func(*Cluster){
		"part":            func(c *Cluster) { c.Must(preparePut("m", "mine")) },
		"promised import": func(c *Cluster) { beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("m").promise() },
		"reservation":     func(c *Cluster) { c.Must(remove("k")); beginLoad(c, 1, "restored", wire.ImportStep_RESERVE) },
		"frozen range": func(c *Cluster) {
			c.Split("l")
			c.Split("b")
			merge, left := c.Merge("k"), c.Route("k").Range.Id
			// The merge can freeze the right range, but not finish.
			c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return m.Range != left || to != 3 })
			c.Start(1, merge)
			time.Sleep(200 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onHedgedRange(t, 3, func(c *Cluster) {
				undecide(c)
				time.Sleep(20 * time.Millisecond)
				requireDeclined(c, 2, Get("m", 0))
				requireDeclined(c, 2, scanOf("l", "n"))
				followerAnswers(c, 2, Get("a", 0))
			})
		})
	}
}

// H5.
func TestFollowerOfAStandbyAnswersNoHedgedRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		now := followerAnswers(c, 2, Get("a", 0)).Timestamp
		c.Must(&wire.Request{Key: keys.Users.Start, End: keys.Users.End, ImportStep: &wire.ImportStep{Import: 1, Created: now, Step: wire.ImportStep_FOLLOW}})
		requireDeclined(c, 2, Get("a", 0))
	})
}

// H5.
func TestFollowerAnswersNoScanThatGoesOn(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		c.Split("l")
		time.Sleep(time.Second)
		requireDeclined(c, 2, scanOf("a", "z"))
		limited := scanOf("a", "z")
		limited.Scan.Limit = 1
		require.Len(t, followerAnswers(c, 2, limited).Rows, 1)
	})
}

// H5: the range has given up the history that the read asks for.
func TestFollowerAnswersNoReadOfCollectedHistory(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		then := c.Must(Put("k", "then")).Timestamp
		time.Sleep(time.Second)
		now := c.Must(Put("k", "now")).Timestamp
		require.Equal(t, "then", Value(followerAnswers(c, 2, Get("k", then))))
		c.Must(&wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: now}})
		requireDeclined(c, 2, Get("k", then))
	})
}

// H6: stores 1 and 2 have committed a write for a hedged read, and store 2 then forgets it.
func TestShownWriteOutlastsAnOldDiskThatItsHolderNeverHeard(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		putBack := c.CopyDisk(2)
		c.GetPermits("k")
		c.SetHeartbeatFilter(func(from, _ wire.StoreID, _ *wire.Heartbeat) bool { return from != 2 })
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			return to == 2 || m.Kind == wire.RangeMessage_ASK && to == 1
		})
		c.Lag(2, 3*time.Millisecond) // Its question leaves before it has the write, and so shows nothing of that.
		c.Start(1, Put("k", "shown"))
		time.Sleep(time.Millisecond)
		require.Equal(t, "shown", Value(followerAnswers(c, 2, Get("k", 0))))
		c.Crash(2)
		putBack()
		c.SetHeartbeatFilter(nil)
		dropAppendsTo(c, 2, 3)
		c.Restart(2)
		time.Sleep(failoverTime)
		require.False(t, c.FoundOld(2))

		c.Crash(1)
		c.SetFilter(nil)
		if r, err := c.DoWithin(10*time.Second, Get("k", 0)); err == nil {
			require.Equal(t, "shown", Value(r))
		}
		c.Restart(1)
		require.Equal(t, "shown", Value(c.Must(Get("k", 0))))
	})
}
