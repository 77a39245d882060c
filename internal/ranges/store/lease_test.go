package store_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func isRaft(m *wire.RangeMessage, t raftpb.MessageType) bool {
	return m.Kind == wire.RangeMessage_RAFT && m.Type == int32(t)
}

func TestLostHoldersRangesServeWithinThreeSeconds(t *testing.T) {
	for how, lose := range map[string]func(*Cluster){
		"crash":   func(c *Cluster) { c.Crash(1) },
		"cut off": func(c *Cluster) { c.Cut(1, true) },
	} {
		t.Run(how, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				for i := range 20 {
					c.Split(fmt.Sprint("k", i))
				}
				time.Sleep(time.Second)
				lost := time.Now()
				lose(c)
				for i := range 20 {
					c.Must(Put(fmt.Sprint("k", i), "v"))
				}
				require.Less(t, time.Since(lost), 3*time.Second)
			})
		})
	}
}

// The commit can be sent again only once it has been answered.
func TestCutOffHolderGivesUpItsCommitsWhenItStepsDown(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		c.GetPermits("k")
		c.Cut(1, true)
		cut := time.Now()
		require.True(t, api.HasCode((<-c.Start(1, Put("k", "v"))).Err(), api.Code_OUTCOME_UNKNOWN))
		require.Less(t, time.Since(cut), 2200*time.Millisecond)
	})
}

// L2, P5: a holder that is cut off has stopped by the time its successor acknowledges a write.
func TestCutOffHolderServesNoStaleRead(t *testing.T) {
	// One run in two passes by luck even if the holder ignores its support.
	for range 20 {
		RunOnSupport(t, 3, func(c *Cluster) {
			time.Sleep(time.Second)
			c.Must(Put("k", "old"))
			// With its wall clock behind, the holder has yet to reach its ceiling when its support lapses.
			c.Cut(1, true)
			c.Skew(-240*time.Millisecond, 1)
			c.Must(Put("k", "new"))
			require.True(t, (<-c.Start(1, Get("k", 0))).Redirect)
		})
	}
}

// L2: a follower that has lost touch with the leader cannot depose it while the other still backs it.
func TestBackerWithholdsItsVote(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		before := c.Route("k")
		// This entry tells store 3 for good that it is a voter, so that it can win an election.
		c.Must(Put("k", "first"))
		time.Sleep(time.Second)
		c.SetFilter(func(from, to wire.StoreID, _ *wire.RangeMessage) bool { return from+to != 1+3 })
		// That ends its backing. So would a restart, but its own vote would then be in doubt.
		c.Cut(3, true)
		time.Sleep(5 * time.Second)
		c.Cut(3, false)
		time.Sleep(10 * time.Second)
		c.Must(Put("k", "v"))
		after := c.Route("k")
		require.Equal(t, before.Term, after.Term)
		require.Equal(t, before.Holder, after.Holder)
	})
}

func TestIdleRangesSendNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "v"))
		c.Transfer("k", 2)
		time.Sleep(time.Second)
		var reading atomic.Bool
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if m.Permit == nil || !reading.Load() {
				t.Errorf("store %d sent %v", from, m)
			}
			return true
		})
		time.Sleep(time.Minute)
		reading.Store(true)
		require.Equal(t, "v", Value(<-c.Start(2, Get("k", 0))))
		c.SetFilter(nil)
	})
}

// L7, L10: a holder never serves again in a term that it began to hand off, and the range recovers. Its
// followers are freed by its release and by its request for votes, and either must do alone.
func TestFailedHandoffEndsTheTerm(t *testing.T) {
	for name, lost := range map[string]func(*wire.RangeMessage) bool{
		"both":          func(*wire.RangeMessage) bool { return false },
		"release only":  func(m *wire.RangeMessage) bool { return isRaft(m, raftpb.MsgPreVote) },
		"campaign only": func(m *wire.RangeMessage) bool { return m.Kind == wire.RangeMessage_RELEASE },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				before := c.Route("k")
				time.Sleep(time.Second)
				c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
					return from != 1 || !isRaft(m, raftpb.MsgTimeoutNow) && !lost(m)
				})
				require.True(t, (<-c.Start(1, &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: 2}})).Redirect)
				require.True(t, (<-c.Start(1, Get("k", 0))).Redirect)
				c.Must(Put("k", "v"))
				require.Greater(t, c.Route("k").Term, before.Term)
			})
		})
	}
}

// L7: a store that has just restarted sits out elections, but not one that the holder ordered.
func TestHandoffToRestartedStoreIsPrompt(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Crash(2)
		c.Restart(2)
		restarted := time.Now()
		c.Transfer("k", 2)
		require.Less(t, time.Since(restarted), time.Second)
	})
}

// L7: an idle follower that has died still looks caught up, and its support has yet to run out.
func TestNoHandoffToSilentStore(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		c.Crash(2)
		time.Sleep(800 * time.Millisecond)
		transfer := c.Start(1, &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: 2}})
		time.Sleep(100 * time.Millisecond)
		require.NotZero(t, (<-c.Start(1, Get("k", 0))).Timestamp)
		require.Error(t, (<-transfer).Err())
	})
}

// L7: the target is checked before the holder gives anything up.
func TestNoHandoffToLaggingReplica(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 2 || !isRaft(m, raftpb.MsgApp) })
		c.Must(Put("k", "v"))
		time.Sleep(time.Second)
		transfer := c.Start(1, &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: 2}})
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, "v", Value(<-c.Start(1, Get("k", 0))))
		require.Equal(t, wire.StoreID(1), (<-transfer).Routes[0].Holder)
	})
}

// T1: a client cannot drag a range into the future, nor read before its history.
func TestUncoveredTimesAreRefused(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		now := c.Must(Put("k", "v")).Timestamp
		for _, at := range []uint64{1, now + uint64(time.Second)} {
			r, err := c.Do(Get("k", at))
			require.True(t, api.HasCode(err, api.Code_NOT_COVERED), err)
			require.Len(t, r.Error.Windows, 1)
		}
		near := now + uint64(100*time.Millisecond)
		require.Equal(t, "v", Value(c.Must(Get("k", near))))
		require.GreaterOrEqual(t, uint64(time.Now().UnixNano()), near, "the read did not wait for its time")
	})
}

func TestReplicasMoveToOtherStores(t *testing.T) {
	Run(t, 6, func(c *Cluster) {
		c.Must(Put("k", "v"))
		c.ChangeReplicas("k", 4, 2)
		c.ChangeReplicas("k", 5, 3)
		c.Transfer("k", 4)
		c.ChangeReplicas("k", 6, 1)
		c.ChangeReplicas("k", 2, 5)
		time.Sleep(time.Second)
		for id, has := range map[wire.StoreID]bool{1: false, 2: true, 3: false, 4: true, 5: false, 6: true} {
			require.Equal(t, has, c.Store(id).Lookup(Key("k"), false) != nil, "store %d", id)
		}
		c.Crash(4)
		require.Equal(t, "v", Value(c.Must(Get("k", 0))))
	})
}

// A replica that skipped a split by snapshot has nothing of the new range, and no leader to get it from
// if the holder is lost just then.
func TestRangeRecoversWithAReplicaThatSkippedItsSplit(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Cut(3, true)
		c.Must(Put("m", "v"))
		c.Split("k")
		right := c.Route("m").Range.Id
		c.Outrun()
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool { return from != 1 || m.Range != right })
		c.Cut(3, false)
		c.Transfer("a", 3)
		require.Nil(t, c.Store(3).Lookup(Key("m"), false))
		c.Crash(1)
		require.Equal(t, "v", Value(c.Must(Get("m", 0))))
	})
}

// P1, R1: the engine keeps no log of its own, so all of this comes back from the shared one.
func TestAcknowledgedWritesSurviveACrashOfAllStores(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		for round := range 4 {
			key := fmt.Sprint("k", round)
			c.Split(key)
			c.Must(Put(key, key))
			if round%2 == 1 {
				c.Outrun()
			}
			successions["restart of all"](c)
			for earlier := range round + 1 {
				key := fmt.Sprint("k", earlier)
				require.Equal(t, key, Value(c.Must(Get(key, 0))))
			}
		}
	})
}

// A call stays with a holder that names itself, so one whose lease has lapsed must not, whatever it waits for.
func TestPausedHolderOwnsUpToALapsedLease(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		c.Cut(1, true)
		c.Start(1, &wire.Request{Key: Key("k"), Split: &wire.Split{Range: 100}})
		time.Sleep(1500 * time.Millisecond)
		asked := time.Now()
		require.Zero(t, (<-c.Start(1, Get("k", 0))).Routes[0].Holder)
		require.Less(t, time.Since(asked), 350*time.Millisecond)
	})
}
