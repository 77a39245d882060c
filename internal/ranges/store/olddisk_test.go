package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
	"github.com/tallowmere/waybill/test/known"
)

// requireWait checks that a key is not served, and that a store waits for store 1.
func requireWait(c *Cluster, at wire.StoreID) {
	c.T.Helper()
	r, err := c.Do(Get("k", 0))
	require.Error(c.T, err, "it read %v", r)
	awaited, _ := c.Store(at).Absent()
	require.Equal(c.T, []wire.StoreID{1}, awaited)
}

func requireAcknowledged(c *Cluster) {
	c.T.Helper()
	require.Equal(c.T, "acknowledged", Value(c.Must(Get("k", 0))))
}

// R6: store 2 has lost a write that store 3 never had, and store 1 is off.
func TestOldDiskBesideAnAbsenteeMakesNoMajority(t *testing.T) {
	for name, copyDisk := range map[string]func(*Cluster) (putBack func()){
		"down": func(c *Cluster) func() {
			c.Crash(3)
			time.Sleep(2 * time.Second)
			putBack := c.CopyDisk(2)
			return func() {
				putBack()
				c.Restart(3)
			}
		},
		"cut off": func(c *Cluster) func() {
			c.Cut(3, true)
			time.Sleep(2 * time.Second)
			return c.CopyDisk(2)
		},
		"cut off as the disk is copied": func(c *Cluster) func() {
			c.Cut(3, true)
			return c.CopyDisk(2)
		},
		"cut off after a clean stop that named store 1": func(c *Cluster) func() {
			c.Cut(3, true)
			c.Stop(2)
			putBack := c.CopyDisk(2)
			c.Restart(2)
			return putBack
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Must(Put("k", "old"))
				time.Sleep(time.Second)
				putBack := copyDisk(c)
				c.Must(Put("k", "acknowledged"))
				c.Crash(1)
				putBack()
				c.Restart(2)
				c.Cut(3, false)
				requireWait(c, 2)
				c.Restart(1)
				if awaitOld(c, 2) {
					c.Abandon(2)
				}
				requireAcknowledged(c)
			})
		})
	}
}

func awaitOld(c *Cluster, id wire.StoreID) bool {
	time.Sleep(time.Second)
	return c.FoundOld(id)
}

// loseLastSync cuts the power of all. Store 2's disk then lacks its last sync, of which store 1 had not stored the position
// yet, and the write in it never reached store 3.
func loseLastSync(c *Cluster) {
	c.Must(Put("k", "old"))
	time.Sleep(2*time.Second + 50*time.Millisecond)
	c.Lag(3, 10*time.Millisecond)
	putBack := c.CopyDisk(2)
	c.Must(Put("k", "acknowledged"))
	c.Crash(1)
	putBack()
	c.Crash(3)
	time.Sleep(time.Second)
	c.Lag(3, 0)
}

// R6.
func TestOldDiskThatNoPeerCanTellLosesNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		loseLastSync(c)
		c.Lag(1, 10*time.Millisecond)
		for id := range wire.StoreID(3) {
			c.Restart(id + 1)
		}
		requireAcknowledged(c)
		require.False(c.T, c.FoundOld(2))
	})
}

// R6.
func TestTwoOldDisksLoseNothingThatTheThirdHas(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		time.Sleep(2*time.Second + 50*time.Millisecond)
		second, third := c.CopyDisk(2), c.CopyDisk(3)
		c.Must(Put("k", "acknowledged"))
		c.Crash(1)
		second()
		third()
		c.Restart(2)
		c.Restart(3)
		requireWait(c, 2)
		c.Restart(1)
		requireAcknowledged(c)
	})
}

// P9: the write was on stores 1 and 2 alone.
func TestTwoOldDisksAreNoticed(t *testing.T) {
	if known.Assumption(t, "At most one disk of a range is lost or put back at a time", `actual  : "old"`) {
		return
	}
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		c.Crash(3)
		first, second := c.CopyDisk(1), c.CopyDisk(2)
		c.Must(Put("k", "acknowledged"))
		first()
		second()
		for id := range wire.StoreID(3) {
			c.Restart(id + 1)
		}
		if r, err := c.Do(Get("k", 0)); err == nil {
			require.Equal(c.T, "acknowledged", Value(r))
		}
	})
}

// R6: a leader replies once its own sync is done, whose position no message has carried. With a flipped bit, that frame
// passes for a torn write.
func TestFlippedBitInALeadersLastFrameLosesNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		time.Sleep(1100 * time.Millisecond)
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			return from != 1 || to != 3 || len(m.Entries) == 0
		})
		c.Stall(1, true)
		reply := c.Start(1, Put("k", "acknowledged"))
		time.Sleep(10 * time.Millisecond)
		c.SetFilter(func(from, _ wire.StoreID, _ *wire.RangeMessage) bool { return from != 1 })
		c.Stall(1, false)
		acknowledged := <-reply
		require.False(c.T, acknowledged.Redirect)
		require.NoError(c.T, acknowledged.Err())
		c.Crash(1)
		c.SetFilter(nil)
		c.FlipInLog(1, "acknowledged")

		c.Cut(2, true)
		c.Restart(1)
		time.Sleep(10 * time.Second)
		c.Cut(2, false)
		requireAcknowledged(c)
	})
}

// R6: store 4's disk is put back to when it had just joined. Store 3 has never heard store 4, and store 1 is off.
func TestOldDiskWithNoReplicasIsNotVouchedFor(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Must(Put("k", "old"))
		time.Sleep(time.Second)
		putBack := c.CopyDisk(4)

		c.Cut(3, true)
		c.ChangeReplicas("k", 4, 2)
		time.Sleep(3 * time.Second)
		// Store 3 learns of its new peer, while that is out of reach.
		c.Cut(4, true)
		c.Cut(3, false)
		time.Sleep(5 * time.Second)
		require.NotNil(c.T, c.Store(3).Lookup(Key("k"), false).Range.ReplicaOn(4))
		c.Cut(3, true)
		c.Cut(4, false)
		time.Sleep(5 * time.Second)
		c.Must(Put("k", "acknowledged"))

		c.Crash(1)
		putBack()
		c.Restart(4)
		c.Cut(3, false)
		requireWait(c, 4)
	})
}

// R4: the node is restarted in a loop while it has no network.
func TestOldDiskIsFoundAfterManyStarts(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		putBack := c.CopyDisk(2)
		c.Must(Put("k", "v"))
		time.Sleep(time.Second)
		putBack()
		c.Cut(2, true)
		for range 300 {
			c.Restart(2)
			c.Crash(2)
		}
		c.Cut(2, false)
		c.Restart(2)
		require.True(c.T, awaitOld(c, 2))
	})
}

// The log forgets a removed replica's entries and votes, and only the engine has its tombstone.
func TestOldEngineBringsBackNoRemovedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*Cluster)
		damaged bool
	}{
		"writes":    {func(c *Cluster) { c.Must(Put("k", "v")) }, false},
		"a removal": {func(c *Cluster) { c.ChangeReplicas("k", 4, 2) }, true},
		"a merge":   {func(c *Cluster) { c.Must(c.Merge("k")) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(c *Cluster) {
				c.Split("m")
				time.Sleep(time.Second)
				putBack := c.CopyEngine(2)
				test.change(c)
				time.Sleep(5 * time.Second)
				putBack()
				if err := c.TryRestart(2); test.damaged {
					require.True(c.T, api.HasCode(err, api.Code_DAMAGED), "%v", err)
				} else {
					require.NoError(c.T, err)
				}
			})
		})
	}
}

// R6, L8: a merge rests on each replica's word that it has frozen, which an old disk has forgotten. No peer can tell here.
func TestOldDiskAbsorbsNoStaleRows(t *testing.T) {
	for name, frozenBefore := range map[string]bool{"copied before the freeze": false, "copied in an earlier freeze": true} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Split("k")
				c.Must(Put("k", "old"))
				left, right := c.Route("a").Range, c.Route("k").Range
				step := func(step *wire.MergeStep) {
					step.Right = right
					c.Must(&wire.Request{Key: right.Start, MergeStep: step})
				}
				if frozenBefore {
					step(&wire.MergeStep{Step: wire.MergeStep_FREEZE, LeftGeneration: left.Generation})
				}
				require.NoError(c.T, c.Engine(2).Flush())
				putBack := c.CopyDisk(2)
				if frozenBefore {
					step(&wire.MergeStep{Step: wire.MergeStep_THAW})
				}
				c.Must(Put("k", "acknowledged"))
				c.Must(c.Merge("a"))
				putBack()
				c.CrashAndForget(1, 2)
				c.CrashAndForget(3, 2)
				for id := range wire.StoreID(3) {
					c.Restart(id + 1)
				}
				requireAcknowledged(c)
				c.Transfer("k", 2)
				requireAcknowledged(c)
			})
		})
	}
}

// R6: 'recover' replays a survivor's log, and must not call rows merged that the disk has only from before the freeze.
func TestReplayStopsAtAMergeWhoseFreezeIsForgotten(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		left := c.Route("a").Range
		time.Sleep(time.Second)
		putBack := c.CopyDisk(2)
		before, err := replica.Load(c.Engine(2).Local, left.Id)
		require.NoError(c.T, err)
		c.Must(c.Merge("a"))
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return !isRaft(m, Snapshot) })
		putBack()
		c.CrashAndForget(1, 2)
		c.CrashAndForget(3, 2)
		for id := range wire.StoreID(3) {
			c.Restart(id + 1)
		}
		c.Must(Put("k", "v"))
		time.Sleep(time.Second)
		log := c.Log(2).Group(raftlog.GroupID{Range: left.Id, Serial: left.ReplicaOn(2).Serial})
		require.NoError(c.T, replica.Replay(c.Engine(2), log, &before, func(*command.Command) error { return nil }))
		require.NotNil(c.T, before.State.Merge)
		require.Equal(c.T, left.End, before.State.Range.End)
	})
}
