package server_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const membersFile = servertest.Dir + "/data/members"

// wayBack stands for the day after which a cluster finishes its upgrade by itself.
const wayBack = 20 * time.Second

var (
	lastRelease    = protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Oldest}
	nextRelease    = protocol.Versions{Oldest: protocol.Newest, Newest: protocol.Newest + 1}
	distantRelease = protocol.Versions{Oldest: protocol.Newest + 1, Newest: protocol.Newest + 2}
)

// releases starts a cluster whose nodes each speak the versions that the map has for their index when they start.
func releases(t *testing.T, n int, versions map[int]protocol.Versions) cluster {
	t.Parallel()
	return connect(t, servertest.Start(t, n, func(cfg *server.Config) {
		cfg.Limits.WayBack = wayBack
		cfg.Protocol = versions[slices.Index(cfg.Join, cfg.Listener.Addr().String())]
	}))
}

func (c cluster) version() uint32 { return c.Node(0).ClusterVersion() }

func (c cluster) requireEvent(text string) {
	eventually(c.t, func(t *assert.CollectT) {
		events, err := c.db.Events(c.ctx, 0)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(events), text)
	})
}

// U3
func TestNewClusterHasTheNewestVersionFromItsStart(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	require.EqualValues(t, protocol.Newest, c.Node(0).ClusterVersion())
}

// forgetVersion makes a stopped node's table that of a cluster which has never raised its version.
func (c cluster) forgetVersion(i int) {
	saved, err := member.Load(c.Disk(i), membersFile)
	require.NoError(c.t, err)
	saved.Policy = nil
	require.NoError(c.t, member.Save(c.Disk(i), membersFile, saved))
}

// U3: a node that crashed as the version rose has not saved it.
func TestNodeThatMissedTheLastRiseStartsBesideTheOthers(t *testing.T) {
	c := releases(t, 3, nil)
	c.put("kept")
	c.Stop(2)
	c.forgetVersion(2)
	c.Restart(2)
	c.requireServedBy(2, "kept")
}

// U1
func TestOlderClientsAreServedThanNodes(t *testing.T) {
	c := releases(t, 1, nil)
	old := rpc.Options{Protocol: protocol.Versions{Oldest: protocol.V3, Newest: protocol.V3}}
	conn, err := rpc.Dial(c.Endpoints()[0], old)
	require.NoError(t, err)
	defer conn.Close()
	_, err = wire.NewRoutingClient(conn).Nodes(c.ctx, &wire.NodesRequest{})
	require.NoError(t, err)
	_, err = wire.NewMembersClient(conn).Exchange(c.ctx, &wire.Gossip{})
	require.ErrorContains(t, err, "the caller speaks protocol version 3")
	stream, err := rpc.OpenStream(c.ctx, c.Endpoints()[0], rpc.PeerMessages, old)
	require.NoError(t, err)
	defer stream.Close()
	require.ErrorContains(t, stream.Recv(&wire.PeerBatch{}), "the caller speaks protocol version 3")
}

// U3
func TestClusterVersionRisesOnlyWhenEveryMemberHasIt(t *testing.T) {
	versions := map[int]protocol.Versions{}
	c := releases(t, 3, versions)
	for i := range 2 {
		versions[i] = nextRelease
		c.Restart(i)
		c.put("mixed")
	}
	c.requireServedBy(2, "mixed")
	c.Stop(2)
	servertest.Never(t, func() bool { return c.version() != protocol.Newest }, 2*wayBack, time.Second, "a member that is off counts too")
	_, err := c.db.FinishUpgrade(c.ctx)
	require.ErrorContains(t, err, "node 3 has not run a release with protocol version")

	versions[2] = nextRelease
	c.Restart(2)
	servertest.Never(t, func() bool { return c.version() != protocol.Newest }, wayBack-2*time.Second, time.Second, "the way back is open")
	eventually(t, func(t *assert.CollectT) { require.Equal(t, nextRelease.Newest, c.version()) })
	c.requireEvent("the upgrade has finished by itself")

	late := c.Add()
	c.Launch(late)
	require.ErrorContains(t, c.AwaitExit(late), "run a newer release")
	c.Stop(2)
	delete(versions, 2)
	node, err := server.Start(c.Config(2))
	if err == nil { // It had not yet heard.
		<-node.Done()
		err = node.Close()
	}
	require.ErrorContains(t, err, "run a newer release")
	c.requireValue("mixed")
}

// U3
func TestLastReleaseCanBePutBackUntilTheUpgradeIsFinished(t *testing.T) {
	versions := map[int]protocol.Versions{0: lastRelease, 1: lastRelease, 2: lastRelease}
	c := releases(t, 3, versions)
	requireNote := func(want string) {
		eventually(t, func(t *assert.CollectT) {
			status, err := c.db.Status(c.ctx)
			require.NoError(t, err)
			require.Empty(t, status.Problems)
			require.Regexp(t, want, strings.Join(status.Notes, " "))
		})
	}
	run := func(release protocol.Versions, nodes ...int) {
		for _, i := range nodes {
			versions[i] = release
			c.Restart(i)
			c.put("kept")
		}
	}
	run(protocol.Versions{}, 0, 1, 2)
	requireNote("can still be put back")
	time.Sleep(wayBack / 2)
	run(lastRelease, 1)
	time.Sleep(3 * time.Second) // Each node looks once a second.
	requireNote("has yet to reach 1 node, such as node")
	conn, err := rpc.Dial(c.Endpoints()[0], rpc.Options{})
	require.NoError(t, err)
	defer conn.Close()
	_, err = api.NewAdminClient(conn).FinishUpgrade(c.ctx, &api.FinishUpgradeRequest{})
	require.ErrorContains(t, err, "has gone back from it")

	run(protocol.Versions{}, 1)
	servertest.Never(t, func() bool { return c.version() != protocol.Oldest }, wayBack*3/4, time.Second, "the day begins again")
	for range 2 {
		version, err := c.db.FinishUpgrade(c.ctx)
		require.NoError(t, err)
		require.Equal(t, protocol.Newest, version)
	}
	requireNote("^The cluster keeps no backup up to date.$")
	c.requireEvent("FinishUpgrade")
	c.Stop(0)
	versions[0] = lastRelease
	_, err = server.Start(c.Config(0))
	require.ErrorContains(t, err, "run a newer release")
}

// U3: gossip still has the record of a node's last run.
func TestNodeThatHasJustGoneBackHoldsTheClusterVersionDown(t *testing.T) {
	c := releases(t, 1, map[int]protocol.Versions{0: lastRelease})
	id, err := clusterid.Parse(c.db.Cluster())
	require.NoError(t, err)
	stale := member.NewTable(id, &wire.Member{Store: 1, Address: c.Endpoints()[0], Protocol: protocol.Newest})
	dial := enrol.Dial(func(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, rpc.Options{}) })
	require.NoError(t, dial.CheckRunning(c.ctx, stale, protocol.Oldest))
	require.ErrorIs(t, dial.CheckRunning(c.ctx, stale, protocol.Newest), waybill.ErrRefused)
}

// U1
func TestProgramsWithNoVersionInCommonRefuseEachOther(t *testing.T) {
	versions := map[int]protocol.Versions{}
	c := releases(t, 3, versions)
	c.put("kept")
	requireBoth := func(t require.TestingT, err error) {
		require.ErrorContains(t, err, distantRelease.String())
		require.ErrorContains(t, err, protocol.Versions{}.OrOwn().String())
	}
	joiner := c.Add()
	versions[joiner] = distantRelease
	c.Launch(joiner)
	eventually(t, func(t *assert.CollectT) { requireBoth(t, c.Node(joiner).Ready()) })
	requireBoth(t, c.Init(joiner))

	c.Stop(2)
	versions[2] = distantRelease
	c.Launch(2)
	_, err := waybill.Open(c.ctx, c.Endpoints()[2:3])
	require.ErrorIs(t, err, waybill.ErrRefused)
	requireBoth(t, err)
	servertest.Never(t, func() bool { return c.Node(2).Ready() == nil }, 2*time.Second, 100*time.Millisecond)
	c.requireValue("kept")
}

// U3
func TestAbandonedNodeDoesNotHoldTheClusterVersionDown(t *testing.T) {
	versions := map[int]protocol.Versions{}
	c := releases(t, 3, versions)
	c.put("kept")
	for i := range 3 {
		c.Crash(i)
	}
	versions[1], versions[2] = nextRelease, nextRelease
	c.Launch(1)
	c.Launch(2)
	c.requireWaitFor(1)
	require.NoError(t, c.db.Abandon(c.ctx, 1))
	eventually(t, func(t *assert.CollectT) {
		p, err := policy.Read(c.ctx, c.KV(1), &member.Table{})
		require.NoError(t, err)
		require.Equal(t, nextRelease.Newest, member.ClusterVersion(p))
	})
	c.Launch(0)
	require.ErrorContains(t, c.AwaitExit(0), "run a newer release")
}

// U3: gossip has only the end of node 3's last life, while an older program has been granted the next.
func TestLifeThatWasGrantedAndHasNotSpokenHoldsTheClusterVersionDown(t *testing.T) {
	c := start(t, 3)
	c.Wipe(2)
	c.Restart(2)
	c.awaitLife(2, 1)
	raised := func(life uint32) bool {
		members := member.NewTable(1, &wire.Member{Store: 1, Protocol: nextRelease.Newest})
		members.Merge(&wire.Gossip{Members: []*wire.Member{{Store: 2, Protocol: nextRelease.Newest}, {Store: wire.NewStoreID(3, life)}}})
		raised, err := enrol.RaiseVersion(c.ctx, c.KV(0), members, nextRelease.Newest)
		require.Equal(t, !raised, errors.Is(err, waybill.ErrRefused), err)
		return members.ClusterVersion() == nextRelease.Newest
	}
	require.False(t, raised(1))
	require.True(t, raised(2))
	for i := range 3 {
		_ = c.Node(i).Close() // It may have learnt of a version that it does not speak.
		_ = c.AwaitExit(i)
	}
}
