package server_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestLoneNodeGoesOnOnceItsListedNodeComesOrIsUnlisted(t *testing.T) {
	listed := true
	c := start(t, 1, func(cfg *server.Config) {
		if !listed {
			cfg.Join = nil
		}
	})
	c.put("v")
	toCome := c.Add()
	restartAndWait := func() {
		c.Crash(0)
		c.Launch(0)
		c.awaitProblem("waits to hear from " + c.Endpoints()[toCome])
		require.ErrorContains(t, c.Node(0).Ready(), "start this one without it in the list")
	}
	restartAndWait()
	listed = false
	c.Restart(0)
	c.requireValue("v")

	listed = true
	restartAndWait()
	c.Restart(toCome)
	c.requireValue("v")
}

func TestLoneNodeDoesNotWaitForItselfOrForAnotherCluster(t *testing.T) {
	var more []string
	c := start(t, 1, func(cfg *server.Config) { cfg.Join = slices.Concat(cfg.Join, more) })
	c.put("v")
	more = append(servertest.Start(t, 1).Endpoints(), strings.Replace(c.Endpoints()[0], "127.0.0.1", "localhost", 1))
	c.Restart(0)
	c.requireValue("v")
}

// The second node has joined, and is gone before it has any replica.
func TestLoneNodeWaitsForAMemberUntilThatIsAbandoned(t *testing.T) {
	c := start(t, 1)
	c.put("v")
	c.Add()
	ghost := &wire.Gossip{Members: []*wire.Member{{Store: 2, Address: c.Endpoints()[1], Version: 1}}}
	c.Stop(0)
	require.NoError(t, member.Save(c.Disk(0), servertest.Dir+"/data/members", ghost))
	c.Launch(0)
	c.awaitProblem("waybill node abandon 2")
	require.NoError(t, c.db.Abandon(c.ctx, 2))
	c.requireValue("v")
	c.SetAlone(0)
	c.Restart(0)
	c.requireValue("v")
}

// U7: the copy knows every other address of its list as that of a node which is gone.
func TestDiskThatKnowsOnlyDepartedNodesAsksAtTheirAddresses(t *testing.T) {
	for name, departed := range map[string]*wire.Gossip{
		"abandoned": {Members: []*wire.Member{{Store: wire.NewStoreID(2, 1)}}},
		"removed": {
			Members: []*wire.Member{{Store: 2, Version: 1}},
			Policy:  &wire.Policy{Revision: 2, Orders: []*wire.Order{{Node: 2, Kind: wire.Order_REMOVED}}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1)
			c.put("v")
			c.Stop(0)
			c.Add()
			departed.Members[0].Address = c.Endpoints()[1]
			require.NoError(t, member.Save(c.Disk(0), membersFile, departed))
			c.Launch(0)
			c.awaitProblem("waits to hear from " + c.Endpoints()[1])
			c.SetAlone(0)
			c.Restart(0)
			c.requireValue("v")
		})
	}
}

// The copy has all its original's flags.
func TestCopyOfALoneNodeWithTheSameAdvertisedAddressExits(t *testing.T) {
	advertise := ""
	c := start(t, 1, func(cfg *server.Config) { cfg.Advertise, cfg.Join = advertise, nil })
	twin := c.savedCopy(0)
	advertise = c.Endpoints()[0]
	c.Launch(twin)
	require.ErrorContains(t, c.AwaitExit(twin), "is a copy of node 1's, which is running at "+advertise)
	c.put("v")
}

// All three are stopped, and the first starts from a copy of its disk from when it was alone.
func TestDiskFromBeforeTheClusterGrewWaitsAndRejoins(t *testing.T) {
	c := start(t, 1)
	c.put("old")
	old := c.CopyDisk(0)
	c.Launch(c.Add())
	c.Restart(0) // with a join list that names the second
	c.AwaitReady(1)
	c.Restart(c.Add())
	c.awaitHealthy()
	c.put("v")
	for i := range 3 {
		c.Stop(i)
	}
	c.SetDisk(0, old)
	c.Launch(0)
	c.awaitProblem("waits to hear from")
	c.Launch(1)
	c.Launch(2)
	c.awaitLife(0, 1)
	c.requireServedBy(0, "v")
}
