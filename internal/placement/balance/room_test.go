package balance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// filled returns a settled cluster in three zones, whose equal disks all have about the same fill.
func filled(t *testing.T, nodes int, fill float64) *sim {
	const replicasEach, rangeBytes = 150, 400
	s := settled(t, nodes, 3, nodes*replicasEach/Replicas)
	for _, r := range s.ranges {
		r.bytes = rangeBytes
	}
	for _, n := range s.nodes {
		n.disk = replicasEach * rangeBytes / fill
	}
	return s
}

func (s *sim) setZoneLost(lost bool) {
	for _, n := range s.nodes {
		if n.Zone == "zone1" {
			n.Live, n.Gone = !lost, lost
		}
	}
}

func TestLostZoneIsRebuiltOnlyWithAmpleRoom(t *testing.T) {
	for fill, rebuilt := range map[float64]bool{0.2: true, 0.4: true, 0.47: false, 0.7: false} {
		s := filled(t, 9, fill)
		s.setZoneLost(true)
		s.settle(t)
		if rebuilt {
			s.requireReplicated(t, 2)
		} else {
			require.Zero(t, s.replicaMoves, fill)
		}
		s.setZoneLost(false)
		s.settle(t)
		s.requireReplicated(t, 3)
		s.requireLevel(t)
		require.Less(t, s.fullest, balanceLine, fill)
	}
}

func TestFirstNodeOfAZoneToReturnStartsNoRebuilding(t *testing.T) {
	s := filled(t, 12, 0.7)
	s.setZoneLost(true)
	s.node(2).Live, s.node(2).Gone = true, false
	s.settle(t)
	require.Zero(t, s.replicaMoves)
}

func TestRepairStopsWellShortOfAFullDiskAndGoesOnWithANewNode(t *testing.T) {
	s := filled(t, 6, 0.78)
	s.node(2).Live, s.node(2).Gone = false, true
	s.settle(t)
	require.InDelta(t, repairLine, s.fullest, 0.025)

	s.join("zone1")
	s.node(7).disk = s.node(2).disk
	s.settle(t)
	s.requireReplicated(t, 0)
}

func TestZoneThatIsDecommissionedIsRebuilt(t *testing.T) {
	s := filled(t, 9, 0.5)
	s.setZoneLost(true)
	for _, n := range s.nodes {
		n.Leaving = n.Gone
	}
	s.settle(t)
	s.requireReplicated(t, 2)
}

func TestNodeWithANewDiskGetsBackAllThatItHad(t *testing.T) {
	s := filled(t, 3, 0.93)
	disk := s.node(2).disk
	s.wipe(2)
	s.node(2).disk = disk
	s.settle(t)
	s.requireReplicated(t, 3)
}

func TestUnequalDisksFillInStep(t *testing.T) {
	for _, nodes := range []int{6, 24} {
		s := filled(t, nodes, 0.05)
		s.node(1).disk /= 8
		s.node(2).disk /= 2
		s.node(4).disk *= 2
		s.node(5).disk *= 1.5
		for range 260 {
			for _, r := range s.ranges {
				r.bytes += 20
			}
			s.step()
		}
		s.settle(t)
		s.requireReplicated(t, 3)
		t.Logf("%d nodes at a fill of 0.7: the fullest reached %.2f, after %d moves", nodes, s.fullest, s.replicaMoves)
		require.Less(t, s.fullest, repairLine)
		require.Less(t, s.replicaMoves, 500, "200 would do")
	}
}

func TestSmallDiskThatIsAloneInItsZoneShedsBeforeItIsFull(t *testing.T) {
	s := filled(t, 5, 0.1)
	s.node(3).disk = float64(len(s.ranges)) * 400 / 0.95
	s.settle(t)
	require.InDelta(t, urgentLine-0.02, s.node(3).fillWith(0), 0.02)
}

func TestNodesGetWorkInProportionToTheirCores(t *testing.T) {
	for _, nodes := range []int{6, 24} {
		s := settled(t, nodes, 3, 60*nodes)
		for i, n := range s.nodes {
			n.Cores = []int{4, 12}[i/3%2]
		}
		for _, r := range s.ranges {
			r.load, r.writes = 200*s.rand.Float64(), 4
		}
		s.heat(s.ranges[0], 4*nodes, 1000)
		s.settle(t)
		s.requireReplicated(t, 3)
		require.Less(t, s.heaviestNode(func(n *simNode) float64 { return n.work() / float64(n.Cores) }), 1.3)
		require.Less(t, s.heaviestNode(func(n *simNode) float64 { return float64(n.Replicas) / float64(n.Cores) }), 1.15)
	}
}
