package rescue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// amongFive returns the surveys of the first nodes of five. Node 1 has the only range, together with 4 and 5.
func amongFive(survivors int, edit func(first, last *Survey)) (surveys []*Survey, lost []uint32) {
	for node := uint32(1); node <= 5; node++ {
		if int(node) > survivors {
			lost = append(lost, node)
			continue
		}
		surveys = append(surveys, &Survey{Version: surveyVersion, Cluster: 1, Store: node, ClusterVersion: protocol.V7, Members: []wire.StoreID{1, 2, 3, 4, 5}})
	}
	d := &wire.Descriptor{
		Id: tablesRange, Generation: 1, Start: keys.All.Start, End: keys.All.End, NextSerial: 6,
		Replicas: []*wire.Replica{{Store: 1, Serial: 1}, {Store: 4, Serial: 4}, {Store: 5, Serial: 5}},
	}
	surveys[0].Replicas = []*Replica{{Store: 1, Descriptors: []*wire.Descriptor{d}}}
	edit(surveys[0], surveys[survivors-1])
	return surveys, lost
}

// R21
func TestWordIsNeededUnlessTheLostNodesLoseTheirLease(t *testing.T) {
	reborn := wire.NewStoreID(3, 1)
	givenUp := func(s *Survey) {
		s.Members[2], s.Unborn, s.GivenUp = reborn, []wire.StoreID{reborn}, []wire.StoreID{3}
	}
	for name, c := range map[string]struct {
		survivors int
		edit      func(first, last *Survey)
		needed    string
	}{
		"three of five": {3, func(_, _ *Survey) {}, ""},
		"two of five":   {2, func(_, _ *Survey) {}, "3 of the 5 members"},
		"two of four":   {2, func(_, s *Survey) { s.Removed = []wire.StoreID{3} }, "2 of the 4 members"},
		"two of four after a recovery": {2, func(a, b *Survey) {
			givenUp(a)
			givenUp(b)
		}, "2 of the 4 members"},
		"only one has been through that": {2, func(a, _ *Survey) { givenUp(a) }, "3 of the 5 members"},
	} {
		t.Run(name, func(t *testing.T) {
			plan, err := NewPlan(amongFive(c.survivors, c.edit))
			require.NoError(t, err)
			if c.needed != "" {
				require.ErrorContains(t, plan.CheckLostNodesStop(), c.needed)
			}
			plan.TakeLostForOff()
			require.NoError(t, plan.CheckLostNodesStop())
			share := plan.shareOf(1, plan.common())
			require.Equal(t, c.needed != "", share.Cluster != 0, "the new ID")
			require.Equal(t, c.needed == "", share.Wait > 0, "the wait")
		})
	}

	surveys, lost := amongFive(3, func(_, _ *Survey) {})
	for _, s := range surveys {
		s.ClusterVersion = protocol.V6
	}
	plan, err := NewPlan(surveys, lost)
	require.NoError(t, err)
	require.ErrorContains(t, plan.CheckLostNodesStop(), "a release before protocol 7")
}

// M2
func TestTablesThatAreKnownToHaveMovedAreNotRecoveredFrom(t *testing.T) {
	for name, c := range map[string]struct {
		edit    func(first, last *Survey)
		refused bool
	}{
		"a survivor left them before": {func(_, s *Survey) { s.LeftTables = 3 }, false},
		"a survivor came and went":    {func(_, s *Survey) { s.LeftTables = 6 }, true},
		"a voter was decommissioned":  {func(_, s *Survey) { s.Removed = []wire.StoreID{5} }, true},
		"the log ends with the replica's removal": {func(s, _ *Survey) {
			r := s.Replicas[0]
			later := r.Range().CloneVT()
			later.Generation, later.Replicas = 2, later.Replicas[1:]
			r.Descriptors = append(r.Descriptors, later)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := NewPlan(amongFive(3, c.edit)); c.refused {
				require.ErrorContains(t, err, "moved to other nodes")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
