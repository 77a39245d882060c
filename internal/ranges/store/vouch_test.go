package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// R6: store 3 leads, with nobody else to acknowledge or back it.
func TestUnvouchedReplicaAcknowledgesNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Crash(2)
		c.Must(Put("k", "v"))
		c.Transfer("k", 3)
		route := c.Route("k")
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from == 2 && m.Permit == nil && consensus.PurposeOf(m) != consensus.Ballot {
				c.T.Errorf("store 2 sent %v", m)
			}
			return true
		})
		c.Crash(1)
		c.Start(3, Put("k", "unacknowledged"))
		// The lease has lapsed, but its holder has not yet stepped down.
		time.Sleep(1800 * time.Millisecond)
		c.Restart(2)
		time.Sleep(100 * time.Millisecond)
		c.Store(2).Deliver(3, []*wire.RangeMessage{{
			Range: route.Range.Id, From: route.Range.ReplicaOn(3).Serial, To: route.Range.ReplicaOn(2).Serial, Type: int32(raftpb.MsgApp), Term: route.Term,
		}})
		_, err := c.Do(Put("k", "w"))
		require.Error(c.T, err)
	})
}

// R6.
func TestRestartsThatNeedNoOperator(t *testing.T) {
	restart := func(c *Cluster, stop func(wire.StoreID), ids ...wire.StoreID) {
		for _, id := range ids {
			stop(id)
			time.Sleep(5 * time.Second)
			c.Restart(id)
			c.Must(Put("k", "v"))
			time.Sleep(time.Second)
		}
	}
	for name, script := range map[string]func(*Cluster){
		"rolling crashes": func(c *Cluster) { restart(c, c.Crash, 1, 2, 3, 1, 2, 3) },
		"rolling stops":   func(c *Cluster) { restart(c, c.Stop, 1, 2, 3, 1, 2, 3) },
		"stops beside a dead store": func(c *Cluster) {
			c.Crash(1)
			restart(c, c.Stop, 2, 3, 2, 3)
		},
		"two crashes": func(c *Cluster) {
			c.Crash(1)
			c.Crash(2)
			c.Restart(1)
			c.Restart(2)
		},
		"a power cut, and then stops beside a dead store": func(c *Cluster) {
			c.Crash(1)
			c.Crash(2)
			c.Crash(3)
			c.Restart(1)
			c.Restart(2)
			restart(c, c.Crash, 3)
			// Ranges that the write did not need may still be electing, and a store in doubt would need store 1.
			for began := time.Now(); c.Store(2).Unvouched() || c.Store(3).Unvouched(); time.Sleep(10 * time.Millisecond) {
				require.Less(c.T, time.Since(began), 5*time.Second)
			}
			c.Split("m")
			c.Crash(1)
			restart(c, c.Stop, 2, 3)
		},
		"a store whose range has since left a dead one": func(c *Cluster) {
			c.Crash(2)
			c.ChangeReplicas("k", 4, 3)
			restart(c, c.Stop, 1)
			c.Crash(3)
			c.Restart(2)
			time.Sleep(3 * time.Second)
			c.Crash(4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(c *Cluster) {
				c.Must(Put("first", "v"))
				script(c)
				c.Must(Put("last", "v"))
				require.Equal(c.T, "v", Value(c.Must(Get("first", 0))))
			})
		})
	}
}

// R6: to store 3, this is the same as having been cut off while the others went on.
func TestCrashBesideADeadStoreWaitsUntilThatIsAbandoned(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Crash(1)
		c.Must(Put("k", "acknowledged"))
		c.Crash(2)
		c.Restart(2)
		requireWait(c, 2)
		c.Abandon(1)
		requireAcknowledged(c)
	})
}

// Store 3 is the one in doubt, but has never heard that store 4 has a replica.
func TestDeadStoreIsAwaitedThoughTheReplicaInDoubtMissedItsJoining(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Crash(3)
		c.Transfer("k", 2)
		c.ChangeReplicas("k", 4, 1)
		c.Transfer("k", 4)
		c.Must(Put("k", "acknowledged"))
		c.Crash(4)
		c.Restart(3)
		time.Sleep(10 * time.Second)
		awaited, _ := c.Store(2).Absent()
		require.Equal(t, []wire.StoreID{4}, awaited)
		c.Abandon(4)
		require.Equal(t, "acknowledged", Value(c.Must(Get("k", 0))))
		awaited, _ = c.Store(2).Absent()
		require.Empty(t, awaited)
	})
}

// R6: the leader that all three elected dies before it has passed on the write that store 2 has lost.
func TestReplicasStayInDoubtUntilTheirLeaderServes(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		loseLastSync(c)
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return len(m.Entries) == 0 })
		for id := range wire.StoreID(3) {
			c.Restart(id + 1)
		}
		time.Sleep(4 * time.Second)
		c.Crash(1)
		c.SetFilter(nil)
		requireWait(c, 2)
		c.Restart(1)
		requireAcknowledged(c)
	})
}

// While the third replica is joining, the second is needed for a majority.
func TestIdleRangeRemembersThatItsLastReplicaHasJoined(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(10 * time.Millisecond)
		for _, id := range []wire.StoreID{1, 2, 3} {
			c.Crash(id)
		}
		for _, id := range []wire.StoreID{1, 3} {
			c.Restart(id)
		}
		time.Sleep(time.Second)
		for _, id := range []wire.StoreID{1, 3} {
			for _, info := range c.Store(id).Ranges() {
				require.True(c.T, info.Route.Range.Settled(), "store %d has %v", id, info.Route.Range)
			}
		}
	})
}
