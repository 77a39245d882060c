package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// R12. A learner is dropped only once every live voter has applied its coming, which a damaged one may never do.
func TestLearnerDoesNotKeepADamagedVoter(t *testing.T) {
	const damaged = 1
	all := rosterOf([]*api.Node{{Id: 1, Live: true, DiskFault: "rot"}, {Id: 2, Live: true}, {Id: 3, Live: true}, {Id: 4, Live: true}})
	keeps := func(third, fourth wire.Replica_Role, current ...wire.StoreID) string {
		replicas := []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3, Role: third}, {Store: 4, Role: fourth}}
		return all.keeps(&wire.Route{Range: &wire.Descriptor{Replicas: replicas}, Holder: 2, Current: current}, damaged)
	}
	require.Empty(t, keeps(wire.Replica_VOTER, wire.Replica_LEARNER, 2, 3))
	require.Contains(t, keeps(wire.Replica_VOTER, wire.Replica_LEARNER, 2, 4), "absent or behind", "a learner stands in for no voter")
	require.Contains(t, keeps(wire.Replica_LEARNER, wire.Replica_LEARNER, 2, 3, 4), "too few")
	require.Contains(t, keeps(wire.Replica_OUTGOING, wire.Replica_INCOMING, 2, 3, 4), "changing its replicas")
}

// R11
func TestRangeOfTwoVotersNeedsBoth(t *testing.T) {
	all := rosterOf([]*api.Node{{Id: 1, Live: true}, {Id: 2, Live: true}, {Id: 3, Live: true}})
	replicas := []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3, Role: wire.Replica_LEARNER}}
	route := &wire.Route{Range: &wire.Descriptor{Replicas: replicas}, Holder: 1, Current: []wire.StoreID{1, 2, 3}}
	require.True(t, all.needs(route, 2))
	replicas[2].Role = wire.Replica_VOTER
	require.False(t, all.needs(route, 2))
}
