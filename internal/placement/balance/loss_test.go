package balance

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// dealt returns a cluster in three zones, whose ranges lie as after a split in bulk and each have a request a second.
func dealt(nodes, ranges int) *sim {
	s := newSim(1, nodes, 3, 0)
	s.step()
	for id, home := range s.views[0].Deal(ranges, 0) {
		d := &wire.Descriptor{Id: uint64(id), NextSerial: Replicas + 1}
		for i, store := range home {
			d.Replicas = append(d.Replicas, &wire.Replica{Store: store, Serial: uint32(i + 1)})
		}
		s.ranges = append(s.ranges, &simRange{descriptor: d, holder: home[0], load: 1})
	}
	s.views = nil
	return s
}

// The nodes of one machine are in one zone and join together, so they are in one cell too. Run it at full size with -nodes 1008 -ranges 500000.
func TestLostMachineOverloadsNoSurvivor(t *testing.T) {
	for _, nodes := range []int{1, 3, max(*growNodes/18, 4)} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s, lost, most := dealt(*growNodes, *growRanges), 0, 0
			s.settle(t)
			for i := range nodes {
				n := s.nodes[3*i]
				n.Live, n.Gone, lost = false, true, lost+n.Replicas
			}
			began, lastMove := s.now, s.now
			for s.replicaMoves = 0; s.now-lastMove < time.Minute; {
				if s.step() {
					lastMove = s.now
				}
				for _, n := range s.nodes {
					most = max(most, n.Replicas)
				}
				require.Less(t, s.now-began, time.Hour, "the cluster does not settle")
			}
			_, mean := s.spread(func(n *simNode) int { return n.Replicas })
			t.Logf("%d replicas lost, %d moved in %v; the mean is %.0f, and a store had at most %d", lost, s.replicaMoves, lastMove-began, mean, most)
			s.requireReplicated(t, Replicas)
			require.Less(t, float64(most), 1.5*mean)
			require.Less(t, s.replicaMoves, 5*lost)
		})
	}
}

// repairsInASecond counts those that a holder starts if each ends at once, after beginning late by some time.
func repairsInASecond(nodes int, load float64, late time.Duration) (moves int) {
	var stores []Store
	for i := range nodes {
		stores = append(stores, Store{ID: wire.StoreID(i + 1), Live: i != 2, Gone: i == 2, Load: load})
	}
	var ranges []Range
	for id := range uint64(100) {
		ranges = append(ranges, Range{Held: true, Descriptor: &wire.Descriptor{Id: id, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}})
	}
	p, c := NewPlanner(1, rand.New(rand.NewPCG(1, 2))), NewCluster(stores, simLimits)
	for now := time.Duration(0); now < 3*time.Second; now += 20 * time.Millisecond {
		for _, m := range p.Plan(now, c, ranges, false) {
			p.Began(late)
			p.Done(now, m, true)
			if now >= 2*time.Second {
				moves++
			}
		}
	}
	return moves
}

func TestRepairLeavesRoomForTraffic(t *testing.T) {
	const full = repairHaste * pacedMoves
	require.Greater(t, repairsInASecond(12, 0, 0), full, "with no traffic")
	require.Equal(t, full, repairsInASecond(12, 1000, 0), "with CPU to spare")
	require.Equal(t, pacedMoves, repairsInASecond(12, 1000, 2*lateStart), "with none")
	require.Equal(t, pacedMoves, repairsInASecond(1008, 5, 2*lateStart), "with thin traffic over many nodes")
}
