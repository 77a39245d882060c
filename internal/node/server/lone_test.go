package server_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/socket"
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

// withOnlyItselfListed runs a test for each way to name no other node. The first node has such a list while *alone is true.
func withOnlyItselfListed(t *testing.T, test func(t *testing.T, alone *bool, option func(*server.Config))) {
	t.Parallel()
	for name, list := range map[string]func(own string) []string{
		"no list":          func(string) []string { return nil },
		"its own address":  func(own string) []string { return []string{own} },
		"another spelling": func(own string) []string { return []string{strings.Replace(own, "127.0.0.1", "localhost", 1)} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alone := false
			test(t, &alone, func(cfg *server.Config) {
				if own := cfg.Listener.Addr().String(); alone && own == cfg.Join[0] {
					cfg.Join = list(own)
				}
			})
		})
	}
}

// U5, U7: a cluster grows only under flags that give an empty disk someone to ask.
func TestClusterOfOneAdmitsNobodySoItsNodeFoundsNoSecondCluster(t *testing.T) {
	withOnlyItselfListed(t, func(t *testing.T, alone *bool, option func(*server.Config)) {
		*alone = true
		c := servertest.Start(t, 1, option)
		c.Launch(c.Add())
		eventually(t, func(t *assert.CollectT) {
			require.ErrorContains(t, c.Node(1).Ready(), "restart it with --join "+c.Endpoints()[1])
		})
		require.Zero(t, c.Node(1).Store())

		*alone = false
		c.Restart(0)
		c.AwaitReady(1)
		c.Stop(1)
		c.Wipe(0)
		c.Launch(0)
		require.ErrorContains(t, c.Init(0), "no node answers at "+c.Endpoints()[1])
		require.Zero(t, c.Node(0).Store())
	})
}

// U7: an address that is silent may be the node's own, under a name that does not resolve just now.
func TestClusterOfOneAdmitsNobodyOnASilentAddress(t *testing.T) {
	t.Parallel()
	var unresolved atomic.Bool
	c := servertest.Start(t, 1, func(cfg *server.Config) {
		if own := cfg.Listener.Addr().String(); own == cfg.Join[0] {
			cfg.Join = []string{strings.Replace(own, "127.0.0.1", "localhost", 1)}
		}
		cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if unresolved.Load() && strings.HasPrefix(address, "localhost") {
				return nil, errors.New("no such host")
			}
			return socket.Dial(ctx, address)
		}
	})
	unresolved.Store(true)
	c.Launch(c.Add())
	eventually(t, func(t *assert.CollectT) {
		require.ErrorContains(t, c.Node(1).Ready(), "may be a cluster of one")
	})
	require.Zero(t, c.Node(1).Store())
}

// U7
func TestStoreWithPeersDoesNotRunAsAClusterOfOne(t *testing.T) {
	withOnlyItselfListed(t, func(t *testing.T, alone *bool, option func(*server.Config)) {
		c := connect(t, servertest.Start(t, 3, option))
		c.put("v")
		c.Stop(0)
		*alone = true
		requireRefused := func() {
			_, err := server.Start(c.Config(0))
			require.True(t, api.HasCode(err, api.Code_REFUSED), err)
			require.ErrorContains(t, err, "cluster of 3 nodes, but --join names none of the others")
		}
		requireRefused()
		require.NoError(t, c.Disk(0).Remove(membersFile))
		requireRefused()

		*alone = false
		c.Restart(0)
		c.awaitLife(0, 0)
		c.requireServedBy(0, "v")
	})
}
