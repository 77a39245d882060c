package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/test/known"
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
	plan := must(rescue.NewPlan([]*rescue.Survey{must(rescue.Take(c.Disk(0), servertest.Dir))}, []uint32{2, 3}))
	require.True(t, plan.Upgrades())
	require.NoError(t, plan.Apply(t.Context(), c.Disk(0), servertest.Dir))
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

// X7: the survivor was stopped for its upgrade from protocol 4, and the commits that it missed have no receipts.
func TestRecoveryRisksNoRepeatOfACommitFromBeforeReceipts(t *testing.T) {
	requireNoRepeatWithoutReceipts(t, protocol.V4)
}

func TestRecoveryRisksNoRepeatAfterTheLastReleaseRaisedTheVersion(t *testing.T) {
	if !known.Issue(t, "A repeat can apply twice after `recover` within a day of an upgrade to protocol 5", "the partial recovery was allowed") {
		requireNoRepeatWithoutReceipts(t, protocol.V5)
	}
}

// requireNoRepeatWithoutReceipts takes the cluster version that the survivor has heard of.
func requireNoRepeatWithoutReceipts(t *testing.T, heard uint32) {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	paid := must(c.db.Exec(c.ctx, payment(1))).Timestamp
	require.NoError(t, c.planFor(2, 3).ChoosePartial(false))
	c.alter(keys.Users, func(store *server.Stopped, m command.Machine) {
		m.Progress.Floor = uint64(paid) + 1 // as if it had the write
		require.NoError(t, replica.CommitLocals(store.Engine, replica.Locals(m)))
		table := must(store.LoadMembers())
		table.Policy.ClusterVersion = heard
		require.NoError(t, member.Save(store.Disk, store.Members, table))
	})
	for range 2 {
		plan := c.planFor(2, 3)
		require.ErrorContains(t, plan.ChoosePartial(false), "could apply twice", "the partial recovery was allowed")
		require.Less(t, plan.Whole, uint64(paid))
		c.Launch(0) // That raises the store's version, and brings it no outcome.
	}
}
