package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestNodeThatNoListLeadsToFoundsNoCluster(t *testing.T) {
	t.Parallel()
	c := servertest.New(t, 4, func(cfg *server.Config) { cfg.Join = cfg.Join[:3] })
	for i := range 4 {
		c.Launch(i)
	}
	require.ErrorContains(t, c.Init(3), "no other node's --join list leads to")
	require.NoError(t, c.Init(0))
	c.AwaitReady(3)
}
