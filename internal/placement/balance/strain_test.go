package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// lopsided returns three stores, of which the first holds every lease.
func lopsided() (*Planner, *Cluster, []Range) {
	ranges := make([]Range, 300)
	for i := range ranges {
		ranges[i] = Range{Held: true, Descriptor: &wire.Descriptor{Id: uint64(i + 1), Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}}
	}
	stores := []Store{{ID: 1, Live: true, Replicas: 300, Leases: 300}, {ID: 2, Live: true, Replicas: 300}, {ID: 3, Live: true, Replicas: 300}}
	return NewPlanner(1, rand.New(rand.NewPCG(1, 2))), NewCluster(stores, Limits{}), ranges
}

func TestNoLeaseIsLevelledWhileRangesElect(t *testing.T) {
	p, c, ranges := lopsided()
	for i := range 30 {
		ranges[i].Held, ranges[i].Unheld = false, true
	}
	require.Empty(t, p.Plan(0, c, ranges, false))
	require.NotEmpty(t, p.Plan(0, c, ranges[30:], false))
}

func TestSlowStoreIsGivenNoMoreLeasesForAWhile(t *testing.T) {
	p, c, ranges := lopsided()
	var now time.Duration
	given := func() map[wire.StoreID]int {
		to := map[wire.StoreID]int{}
		for _, m := range p.Plan(now, c, ranges, false) {
			to[m.LeaseTo]++
			p.Done(now+map[wire.StoreID]time.Duration{3: slowLease}[m.LeaseTo], m, false)
		}
		now += slowLease + failureRest
		return to
	}
	require.Positive(t, given()[3])
	require.Equal(t, map[wire.StoreID]int{2: maxLeaseMoves}, given())
	now += slowRest
	require.Positive(t, given()[3])
}

func TestSlowStoreGivesAllLeasesAtOnceAndKeepsItsReplicas(t *testing.T) {
	s := settled(t, 6, 3, 1200)
	n := s.node(1)
	n.Slow, s.replicaMoves = true, 0
	for range 5 {
		s.step()
	}
	require.Zero(t, n.Leases)
	s.settle(t)
	require.Zero(t, n.Leases)
	n.Slow = false
	s.settle(t)
	s.requireLevel(t)
	require.Zero(t, s.replicaMoves)
}

func TestSlowStoresTakeWhatHasNowhereElseToGo(t *testing.T) {
	s := settled(t, 3, 3, 60)
	s.wipe(3)
	s.node(2).Slow, s.node(3).Slow = true, true
	s.settle(t)
	s.requireReplicated(t, Replicas)
	s.node(1).Draining = true
	s.settle(t)
	require.Zero(t, s.node(1).Leases)
}

// A split in bulk comes to a large cluster's stores by turns.
func TestNothingIsLevelledWhileALargeClustersRangesMultiply(t *testing.T) {
	s := settled(t, 144, 3, 144*10)
	for range 3 {
		s.step()
	}
	s.replicaMoves, s.leaseMoves = 0, 0
	for _, parent := range slices.Clone(s.ranges[:12]) {
		s.heat(parent, 120, 0)
		s.step()
	}
	require.Zero(t, s.replicaMoves+s.leaseMoves)
	s.settle(t)
	s.requireLevel(t)
}
