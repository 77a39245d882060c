package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// savedCopy gives a new node a copy of another's disk, once that has the other's own address.
func (c cluster) savedCopy(from int) (to int) {
	c.Restart(from)
	c.awaitHealthy()
	to = c.Add()
	c.SetDisk(to, c.CopyDisk(from))
	return to
}

func TestCopyOfARunningStoreDoesNotStart(t *testing.T) {
	for name, nodes := range map[string]int{"of one node": 1, "of three": 3} {
		t.Run(name, func(t *testing.T) {
			c := start(t, nodes)
			c.put("v")
			spare := c.savedCopy(0)
			_, err := server.Start(c.Config(spare))
			require.ErrorContains(t, err, "is a copy of node 1's, which is running at "+c.Endpoints()[0])
			c.requireValue("v")
		})
	}
}

// A copy of node 1's store that its peers refuse can still reach the cluster's tables, as any client can.
func TestStoreThatNoPeerAcceptsTakesNoAddress(t *testing.T) {
	c := start(t, 3)
	require.Error(t, enrol.Register(c.ctx, c.KV(0), 1, c.Endpoints()[1], func() bool { return false }))
	c.Wipe(1)
	c.Launch(1)
	c.awaitLife(1, 1)
}

// Node 2 runs for a while at the address of node 3, which is down. Both return to their own, and node 3 later loses its disk.
func TestEmptyDiskIsRecognisedAtAnAddressThatWasBorrowed(t *testing.T) {
	c := start(t, 3)
	two, three := c.Disk(1), c.Disk(2)
	c.Stop(2)
	c.Stop(1)
	c.SetDisk(2, two)
	c.Restart(2)
	c.SetDisk(2, three)
	c.Launch(1)
	c.Restart(2)
	c.AwaitReady(1)
	c.awaitHealthy()

	c.Wipe(2)
	c.Restart(2)
	require.Equal(t, wire.NewStoreID(3, 1), c.Node(2).Store())
}

// A node has moved with a copy of its directory, and the machine that it left boots again.
func TestStoreThatWasLeftBehindByAMoveExits(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	moved := c.Add()
	c.Stop(2)
	c.SetDisk(moved, c.CopyDisk(2))
	c.Restart(moved)
	c.awaitHealthy()
	c.Launch(2)
	require.ErrorContains(t, c.AwaitExit(2), "node 3 is still running at "+c.Endpoints()[moved])
	c.awaitHealthy()
	c.requireServedBy(2, "v")

	// It does not take the node's place while that restarts, either.
	c.Stop(moved)
	_, err := server.Start(c.Config(2))
	require.ErrorContains(t, err, "is an outdated copy of node 3's")
}

// F4. Every node moves, and the machines that they left boot again, first one and then two at once.
func TestStoresThatWereLeftBehindDoNotMakeTheSoundOnesCountAsPutBack(t *testing.T) {
	c := start(t, 3)
	for i := range 3 {
		c.Stop(i)
		c.SetDisk(c.Add(), c.CopyDisk(i))
	}
	for i := range 3 {
		c.Launch(3 + i)
	}
	c = connect(t, c.Cluster)
	c.awaitHealthy()
	position, err := c.db.Put(c.ctx, []byte(key), []byte("v"))
	require.NoError(t, err)

	for _, twins := range [][]int{{0}, {1, 2}} {
		for _, i := range twins {
			c.Launch(i)
		}
		for _, i := range twins {
			require.ErrorContains(t, c.AwaitExit(i), "is an outdated copy")
		}
		c.awaitHealthy()
	}
	for _, err := range c.db.Changes(c.ctx, waybill.Span{}, position, 0) {
		require.NoError(t, err)
	}
	c.Stop(3)
	table, err := member.Load(c.Disk(3), servertest.Dir+"/data/members")
	require.NoError(t, err)
	for i, m := range table.Members {
		require.Equal(t, wire.NewStoreID(uint32(i+1), 0), m.Store)
		require.Zero(t, m.WentBack)
	}
}

// The copy is so fresh that a peer may know nothing which it lacks.
func TestCopyWithTheSameAdvertisedAddressStops(t *testing.T) {
	advertise := ""
	c := start(t, 3, func(cfg *server.Config) { cfg.Advertise = advertise })
	twin := c.savedCopy(2)
	c.put("v")
	c.requireServedBy(2, "v")
	advertise = c.Endpoints()[2]
	for range 2 {
		_, err := server.Start(c.Config(twin))
		require.ErrorContains(t, err, "is a copy of node 3's, which is running at "+advertise)
		c.SetDisk(twin, c.CopyDisk(2))
	}
	c.awaitLife(2, 0)
	c.requireServedBy(2, "v")
}
