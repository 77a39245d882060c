package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// R6: whichever one voter in doubt has forgotten, every majority has another member among the decisive votes.
func TestDecisiveVotesMeetEveryMajorityInAVoterThatRemembers(t *testing.T) {
	for n := 2; n <= 5; n++ {
		d := &wire.Descriptor{}
		for store := range wire.StoreID(n) {
			d.Replicas = append(d.Replicas, &wire.Replica{Store: store})
		}
		in := func(set int) func(wire.StoreID) bool { return func(s wire.StoreID) bool { return set&(1<<s) != 0 } }
		for heard := range 1 << n {
			for doubtful := range 1 << n {
				safe := Majority(d, in(heard))
				for old := range n {
					// The voters that did not answer are a majority with the one that forgot.
					safe = safe && (heard&doubtful&(1<<old) == 0 || !Majority(d, in(^heard|1<<old)))
				}
				require.Equal(t, safe, Decisive(d, nil, func(s wire.StoreID) Weight {
					return WeightOf(&fakePeer{}, in(heard)(s), in(doubtful)(s))
				}), "of %d, %b were heard and %b are in doubt", n, heard, doubtful)
			}
		}
	}
}

// L9, R6: store 2 may have forgotten the ceiling that it granted, so it takes store 3 to bound the last holder's reads.
func TestReportInDoubtBoundsNoReadsByItself(t *testing.T) {
	d := &wire.Descriptor{Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}
	prior, tenure := ID{Holder: 3, Term: 1}, NewTenure(ID{Holder: 1, Term: 2}, func(wire.StoreID) Peer { return &fakePeer{} })
	tenure.Ask(prior)
	tenure.Reported(1, Report{Lease: prior, Ceiling: 10})
	tenure.Reported(2, Report{Lease: prior, Ceiling: 20, Doubtful: true})
	_, _, ok := tenure.Floor(d)
	require.False(t, ok)
	tenure.Reported(3, Report{Lease: prior, Ceiling: 30})
	floor, _, _ := tenure.Floor(d)
	require.EqualValues(t, 30, floor)
}

// R6: the same holds if all those of one zone have forgotten, also once the loss of one of them is known.
func TestDecisiveVotesOfFiveAllowForAWholeZone(t *testing.T) {
	d := &wire.Descriptor{Replicas: []*wire.Replica{{Store: 0}, {Store: 1}, {Store: 2}, {Store: 3}, {Store: 4}}}
	zones := func(s wire.StoreID) (string, bool) { return "aabbc"[s : s+1], true }
	in := func(set int) func(wire.StoreID) bool { return func(s wire.StoreID) bool { return set&(1<<s) != 0 } }
	for _, lost := range []int{0, 0b00001, 0b00011, 0b10000} {
		for heard := range 1 << 5 {
			for doubtful := range 1 << 5 {
				heard := heard &^ lost
				safe := Majority(d, in(heard))
				for _, zone := range []int{0b00011, 0b01100, 0b10000} {
					safe = safe && (lost&^zone != 0 || !Majority(d, in(^heard|zone&doubtful)))
				}
				require.Equal(t, safe, Decisive(d, zones, func(s wire.StoreID) Weight {
					if in(lost)(s) {
						return Lost
					}
					return WeightOf(&fakePeer{}, in(heard)(s), in(doubtful)(s))
				}), "%05b were heard, %05b are in doubt and %05b are lost", heard, doubtful, lost)
			}
		}
	}
}

func TestStoreOfAnUnknownZoneMayShareAny(t *testing.T) {
	var zones Zones = func(s wire.StoreID) (string, bool) { return "", s != 1 }
	require.True(t, zones.Together(1, 2))
	require.False(t, zones.Together(2, 3), "these are known to have no zone")
}
