package server_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/test/known"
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

// U5: the directories lie side by side, as the manual has them.
func TestNodeWithNoJoinListFoundsNoClusterBesideTheStoresOfItsOwn(t *testing.T) {
	t.Parallel()
	disk, alone := vfs.NewMem(), false
	c := servertest.Start(t, 3, func(cfg *server.Config) {
		if cfg.FS, cfg.Dir = disk, "/nodes/"+cfg.Listener.Addr().String(); alone {
			cfg.Join = nil
		}
	})
	for i := range 3 {
		c.Stop(i)
	}
	alone = true
	require.NoError(t, disk.RemoveAll("/nodes/"+c.Endpoints()[0]))
	c.Launch(0)
	require.ErrorContains(t, c.Init(0), "knows "+c.Endpoints()[0]+" as node 1 of cluster")

	stranger := c.Add()
	c.Launch(stranger)
	require.NoError(t, c.Init(stranger), "no store knows its address")
}

func TestLoopbackNodeWithNoJoinListFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	if known.Issue(t, "On loopback, init can found a second cluster") {
		return
	}
	alone := false
	c := servertest.Start(t, 3, func(cfg *server.Config) {
		if alone {
			cfg.Join = nil
		}
	})
	for i := range 3 {
		c.Stop(i)
	}
	alone = true
	c.Wipe(0)
	c.Launch(0)
	require.Error(t, c.Init(0), "the rest of its cluster is only off")
}
