package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestALaterPlanAdmitsTheSameLossUntilTheClusterIsOverIt(t *testing.T) {
	c := start(t, 3)
	c.put(key(1), "kept")
	plan := func() *rescue.Plan {
		return must(rescue.NewPlan([]*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir))}, []uint32{2, 3}))
	}
	for i := range 3 {
		c.Stop(i)
	}
	first := plan()
	require.NotZero(t, first.Whole)
	require.NoError(t, server.Apply(c.ctx, first, c.Disk(0), servertest.Dir))
	require.NoError(t, carryOut(c.ctx, c.Cluster))
	for range 2 {
		c.Crash(0)
		again := plan()
		require.Equal(t, first.Whole, again.Whole)
		require.Zero(t, again.Earlier)
		require.Empty(t, again.Changes)
		require.Len(t, again.Admitted(), len(first.Changes))
		require.NoError(t, server.Apply(c.ctx, again, c.Disk(0), servertest.Dir))
		require.NoError(t, carryOut(c.ctx, c.Cluster))
	}

	c.Wipe(1)
	c.Wipe(2)
	c.Admit(0, 1, 2)
	for i := range 3 {
		c.AwaitReady(i)
	}
	c.awaitHealth()
	c.put(key(1), "later")
	for i := range 3 {
		c.Stop(i)
	}
	second := plan()
	require.Greater(t, second.Whole, first.Whole)
	require.Greater(t, second.Earlier, first.Whole, "what the first loss left in part is still so at the second's time")
	require.NoError(t, server.Apply(c.ctx, second, c.Disk(0), servertest.Dir))
	require.NoError(t, carryOut(c.ctx, c.Cluster))
	require.Equal(t, second.Earlier, plan().Earlier)
}
