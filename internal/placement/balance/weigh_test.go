package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// heaviestNode returns how many times the mean the heaviest node has.
func (s *sim) heaviestNode(weight func(*simNode) float64) float64 {
	s.count()
	most, mean := 0.0, 0.0
	for _, n := range s.nodes {
		most, mean = max(most, weight(n)), mean+weight(n)/float64(len(s.nodes))
	}
	return most / mean
}

func load(n *simNode) float64 { return n.Load }

// heat gives new ranges a load, all on the stores of an old one, as splits of that one would.
func (s *sim) heat(parent *simRange, pieces int, load float64) {
	for range pieces {
		piece := &simRange{descriptor: parent.descriptor.CloneVT(), holder: parent.holder, load: load}
		piece.descriptor.Id = uint64(len(s.ranges))
		s.ranges = append(s.ranges, piece)
	}
}

func TestMovingHotBandIsSpreadAndSettles(t *testing.T) {
	for _, c := range []struct{ nodes, zones int }{{3, 1}, {6, 3}, {12, 1}, {30, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := settled(t, c.nodes, c.zones, 40*c.nodes)
			for band := range 3 {
				for _, r := range s.ranges {
					r.load = 10
				}
				s.heat(s.ranges[band], 4*c.nodes, 1000)
				for range 30 {
					s.step()
				}
				t.Logf("after 30 s the busiest node has %.2f times the mean", s.heaviestNode(load))
				require.Less(t, s.heaviestNode(load), 1.6)
				s.settle(t)
				s.requireLevel(t)
				require.Less(t, s.heaviestNode(load), 1.5)
			}
			s.requireReplicated(t, min(c.zones, Replicas))
		})
	}
}

func TestOneHotRangeIsNotPassedAround(t *testing.T) {
	s := settled(t, 6, 1, 120)
	s.ranges[0].load = 50_000
	require.Zero(t, s.settle(t))
}

func TestLoadThatRisesEverywhereMovesNothing(t *testing.T) {
	s := settled(t, 6, 1, 600)
	for _, r := range s.ranges {
		r.load = 200
	}
	require.Zero(t, s.settle(t))
}

func TestBytesLevelAlongWithCounts(t *testing.T) {
	for _, c := range []struct{ nodes, zones int }{{5, 1}, {9, 3}, {24, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := settled(t, c.nodes, c.zones, 60*c.nodes)
			for _, r := range s.ranges {
				if r.bytes = 50 * s.rand.Float64(); r.descriptor.ReplicaOn(1) != nil {
					r.bytes += 450
				}
			}
			s.settle(t)
			s.requireReplicated(t, c.zones)
			s.requireLevel(t)
			require.Less(t, s.heaviestNode(func(n *simNode) float64 { return n.Bytes }), 1.25)
			require.Less(t, s.replicaMoves, len(s.ranges)*3/2)
		})
	}
}

// As when an index that is only written to lies on a few stores.
func TestWritesAreSpreadOverFollowersToo(t *testing.T) {
	for _, c := range []struct{ nodes, zones int }{{6, 1}, {12, 3}, {36, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := settled(t, c.nodes, c.zones, 60*c.nodes)
			for _, r := range s.ranges {
				r.writes = 4
			}
			for parent := range 3 {
				s.heat(s.ranges[parent], 2*c.nodes/3, 0)
			}
			for _, r := range s.ranges[60*c.nodes:] {
				r.writes = 100
			}
			writes := func(n *simNode) float64 { return n.Writes }
			before := s.heaviestNode(writes)
			s.replicaMoves = 0
			for range 30 {
				s.step()
			}
			t.Logf("the busiest node had %.2f times the mean, and after 30 s %.2f", before, s.heaviestNode(writes))
			require.Less(t, s.heaviestNode(writes), 2.0)
			s.settle(t)
			s.requireLevel(t)
			s.requireReplicated(t, c.zones)
			require.Less(t, s.heaviestNode(writes), 1.5)
		})
	}
}

func TestOneMuchWrittenRangeIsNotPassedAround(t *testing.T) {
	s := settled(t, 6, 1, 120)
	s.ranges[0].writes = 5000
	require.Zero(t, s.settle(t))
}

func TestLeavingStoreIsEmptiedAndItsPlaceTaken(t *testing.T) {
	s := settled(t, 24, 3, 800)
	n := s.node(5)
	n.Draining, n.Leaving = true, true
	require.Less(t, s.settle(t), 2*time.Minute)
	require.Zero(t, n.Replicas)

	n.Live, n.Gone, n.VacantAfter = false, true, 24
	s.join(n.Zone)
	s.settle(t)
	view := s.views[len(s.views)-1]
	require.Same(t, view.find(1).cell, view.find(wire.StoreID(25)).cell)
	s.requireReplicated(t, Replicas)
	s.requireLevel(t)
}

func sampleOf(key func(i int) int) (sample [][]byte) {
	for i := range 256 {
		sample = append(sample, fmt.Appendf(nil, "%06d", key(i)))
	}
	return sample
}

func TestCutsDivideTheLoadEvenly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sample := sampleOf(func(int) int { return int(1000 * math.Pow(random.Float64(), 2)) })
	cuts, tail := Cuts(sample, 3.5)
	require.False(t, tail)
	require.Len(t, cuts, 3)
	pieces := make([]int, 4)
	for _, key := range sample {
		pieces[len(slices.DeleteFunc(slices.Clone(cuts), func(cut []byte) bool { return string(cut) > string(key) }))]++
	}
	for _, n := range pieces {
		require.InDelta(t, 64, n, 12)
	}
}

func TestHotKeyIsSetApartButNeverSplit(t *testing.T) {
	cuts, _ := Cuts(sampleOf(func(int) int { return 7 }), 5)
	require.Empty(t, cuts)
	cuts, _ = Cuts(sampleOf(func(i int) int { return []int{500, 500, 500, 100 + i%7, 900}[i%5] }), 1.5)
	require.Equal(t, [][]byte{[]byte("000500")}, cuts[:1])
}

func TestSequentialKeysCutOffTheTail(t *testing.T) {
	for _, step := range []int{10, -10} {
		sample := sampleOf(func(i int) int { return 5000 + step*i + i%3*20 })
		cuts, tail := Cuts(sample, 5)
		require.True(t, tail)
		require.Equal(t, sample[255:], cuts)
	}
	cuts, tail := Cuts(sampleOf(func(i int) int { return i%2*100_000 + i }), 1.5)
	require.False(t, tail, "two queues can be divided")
	require.Equal(t, [][]byte{[]byte("100001")}, cuts)
}

func TestReplicaMovesArePacedOnlyUnderLoad(t *testing.T) {
	for load, want := range map[float64]int{0: 3 * maxReplicaMoves, 10: 3 * pacedGifts / 4} {
		s := settled(t, 3, 1, 600)
		for _, r := range s.ranges {
			r.load = load
		}
		s.join("zone0")
		for range 10 {
			s.replicaMoves = 0
			s.step()
		}
		require.InDelta(t, want, s.replicaMoves, 3)
	}
}

func work(n *simNode) float64 { return n.work() }

// Two nodes follow ranges that are written too little for any replica to move.
func TestFollowersOfWrittenRangesAreGivenFewerReads(t *testing.T) {
	s := settled(t, 12, 3, 1200)
	for _, r := range s.ranges {
		r.load, r.writes = 200*s.rand.Float64(), 4
		if r.holder != 1 && r.descriptor.ReplicaOn(1) != nil {
			r.writes += 1.6
		}
		if r.holder == 1 {
			r.load *= 1.25
		}
	}
	before := s.heaviestNode(work)
	s.settle(t)
	t.Logf("the busiest node had %.2f times the mean work, and then %.2f", before, s.heaviestNode(work))
	require.Less(t, s.heaviestNode(work), 1+workTolerance)
	s.requireLevel(t)
}

// Each node gets as many requests, but one's are all prepares.
func TestLeasesAreWeighedByTheirWrites(t *testing.T) {
	s := settled(t, 3, 3, 300)
	for _, r := range s.ranges {
		if r.load = 50; r.holder == 1 {
			r.writes = 100
		}
	}
	require.Greater(t, s.heaviestNode(work), 1.4)
	s.settle(t)
	require.Less(t, s.heaviestNode(work), 1+workTolerance)
	s.requireLevel(t)
}

func TestWrittenRangeSplitsBeforeOneThatIsRead(t *testing.T) {
	c := NewCluster([]Store{{ID: 1, Live: true, Load: 100_000, Writes: 10_000, Proposals: 3000}}, simLimits)
	require.Less(t, c.Overload(2000, 0), 1.0)
	require.Greater(t, c.Overload(2000, 4000), 1.0)
	require.Less(t, c.Overload(900, 1800), 1.0, "below split_load")
}

func TestATrickleOfWritesMovesNothing(t *testing.T) {
	s := settled(t, 6, 1, 600)
	for _, r := range s.ranges {
		if r.holder == 1 {
			r.load, r.writes = 1, 1
		}
	}
	require.Zero(t, s.settle(t))
}
