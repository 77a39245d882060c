package server_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

const data = servertest.Dir + "/data"

func TestRestartKeepsTheStore(t *testing.T) {
	c := start(t, 3)
	c.put("before")
	c.Crash(1)
	c.put("while away")
	c.Restart(1)
	c.awaitLife(1, 0)
	c.requireServedBy(1, "while away")
}

// R4, R6: an intact majority recovers after a whole-cluster crash, from what its disks remember, once it is told
// not to wait for the third node.
func TestMajorityRecoversAfterAllCrashWithAnOutdatedJoinList(t *testing.T) {
	t.Parallel()
	forget := false
	c := connect(t, servertest.Start(t, 3, func(cfg *server.Config) {
		if forget {
			cfg.Join = cfg.Join[:1] // the node that stays off
		}
	}))
	c.put("v")
	for i := range 3 {
		c.Crash(i)
	}
	forget = true
	c.Launch(1)
	c.Launch(2)
	c.requireWaitFor(1)
	require.NoError(t, c.db.Abandon(c.ctx, 1))
	c.requireValue("v")
	c.put("again")
	require.EqualValues(t, 2, c.Node(1).Store())
}

// R4: a node with an empty disk keeps its number and takes a new life. That goes for the founder too.
func TestEmptyDiskRejoins(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	c.Wipe(0)
	c.Launch(0)
	require.Regexp(t, "(already belongs to|still called by running nodes of) cluster", c.Init(0))
	c.awaitLife(0, 1)
	c.requireServedBy(0, "v")
}

// R4: a disk that lacks what its peers saw it sync is set aside, without the process exiting.
func TestOldDiskIsSetAside(t *testing.T) {
	c := start(t, 3)
	c.put("old")
	old := c.CopyDisk(2)
	c.Restart(2)
	c.put("new")
	c.SetDisk(2, old)
	c.Launch(2)
	c.awaitLife(2, 1)
	require.True(t, c.hasSetAside(2))
	c.requireServedBy(2, "new")
}

// R4: a superseded life never runs again, although its disk is as it left it.
func TestSupersededDiskDoesNotComeBack(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	c.Stop(2)
	first := c.CopyDisk(2)
	c.Wipe(2)
	c.Launch(2)
	c.awaitLife(2, 1)

	elsewhere := c.Add()
	c.SetDisk(elsewhere, first.CrashClone(vfs.CrashCloneCfg{}))
	c.Launch(elsewhere)
	require.ErrorContains(t, c.AwaitExit(elsewhere), "has since started again")

	c.SetDisk(2, first)
	c.Launch(2)
	c.awaitLife(2, 2)
	c.requireServedBy(2, "v")
}

// R4: half a store is no store.
func TestDamagedStoreRejoins(t *testing.T) {
	t.Parallel()
	emptied := func(half string) func(vfs.FS) error {
		return func(disk vfs.FS) error {
			require.NoError(t, disk.RemoveAll(data+half))
			return disk.MkdirAll(data+half, 0o750)
		}
	}
	for name, damage := range map[string]func(vfs.FS) error{
		"no log":       func(disk vfs.FS) error { return disk.RemoveAll(data + "/log") },
		"empty log":    emptied("/log"),
		"empty engine": emptied("/engine"),
		"no identity":  func(disk vfs.FS) error { return disk.Remove(data + "/identity") },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3)
			c.put("v")
			c.Stop(2)
			require.NoError(t, damage(c.Disk(2)))
			c.Launch(2)
			c.awaitLife(2, 1)
			require.True(t, c.hasSetAside(2))
			c.requireServedBy(2, "v")
		})
	}
}

// An engine from before a split has no right half yet, so nothing shows until it applies that again.
func TestOldEngineThatIsNoticedAtASplitRejoins(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	c.Stop(2)
	old := c.CopyDisk(2)
	c.Restart(2)
	require.NoError(t, c.db.Split(c.ctx, []byte("y")))
	require.NoError(t, c.db.TransferLease(c.ctx, []byte("y"), 3))
	_, err := c.db.Put(c.ctx, []byte("y"), nil) // The log stores what is committed only with a later entry.
	require.NoError(t, err)
	c.Stop(2)

	// The right half's log begins at its end, as after a copy.
	log, err := raftlog.Open(raftlog.Options{FS: c.Disk(2), Dir: data + "/log"})
	require.NoError(t, err)
	right := log.Group(slices.MaxFunc(log.Groups(), func(a, b raftlog.GroupID) int { return cmp.Compare(a.Range, b.Range) }))
	log.Append([]raftlog.Write{{Group: right, Reset: &raftlog.Position{Index: right.State().Commit, Term: right.State().Term}}}, nil)
	require.Greater(t, right.Base().Index, uint64(1))
	require.NoError(t, log.Close())

	require.NoError(t, c.Disk(2).RemoveAll(data+"/engine"))
	_, err = vfs.Clone(old, c.Disk(2), data+"/engine", data+"/engine", vfs.CloneSync)
	require.NoError(t, err)
	c.Launch(2)
	c.awaitLife(2, 1)
	c.requireServedBy(2, "v")
}

func TestDataStaysUntilTheClusterGrantsANewLife(t *testing.T) {
	c := start(t, 3)
	c.put("v")
	c.Stop(1)
	c.Stop(2)
	require.NoError(t, c.Disk(2).RemoveAll(data+"/log"))
	c.Launch(2)
	servertest.Never(t, func() bool { return c.Node(2).Store() != 0 }, time.Second, 50*time.Millisecond)
	require.False(t, c.hasSetAside(2))
	require.ErrorContains(t, c.Node(2).Ready(), "waiting to rejoin")
	c.Launch(1)
	eventually(t, func(t *assert.CollectT) { require.EqualValues(t, 1, wire.LifeOf(c.Node(2).Store())) })
	c.requireValue("v")
}

func TestLoneDamagedNodeStopsAndKeepsItsData(t *testing.T) {
	c := start(t, 1)
	c.Stop(0)
	require.NoError(t, c.Disk(0).RemoveAll(data+"/log"))
	c.Launch(0)
	require.ErrorContains(t, c.AwaitExit(0), "no other node is known")
	require.False(t, c.hasSetAside(0))
}

func TestStoreOfAnUnknownVersionIsRefused(t *testing.T) {
	c := start(t, 1)
	c.Stop(0)
	require.NoError(t, statefile.Write(c.Disk(0), data+"/identity", 200, nil))
	_, err := server.Start(c.Config(0))
	require.True(t, api.HasCode(err, api.Code_REFUSED), err)
}

func TestReplicasOfAnUnknownFormatAreRefused(t *testing.T) {
	c := start(t, 1)
	c.Stop(0)
	stopped, err := server.OpenStopped(c.Disk(0), servertest.Dir)
	require.NoError(t, err)
	require.NoError(t, replica.CommitLocals(stopped.Engine, []mvcc.Local{{Name: []byte("replica-format"), Value: []byte{200}}}))
	require.NoError(t, stopped.Close())
	_, err = server.Start(c.Config(0))
	require.True(t, api.HasCode(err, api.Code_REFUSED), err)
	require.False(t, c.hasSetAside(0))
}

// R4: a disk that was found to be old stays out, even when the peer that knew it is away.
func TestOldDiskStaysRetiredAcrossARestart(t *testing.T) {
	c := start(t, 3)
	old := c.CopyDisk(2)
	c.Stop(1)
	c.Restart(2)
	c.SetDisk(2, old)
	c.Launch(2)
	eventually(t, func(t *assert.CollectT) {
		require.ErrorContains(t, c.Node(2).Ready(), "older than the cluster remembers")
	})
	c.Stop(0)
	c.Crash(2)
	c.Launch(2)
	require.Zero(t, c.Node(2).Store())
}
