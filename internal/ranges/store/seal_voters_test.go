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

// Stores 2 and 3 have a seal against store 1, which binds nobody else. In a joint configuration a fourth store can lead,
// and count the answers of stores 1 and 2, though those two exchange no message.

// moveWatch notes the indexes of a replica move's entries: those that add a learner, enter the joint configuration, and leave it.
type moveWatch struct{ added, entered, left atomic.Uint64 }

func (w *moveWatch) see(m *wire.RangeMessage) {
	for _, e := range m.Entries {
		for _, step := range []*atomic.Uint64{&w.added, &w.entered, &w.left} {
			if e.Type != int32(raftpb.EntryConfChangeV2) || step.CompareAndSwap(0, e.Index) || step.Load() >= e.Index {
				break
			}
		}
	}
}

// R14: store 3 has the entry that makes store 4 a voter, and never hears that it has committed.
func TestIncomingVoterLeadsNoWayAroundASeal(t *testing.T) {
	Run(t, 6, func(c *Cluster) {
		c.Must(Put("k", "old"))
		c.Transfer("k", 2)
		shutOut(c, 1)
		var w moveWatch
		var copied atomic.Bool
		d := c.Route("k").Range
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			if m.Range != d.Id {
				return true
			}
			w.see(m)
			entered := w.entered.Load()
			return entered == 0 || (to != 3 || m.Commit < entered) && (from != 3 || copied.Load())
		})
		c.Start(2, &wire.Request{Key: Key("k"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 1, Generation: d.Generation}})
		time.Sleep(200 * time.Millisecond)
		putBack := c.CopyDisk(2)
		copied.Store(true)
		for began := time.Now(); c.Store(4).Lookup(Key("k"), false).GetRange().GetGeneration() < d.Generation+2; time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(began), sealTime, "store 4 has not become a voter")
		}
		c.Cut(3, true)
		c.Sever(1, 2, true)
		c.Cut(1, false)
		time.Sleep(3 * sealTime)
		_, unwritten := c.Do(Put("k", "acknowledged"))
		c.Crash(1)
		c.Crash(4)
		putBack()
		c.SetFilter(nil)
		c.Cut(3, false)
		c.Restart(2)
		if r, err := c.Do(Get("k", 0)); err == nil && unwritten == nil {
			require.Equal(t, "acknowledged", Value(r))
		}
	})
}

// R14: store 3 may lack nothing but the news that the joint configuration has ended. Any later entry would bring that.
func TestNoSealIsOfferedWhileTheOutgoingVoterCanBeElected(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Split("k")
		c.ChangeReplicas("a", 4, 3) // or store 1 would make store 4 no promise
		c.Transfer("k", 2)
		time.Sleep(3 * time.Second)
		c.Stop(1)
		var w moveWatch
		var offered atomic.Uint64
		id := c.Route("k").Range.Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if m.Range != id {
				return true
			}
			w.see(m)
			if m.Kind == wire.RangeMessage_SEAL && to == 4 {
				offered.CompareAndSwap(0, m.Index)
			}
			return true
		})
		c.Delay(30 * time.Millisecond) // The holder has a tick between any two steps.
		c.ChangeReplicas("k", 4, 3)
		time.Sleep(time.Second)
		require.Greater(t, offered.Load(), w.left.Load())
	})
}
