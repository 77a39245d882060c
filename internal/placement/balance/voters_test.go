package balance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

func limit(t *testing.T, edit func(*Limits)) {
	before := simLimits
	t.Cleanup(func() { simLimits = before })
	edit(&simLimits)
}

// giveFive is for the ranges whose IDs are even.
func (s *sim) giveFive(t *testing.T) {
	for _, r := range s.ranges {
		in := keys.UserSpan(fmt.Append(nil, r.descriptor.Id%2), fmt.Append(nil, r.descriptor.Id%2+1))
		r.descriptor.Start, r.descriptor.End = in.Start, in.End
	}
	p := &wire.Policy{}
	p.SetFiveVoters(keys.UserSpan(nil, []byte("1")), true)
	limit(t, func(l *Limits) { l.Voters = VotersOf(p, make([]string, len(s.nodes)), true) })
}

func (s *sim) requireFive(t *testing.T, mostInAZone int) {
	t.Helper()
	for _, r := range s.ranges {
		want, most := MostReplicas, mostInAZone
		if r.descriptor.Id%2 == 1 {
			want, most = Replicas, 1
		}
		require.Len(t, r.descriptor.Replicas, want)
		zones := map[string]int{}
		for _, replica := range r.descriptor.Replicas {
			require.True(t, s.up(replica.Store))
			zones[s.node(replica.Store).Zone]++
			require.LessOrEqual(t, zones[s.node(replica.Store).Zone], most, "range %v", r.descriptor)
		}
	}
}

func TestFiveVotersAreSpreadRepairedAndTakenAway(t *testing.T) {
	for _, c := range []struct{ nodes, zones, mostInAZone int }{{9, 3, 2}, {36, 3, 2}, {15, 5, 1}, {40, 5, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newSim(1, c.nodes, c.zones, 20*c.nodes)
			s.settle(t)
			s.giveFive(t)
			s.settle(t)
			s.requireFive(t, c.mostInAZone)
			for _, n := range s.nodes[:2] {
				n.Live, n.Gone = false, true
			}
			s.settle(t)
			s.requireFive(t, c.mostInAZone)
			simLimits.Voters = Voters{}
			s.settle(t)
			s.requireReplicated(t, Replicas)
		})
	}
}

func TestFiveVotersSpreadAgainWhenAZoneReturns(t *testing.T) {
	s := newSim(1, 9, 3, 100)
	s.giveFive(t)
	s.settle(t)
	for _, back := range []bool{false, true} {
		for i := 0; i < len(s.nodes); i += 3 {
			s.nodes[i].Live, s.nodes[i].Gone = back, !back
		}
		s.settle(t)
	}
	s.requireFive(t, 2)
}

func TestBusyRangeOfFiveLeavesNoZoneWithMostVoters(t *testing.T) {
	for seed := range uint64(5) {
		s := newSim(seed, 12, 3, 60)
		s.giveFive(t)
		s.settle(t)
		for _, r := range s.ranges {
			if r.descriptor.ReplicaOn(1) != nil {
				r.load = 5000 * s.rand.Float64()
			}
		}
		for range 100 {
			s.step()
			s.requireFive(t, 2)
		}
	}
}

func TestLeasesStayInTheirZoneWhileItIsSound(t *testing.T) {
	s := newSim(1, 24, 3, 480)
	s.settle(t)
	limit(t, func(l *Limits) { l.LeaseZones = []string{"zone1"} })
	for _, r := range s.ranges {
		r.load = 100 * s.rand.ExpFloat64()
	}
	for _, slow := range []bool{false, true, false} {
		for i := 1; i < len(s.nodes); i += 3 {
			s.nodes[i].Slow = slow
		}
		s.settle(t)
		for _, n := range s.nodes {
			if n.Zone == "zone1" && !slow {
				require.InDelta(t, 60, n.Leases, 15)
			} else if n.Zone == "zone1" || !slow {
				require.Zero(t, n.Leases)
			}
		}
	}
}
