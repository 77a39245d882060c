package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/test/known"
	"github.com/tallowmere/waybill/test/scene"
)

// Every range has a replica in each zone, and so keeps its majority. The steps are those of the runbook for a lost zone.
func TestClusterGoesOnAfterItsLargestZoneIsLost(t *testing.T) {
	if known.Issue(t, "The loss of a zone that has most nodes stops all keys", "no key is served after the runbook's steps") {
		return
	}
	inUnevenZones := func(s stage) {
		for i, zone := range []string{"b", "c", "a", "a", "a"} {
			s.machines[i].zone = zone
		}
	}
	onPreparedStage(t, 5, inUnevenZones, func(s stage) {
		scene.Step(s.t, "a write before the loss", s.put("k"))
		lost := []int{3, 4, 5}
		for _, node := range lost {
			s.node(node).crash()
		}
		time.Sleep(20 * time.Second)
		for range lost {
			m := s.addMachine()
			m.zone, m.join = "a", s.endpoints()[:2]
			m.start(0)
		}
		time.Sleep(20 * time.Second)
		for _, node := range lost {
			s.t.Log(s.db.Decommission(s.within(20*time.Second), node, func(string) {}))
			s.t.Log(s.db.Abandon(s.within(20*time.Second), node))
		}
		require.NoError(s.t, s.put("k"), "no key is served after the runbook's steps")
	})
}

func TestNewNodesThatMakeNoStoreStopNoKey(t *testing.T) {
	if known.Issue(t, "New nodes that never make a store can stop all keys", "the three sound nodes serve no key") {
		return
	}
	onStage(t, 3, func(s stage) {
		scene.Step(s.t, "a write before the growth", s.put("k"))
		for range 6 {
			s.grantWithoutStore()
		}
		time.Sleep(20 * time.Second)
		require.NoError(s.t, s.put("k"), "the three sound nodes serve no key")
	})
}

// grantWithoutStore starts a new node whose disk fills up before it can make its store.
func (s stage) grantWithoutStore() {
	m := s.addMachine()
	m.join = s.endpoints()[:3]
	open := s.network.block(s.pathsOf(m))
	m.start(0)
	time.Sleep(100 * time.Millisecond)
	m.ails.engineBroken.Add(1)
	open()
	time.Sleep(time.Second)
}

func TestRangesServeAfterAPlannedStopThoughANodeOfTheTablesIsMissing(t *testing.T) {
	if known.Issue(t, "After a stop of all nodes, one missing node can stop all keys", "a range with all its nodes running takes no write") {
		return
	}
	onStillStage(t, 5, func(s stage) {
		s.place(func(d *wire.Descriptor) []wire.StoreID {
			if keys.Systems.Contains(d.Start) {
				return []wire.StoreID{5, 1, 2}
			}
			return []wire.StoreID{1, 2, 3}
		})
		scene.Step(s.t, "health with the replicas in place", s.awaitHealth())
		scene.Step(s.t, "a write before the stop", s.put("k"))
		require.False(s.t, slices.Contains(s.rangeOf("k").Replicas, 5))
		for _, m := range s.machines {
			s.terminate(m)
		}
		for _, m := range s.machines[:4] {
			m.start(0)
		}
		time.Sleep(30 * time.Second)
		require.NoError(s.t, s.put("k"), "a range with all its nodes running takes no write")
	})
}
