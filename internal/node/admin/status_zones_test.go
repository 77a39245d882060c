package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

const sharesAZone = "One zone has most replicas of 1 range: range 7"

// inZones has four nodes, of which the first three have a range. Placement knows the rest of the fourth.
func inZones(fourth balance.Store, zones ...string) findings {
	f, stores := healthy(), []balance.Store{3: fourth}
	f.nodes = append(f.nodes, &api.Node{Id: 4, Live: true})
	for i, zone := range zones {
		f.nodes[i].Zone = zone
		stores[i].ID, stores[i].Zone, stores[i].Live = wire.StoreID(i+1), zone, true
	}
	f.placement = func() *balance.Cluster { return balance.NewCluster(stores, balance.Limits{RangeSize: 1 << 20}) }
	return f
}

func TestRangeInAsManyZonesAsThereAreIsNotMentioned(t *testing.T) {
	for _, zones := range [][]string{nil, {"a", "b", "c", "a"}, {"a", "a", "b", "b"}} {
		status := inZones(balance.Store{}, zones...).judge()
		require.Empty(t, status.Problems)
		require.NotContains(t, strings.Join(status.Notes, "\n"), "zone")
	}
}

func TestRangeThatNeedlesslySharesAZoneIsUnhealthy(t *testing.T) {
	f := inZones(balance.Store{Room: 1 << 30}, "a", "a", "b", "c")
	require.Contains(t, strings.Join(f.judge().Problems, "\n"), sharesAZone)
	d := f.ranges[0].Range
	d.Replicas = append(d.Replicas, &wire.Replica{Store: 4, Role: wire.Replica_LEARNER})
	require.Contains(t, strings.Join(f.judge().Problems, "\n"), sharesAZone, "during the move")
}

func TestRangeThatCannotLeaveASharedZoneHoldsUpNoRestart(t *testing.T) {
	for _, fourth := range []balance.Store{{Bytes: 3 << 30, Room: 1 << 29}, {Draining: true}} {
		status := inZones(fourth, "a", "a", "b", "c").judge()
		require.Empty(t, status.Problems)
		require.Contains(t, strings.Join(status.Notes, "\n"), sharesAZone)
	}
}

func TestSilentNodeBesideALostZoneIsNamedAndTheZonesNodesAreNotOfferedForRemoval(t *testing.T) {
	f := healthy()
	f.nodes = nil
	for i, zone := range strings.Split("abcabcabc", "") {
		f.nodes = append(f.nodes, &api.Node{Id: uint32(i + 1), Zone: zone, Live: zone != "a" && i != 8})
	}
	problems := strings.Join(f.judge().Problems, "\n")
	require.Contains(t, problems, "waybill node decommission 9")
	require.Equal(t, 1, strings.Count(problems, "waybill node decommission"))
	require.Contains(t, problems, "4 of 9 nodes do not answer")
	require.NotContains(t, problems, "overload")
}
