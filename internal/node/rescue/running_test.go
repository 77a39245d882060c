package rescue_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func planFromFirst(c *servertest.Cluster) *rescue.Plan {
	return must(rescue.NewPlan([]*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir))}, []uint32{2, 3}))
}

func TestNodesThatAnswerWithTheirStoresAreNotLost(t *testing.T) {
	c := start(t, 3)
	c.Stop(0)
	c.put(key(1), "acknowledged")
	plan := planFromFirst(c.Cluster)
	require.ErrorContains(t, server.Apply(c.ctx, plan, c.Disk(0), servertest.Dir), "is not lost")
	c.Restart(0)
	c.awaitHealth()
	require.Equal(t, "acknowledged", string(must(c.db.Get(c.ctx, key(1)))))
}

func TestACopyOfARunningNodesStoreIsNotRescued(t *testing.T) {
	c := start(t, 3)
	for i := range 3 {
		c.Stop(i)
	}
	copied, plan := c.CopyDisk(0), planFromFirst(c.Cluster)
	c.Launch(0)
	require.Eventually(t, func() bool { return c.KV(0) != nil }, servertest.Patience, poll)
	require.ErrorContains(t, server.Apply(c.ctx, plan, copied, servertest.Dir), "node 1 is running")
}

func TestALostNodeMayWaitWithAnEmptyDisk(t *testing.T) {
	c := start(t, 3)
	for i := range 3 {
		c.Stop(i)
	}
	c.Wipe(1)
	c.Launch(1)
	require.NoError(t, server.Apply(c.ctx, planFromFirst(c.Cluster), c.Disk(0), servertest.Dir))
}

func TestANodeThatCannotBeAskedIsNotLost(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(auth.Issue(dir, dir, auth.Subject{Name: "node", Role: auth.Node, Lifetime: time.Hour, Hosts: []string{"127.0.0.1"}}))
	certs := must(auth.Load(dir, auth.NodeName))
	c := servertest.Start(t, 3, func(cfg *server.Config) { cfg.Certs = certs })
	c.Stop(0)
	plan := planFromFirst(c)
	require.ErrorContains(t, plan.CheckStopped(t.Context()), "--certs-dir")
	plan.RPC.TLS = certs.Client()
	require.ErrorContains(t, plan.CheckStopped(t.Context()), "is not lost")

	// A paused process still takes connections.
	paused := must(net.Listen("tcp", "127.0.0.1:0"))
	defer paused.Close()
	survey := must(server.Survey(c.Disk(0), servertest.Dir))
	survey.Addresses = map[uint32]string{2: paused.Addr().String()}
	plan = must(rescue.NewPlan([]*rescue.Survey{survey}, []uint32{2, 3}))
	require.ErrorContains(t, plan.CheckStopped(t.Context()), "does not say what it is")
}

func TestANodeWhoseAddressIsUnknownIsNotTakenForStopped(t *testing.T) {
	c := start(t, 3)
	c.Stop(0)
	c.Stop(2)
	survey := c.survey(0)
	delete(survey.Addresses, 2)
	plan := must(rescue.NewPlan([]*rescue.Survey{survey}, []uint32{2, 3}))
	require.ErrorContains(t, plan.CheckStopped(c.ctx), "--lost-at 2=")
	plan.LostAt = map[uint32]string{2: c.Endpoints()[1]}
	require.ErrorContains(t, plan.CheckStopped(c.ctx), "is not lost")
	c.Stop(1)
	require.NoError(t, plan.CheckStopped(c.ctx))
}
