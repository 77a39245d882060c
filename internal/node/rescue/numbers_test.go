package rescue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func (c *cluster) admitEmpty(indexes ...int) {
	for _, i := range indexes {
		c.Wipe(i)
	}
	c.Admit(indexes...)
	for _, i := range indexes {
		c.AwaitReady(i)
	}
}

// Node 4 joins while the only survivor is down.
func TestNewNodeDoesNotGetTheNumberOfALostOne(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	c.Restart(c.Add())
	for i := range 4 {
		c.Stop(3 - i)
	}
	c.startNode1With(c.plan([]*rescue.Survey{c.survey(0)}, 2, 3))
	c.admitEmpty(1, 2, 3)
	require.Greater(t, wire.NodeOf(c.KV(3).Router().Node().Self), uint32(4))
}

func TestNumbersThatARecoveryPassedOverHoldUpNoUpgrade(t *testing.T) {
	versions := protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Newest}
	c := start(t, 3, func(cfg *server.Config) { cfg.Protocol, cfg.Limits.WayBack = versions, time.Second })
	c.awaitHealth()
	c.rescue(2, 3)
	versions.Newest++
	c.admitEmpty(1, 2, c.Add())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		stored, err := policy.Read(c.ctx, c.KV(0), member.NewTable(1, &wire.Member{Store: 1}))
		require.NoError(t, err)
		require.Equal(t, versions.Newest, stored.ClusterVersion)
	}, servertest.Patience, poll)
}
