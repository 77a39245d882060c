package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// The tests in the known_ files replay bugs that other systems have had. test/other-systems.md lists them.

// usersRange is the first range of users' keys. Those below it are the cluster's own.
const usersRange = 4

// missedSuccessions end store 1's time as the holder of key "m", of which store 3 must hear nothing.
var missedSuccessions = map[string]func(*Cluster){
	"handoff": func(c *Cluster) { deafen(c); c.Transfer("m", 2) },
	"split":   func(c *Cluster) { deafen(c); c.Split("l") },
	"failover": func(c *Cluster) {
		// If it lost the split, the log would be kept for the copy that it is then offered.
		require.NoError(c.T, c.Engine(1).Flush())
		deafen(c)
		c.Crash(1)
		time.Sleep(3 * time.Second)
		c.Restart(1)
	},
	"restart": func(c *Cluster) {
		// Its vote is needed (R6), so it must not lose the split that made its replica.
		require.NoError(c.T, c.Engine(3).Flush())
		deafen(c)
		successions["restart of all"](c)
	},
	"merge": func(c *Cluster) { missMerge(c); deafen(c); c.Restart(3) },
}

// deafen keeps the entries and copies of users' ranges from store 3, and keeps it from being elected.
func deafen(c *Cluster) {
	c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
		return to != 3 || m.Range < usersRange || !isRaft(m, raftpb.MsgApp) && !isRaft(m, Snapshot) && !isRaft(m, raftpb.MsgPreVoteResp)
	})
}

// L6 to L9: however a lease ended, and however a replica learns of it, that replica's floor covers the
// reads that were served before.
func TestFloorCoversEarlierReadsByLogAndBySnapshot(t *testing.T) {
	for how, succeed := range missedSuccessions {
		for _, bySnapshot := range []bool{false, true} {
			t.Run(fmt.Sprint(how, "/snapshot=", bySnapshot), func(t *testing.T) {
				t.Parallel()
				Run(t, 3, func(c *Cluster) {
					c.Split("k")
					time.Sleep(-setBack)
					read := c.Must(Get("m", 0)).Timestamp
					c.Skew(-100*time.Millisecond, 1, 2, 3)
					if how == "failover" || how == "restart" {
						c.Skew(setBack, 1, 2, 3)
					}
					succeed(c)
					id := c.Route("m").Range.Id
					if bySnapshot {
						c.Outrun()
					}
					var copied atomic.Bool
					c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
						if isRaft(m, Snapshot) && m.Range == id {
							copied.Store(bySnapshot)
							return bySnapshot
						}
						return true
					})
					time.Sleep(3 * time.Second)
					require.Equal(t, bySnapshot, copied.Load())
					m, err := replica.Load(c.Engine(3).Local, id)
					require.NoError(t, err)
					require.True(t, m.State.Range.Span().Contains(Key("m")))
					require.GreaterOrEqual(t, m.Progress.Floor, read)
					c.Transfer("m", 3)
					requireWriteAbove(c, read)
				})
			})
		}
	}
}

// requireNoStaleRead asks every store by itself, and so also one that wrongly thinks it serves.
func requireNoStaleRead(c *Cluster, key, value string) {
	for id := range wire.StoreID(3) {
		if r := <-c.Start(id+1, Get(key, 0)); !r.Redirect {
			require.Equal(c.T, value, Value(r), "store %d", id+1)
		}
	}
}

// L2, L7: an order to take over that comes late, even after the range has had other holders, lets nobody
// in beside a holder that still serves.
func TestLateHandoffOrderBypassesNoLease(t *testing.T) {
	for _, late := range []time.Duration{500 * time.Millisecond, 1100 * time.Millisecond, 5 * time.Second} {
		t.Run(late.String(), func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Must(Put("k", "old"))
				time.Sleep(time.Second)
				var order atomic.Pointer[wire.RangeMessage]
				c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
					if isRaft(m, raftpb.MsgTimeoutNow) {
						order.Store(m)
					}
					return !isRaft(m, raftpb.MsgTimeoutNow)
				})
				c.Start(1, &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: 2}})
				time.Sleep(late)
				c.SetFilter(nil)
				if late > 2*time.Second {
					c.Transfer("k", 1)
				}
				c.Cut(1, true)
				c.Store(2).Deliver(1, []*wire.RangeMessage{order.Load()})
				c.Must(Put("k", "new"))
				requireNoStaleRead(c, "k", "new")
			})
		})
	}
}

// L1, L5: only the holder reads, so no read escapes its high-water mark.
func TestFollowerServesNoRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		past := c.Must(Put("m", "v")).Timestamp
		time.Sleep(time.Minute)
		for _, req := range []*wire.Request{
			Get("m", past),
			{Key: Key("a"), End: Key("z"), Scan: &wire.Scan{Timestamp: past}},
			{Key: Key("a"), End: Key("z"), Export: &wire.Export{Start: past, End: past}},
		} {
			require.True(t, (<-c.Start(2, req)).Redirect, "%v", req)
		}
	})
}

// P3: a read has no owner, so not even its own transaction may write at its timestamp.
func TestNobodyWritesAtATiedRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		read := c.Must(Get("m", 0)).Timestamp
		require.Equal(t, read, c.Must(Get("m", 0)).Timestamp, "the clock stands still, so two reads tie")
		write := Put("m", "v")
		write.Commit.Txn.ReadTimestamp, write.Commit.Txn.Reads = read, []*wire.Span{{Start: Key("m")}}
		require.Greater(t, c.Must(write).Timestamp, read)
	})
}

// L1: an entry is known by its place in the log, so copies of it change nothing, however late.
func TestRepeatedEntriesApplyOnce(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		appends := make(chan *wire.RangeMessage, 100)
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if to == 2 && isRaft(m, raftpb.MsgApp) {
				appends <- m.CloneVT()
			}
			return true
		})
		c.Must(increment("m"))
		c.Must(increment("m"))
		time.Sleep(time.Second)
		c.SetFilter(nil)
		require.NotEmpty(t, appends)
		for len(appends) > 0 {
			c.Store(2).Deliver(1, []*wire.RangeMessage{<-appends})
		}
		c.Transfer("m", 2)
		require.Len(t, c.Must(&wire.Request{Key: Key("m"), History: &wire.History{}}).Rows, 2)
	})
}

// X2, X4: a commit across ranges that is sent again, after others have finished it, keeps its timestamp.
func TestReplayedDecisionKeepsItsTimestamp(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		x := newCrossing(c)
		decided := c.Must(x.commit).Timestamp
		require.Equal(t, decided, c.Must(Get("m", 0)).Rows[0].Timestamp)
		c.Transfer("a", 2)
		again := x.commit.CloneVT()
		again.Commit.MinTimestamp = c.Must(Get("a", 0)).Timestamp
		require.Equal(t, decided, c.Must(again).Timestamp)
	})
}

// L4, X2: an anchor forgets an outcome once every part is resolved. So a holder whose clocks have stood
// still must not say that a part is gone, when its successor may have prepared it.
func TestHolderConfirmsNoResolutionAboveItsCeiling(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		c.Cut(1, true)
		underSuccessor := uint64(time.Now().Add(5 * time.Second).UnixNano())
		response := <-c.Start(1, &wire.Request{Key: Key("m"), Resolve: &wire.Resolve{Attempt: 1, Timestamp: underSuccessor}})
		require.True(t, response.Redirect)
	})
}

// P5, T2: the present that a scan chose in the left range says nothing about the right one, whose holder's
// clock was ahead. The scan waits for a write in flight, behind which the merge applies.
func TestScanThatWaitsThroughAMergeIsFreshOnTheRight(t *testing.T) {
	for delay := time.Duration(0); delay < 30*time.Millisecond; delay += time.Millisecond {
		Run(t, 3, func(c *Cluster) {
			c.Split("k")
			c.Transfer("m", 2)
			c.Skew(200*time.Millisecond, 2)
			time.Sleep(time.Second)
			c.Must(Put("m", "acknowledged"))
			c.Start(1, c.Merge("a"))
			time.Sleep(delay)
			c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
				return m.Range != usersRange || !isRaft(m, raftpb.MsgAppResp)
			})
			c.Start(1, Put("a", "in flight"))
			scan := c.Start(1, &wire.Request{Key: Key("a"), End: Key("z"), Scan: &wire.Scan{}})
			time.Sleep(20 * time.Millisecond)
			c.SetFilter(nil)
			if r := <-scan; !r.Redirect && len(r.Resume) == 0 {
				require.NotEmpty(t, r.Rows, "after %v", delay)
				require.Equal(t, "acknowledged", string(r.Rows[len(r.Rows)-1].Value), "after %v", delay)
			}
		})
	}
}

// P1: two changes that bring in the same store must not each take a replica away for it.
func TestChangesThatShareANewVoterLeaveThreeReplicas(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		var changes sync.WaitGroup
		generation := c.Route("m").Range.Generation
		for _, remove := range []wire.StoreID{2, 3} {
			changes.Go(func() {
				_, _ = c.Do(&wire.Request{Key: Key("m"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: remove, Generation: generation}})
			})
		}
		changes.Wait()
		time.Sleep(10 * time.Second)
		d := c.Route("m").Range
		require.Len(t, d.Replicas, 3)
		require.NotNil(t, d.ReplicaOn(4))
	})
}
