package server_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// U5: the rest of its cluster may be off, on other machines, and it has nobody to ask.
func TestNodeWithNoJoinListFoundsNoClusterUnasked(t *testing.T) {
	t.Parallel()
	c := servertest.New(t, 1, func(cfg *server.Config) {
		cfg.Join, cfg.Advertise = nil, "n1:1"
		cfg.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("there is no network") }
	})
	c.Launch(0)
	require.ErrorContains(t, c.Init(0), "--assume-new")
	require.Zero(t, c.Node(0).Store())
}
