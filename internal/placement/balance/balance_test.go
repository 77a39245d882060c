package balance

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

var (
	growNodes  = flag.Int("nodes", 60, "nodes in TestGrowingClusterStaysLevel")
	growRanges = flag.Int("ranges", 2400, "ranges in TestGrowingClusterStaysLevel, at least")
)

func TestNewClusterReachesThreeReplicasInTwoMoves(t *testing.T) {
	s := newSim(1, 3, 1, 4)
	s.step()
	s.step()
	s.requireReplicated(t, 1)
}

func TestSpreadsFromOneNodeAndSettles(t *testing.T) {
	for _, c := range []struct{ nodes, zones, ranges int }{
		{3, 1, 4}, {3, 3, 300}, {4, 1, 300}, {5, 5, 300}, {6, 2, 300}, {6, 3, 10}, {17, 1, 200}, {18, 3, 200}, {30, 3, 4}, {30, 1, 100}, {40, 4, 300},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			for seed := range uint64(2) {
				s := newSim(seed, c.nodes, c.zones, c.ranges)
				s.settle(t)
				s.requireReplicated(t, min(c.zones, Replicas))
				s.requireLevel(t)
				require.Less(t, s.replicaMoves, 8*c.ranges, "replicas thrash")
			}
		})
	}
}

// Run it at full size with -nodes 999 -ranges 500000.
func TestGrowingClusterStaysLevel(t *testing.T) {
	s := newSim(1, *growNodes, 3, (*growRanges+31)/32)
	s.settle(t)
	for len(s.ranges) < *growRanges {
		s.splitAll()
		t.Log(len(s.ranges), "ranges settled in", s.settle(t))
	}
	s.requireReplicated(t, Replicas)
	s.requireLevel(t)

	before := s.replicaMoves
	for i := range *growNodes / 10 {
		s.join(fmt.Sprint("zone", (*growNodes+i)%3))
	}
	t.Log("a tenth more nodes filled in", s.settle(t))
	s.requireReplicated(t, Replicas)
	s.requireLevel(t)
	fewest := Replicas * len(s.ranges) / 11
	t.Log("with", s.replicaMoves-before, "replica moves, where the fewest possible is", fewest)
	require.Less(t, s.replicaMoves-before, 4*fewest)
}

func settled(t *testing.T, nodes, zones, ranges int) *sim {
	s := newSim(1, nodes, zones, ranges)
	s.settle(t)
	s.replicaMoves, s.leaseMoves = 0, 0
	return s
}

func TestSupersededStoreIsReplacedByItsNextLife(t *testing.T) {
	s := settled(t, 3, 3, 50)
	s.wipe(2)
	s.settle(t)
	s.requireReplicated(t, Replicas)
	s.requireLevel(t)
	require.Equal(t, 50, s.replicaMoves)
}

func TestSilentStoreIsReplacedOnlyOnceGone(t *testing.T) {
	s := settled(t, 5, 1, 200)
	lost := s.node(2).Replicas
	s.node(2).Live = false
	s.settle(t)
	require.Zero(t, s.replicaMoves)

	s.node(2).Gone = true
	s.settle(t)
	s.requireReplicated(t, 1)
	s.requireLevel(t)
	require.Less(t, s.replicaMoves, lost*3/2)
}

func TestGoneStoreStaysWhenNoOtherCanReplaceIt(t *testing.T) {
	s := settled(t, 3, 1, 20)
	s.node(2).Live, s.node(2).Gone = false, true
	s.settle(t)
	require.Zero(t, s.replicaMoves)
}

func TestRangesLeaveALostZoneAndReturnToIt(t *testing.T) {
	s := settled(t, 24, 3, 400)
	for _, lost := range []bool{true, false} {
		for _, n := range s.nodes {
			if n.Zone == "zone1" {
				n.Live, n.Gone = !lost, lost
			}
		}
		s.settle(t)
		s.requireReplicated(t, map[bool]int{true: 2, false: 3}[lost])
		s.requireLevel(t)
	}
}

func TestZonesOutweighCounts(t *testing.T) {
	s := settled(t, 3, 3, 120)
	for range 3 {
		s.join("zone0")
	}
	s.settle(t)
	s.requireReplicated(t, Replicas)
	for _, id := range []wire.StoreID{1, 4, 5, 6} {
		require.InDelta(t, 30, s.node(id).Replicas, 2)
	}
}

// With three zones, two stores of one zone never share a range.
func TestLeasesReachANewStoreThroughOthers(t *testing.T) {
	s := settled(t, 5, 3, 1500)
	s.join("zone2")
	t.Log("settled in", s.settle(t))
	s.requireLevel(t)
	require.Less(t, s.leaseMoves, 1000)
}

func TestPlacedLeasesStay(t *testing.T) {
	s := settled(t, 3, 1, 90)
	for _, r := range s.ranges[:50] {
		r.holder, r.placed = 2, true
	}
	s.settle(t)
	require.Equal(t, 50, s.node(2).Leases)
	for _, r := range s.ranges[:50] {
		require.True(t, r.placed)
	}
}

func TestDrainingStoreGivesUpEveryLeaseAndFullOneGetsNoReplica(t *testing.T) {
	s := settled(t, 4, 1, 100)
	for _, r := range s.ranges {
		r.placed = true
	}
	s.node(1).Draining = true
	s.join("zone0")
	s.node(5).Full = true
	s.settle(t)
	require.Zero(t, s.node(1).Leases)
	require.Zero(t, s.node(5).Replicas)
}

func TestSurplusReplicaIsRemoved(t *testing.T) {
	s := settled(t, 4, 1, 1)
	for id := range wire.StoreID(4) {
		if d := s.ranges[0].descriptor; d.ReplicaOn(id+1) == nil {
			require.True(t, s.apply(Move{Range: d, Add: id + 1}))
		}
	}
	s.settle(t)
	s.requireReplicated(t, 1)
}

func TestCellsHoldEveryZoneWhateverTheOrderOfJoining(t *testing.T) {
	var stores []Store
	for i := range 120 {
		stores = append(stores, Store{ID: wire.StoreID(i + 1), Zone: fmt.Sprint(i / 40), Live: true})
	}
	c := NewCluster(stores, simLimits)
	require.Len(t, c.cells, 10)
	for _, cell := range c.cells {
		count, zones := remaining(cell.stores)
		require.Equal(t, []int{cellSize, Replicas}, []int{count, zones})
	}
}

func TestDealtRangesNeedNoReplicaMoves(t *testing.T) {
	for _, c := range []struct{ nodes, zones int }{{4, 1}, {6, 3}, {13, 1}, {30, 3}} {
		s := settled(t, c.nodes, c.zones, 1)
		for _, home := range s.views[0].Deal(2*c.nodes, 0) {
			d := &wire.Descriptor{NextSerial: Replicas}
			for serial, store := range home {
				d.Replicas = append(d.Replicas, &wire.Replica{Store: store, Serial: uint32(serial)})
			}
			s.heat(&simRange{descriptor: d, holder: home[0]}, 20, 0)
		}
		s.settle(t)
		s.requireReplicated(t, c.zones)
		require.Less(t, s.replicaMoves, len(s.ranges)/10, "%+v", c)
	}
}

// One plan of a node with 1,500 replicas, in clusters of different sizes.
func BenchmarkPlan(b *testing.B) {
	for _, nodes := range []int{12, 120, 999} {
		var stores []Store
		for i := range nodes {
			stores = append(stores, Store{ID: wire.StoreID(i + 1), Zone: fmt.Sprint(i % 3), Live: true, Replicas: 1500, Leases: 500})
		}
		ranges := make([]Range, 1500)
		for i := range ranges {
			d := &wire.Descriptor{Id: uint64(i), Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}
			ranges[i] = Range{Descriptor: d, Held: i%3 == 0}
		}
		planner := NewPlanner(1, rand.New(rand.NewPCG(1, 2)))
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			for b.Loop() {
				planner.Plan(0, NewCluster(stores, simLimits), ranges, false)
			}
		})
	}
}
