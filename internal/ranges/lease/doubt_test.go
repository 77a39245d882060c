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
				require.Equal(t, safe, Decisive(d, func(s wire.StoreID) Weight {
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
