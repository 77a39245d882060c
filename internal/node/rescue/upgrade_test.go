package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// U3
func TestOlderProgramDoesNotStartOnARecoveredStore(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, func(cfg *server.Config) {
		cfg.Protocol = protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Oldest}
	})
	for i := range 3 {
		c.Stop(i)
	}
	plan := must(rescue.NewPlan([]*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir))}, []uint32{2, 3}))
	require.True(t, plan.Upgrades())
	require.NoError(t, server.Apply(t.Context(), plan, c.Disk(0), servertest.Dir))
	_, err := server.Start(c.Config(0))
	require.ErrorContains(t, err, "run a newer release")

	require.NoError(t, carryOut(t.Context(), c))
	store := must(server.OpenStopped(c.Disk(0), servertest.Dir))
	defer store.Close()
	saved := must(member.Load(c.Disk(0), store.Members)).Policy
	require.NotZero(t, saved.Revision, "a node passes over a policy that has none")
	members := member.NewTable(1, &wire.Member{Store: 1})
	members.SetPolicy(saved)
	for revision := range uint64(2) {
		missed := &wire.Policy{Version: 1, Revision: revision + 1, Settings: map[string]string{"history": "1h"}}
		members.SetPolicy(missed)
		require.Equal(t, missed.Settings, members.Policy().Settings)
		require.EqualValues(t, protocol.Newest, members.ClusterVersion())
	}
}
