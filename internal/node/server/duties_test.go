package server_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// startOnThree returns a cluster whose ranges all lie on its first three nodes, and a client of the first.
func startOnThree(t *testing.T, nodes int) (*servertest.Cluster, *waybill.DB) {
	c := servertest.Start(t, 3, func(cfg *server.Config) { cfg.Limits.NoLevelling, cfg.Limits.ThreeVoters = true, true })
	db, err := waybill.Open(t.Context(), c.Endpoints()[:1])
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	require.Eventually(t, func() bool { return problemsOf(t, db) == "" }, servertest.Patience, 100*time.Millisecond)
	for range nodes - 3 {
		c.Restart(c.Add())
	}
	_, err = db.Put(t.Context(), []byte("k"), []byte("v"))
	require.NoError(t, err)
	return c, db
}

func problemsOf(t *testing.T, db *waybill.DB) string {
	status, err := db.Status(t.Context())
	if err != nil {
		return err.Error()
	}
	return strings.Join(status.Problems, "\n")
}

func getSoon(t *testing.T, db *waybill.DB) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := db.Get(ctx, []byte("k"))
	return err
}

func runAt(c *servertest.Cluster, i int) run.Run { return c.KV(i).Router().Node().Run() }

// M2
func TestClusterOfOneBeginsARunAtEachStart(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	first := runAt(c, 0)
	require.NotZero(t, first.ID)
	require.Zero(t, first.Began)
	written, err := c.KV(0).Put(t.Context(), keys.User([]byte("k")), nil)
	require.NoError(t, err)
	c.Restart(0)
	require.NotContains(t, []run.ID{0, first.ID}, runAt(c, 0).ID)
	require.Greater(t, runAt(c, 0).Began, written)
}

// M2: the users' range moves from node 3 to node 4, so that only the cluster's own ranges wait for node 3.
func TestKeysWaitForTheTablesOnlyAfterAStopOfAllNodes(t *testing.T) {
	t.Parallel()
	c, db := startOnThree(t, 4)
	router, k := c.KV(0).Router(), keys.User([]byte("k"))
	require.Eventually(t, func() bool {
		resp, err := router.Do(t.Context(), &wire.Request{Key: k, Describe: &wire.Describe{}})
		require.NoError(t, err)
		d := resp.Routes[0].Range
		if d.ReplicaOn(3) != nil {
			_, _ = router.Do(t.Context(), &wire.Request{Key: k, TransferLease: &wire.TransferLease{Store: 1}})
			_, _ = router.Do(t.Context(), &wire.Request{Key: k, ChangeReplicas: &wire.ChangeReplicas{Generation: d.Generation, Add: 4, Remove: 3}})
		}
		return d.ReplicaOn(3) == nil
	}, servertest.Patience, 100*time.Millisecond)
	first := runAt(c, 0)

	cutPower := func(nodes ...int) {
		disks := map[int]*crashfs.FS{}
		for _, i := range nodes {
			disks[i] = c.CopyDisk(i)
		}
		for _, i := range nodes {
			c.SetDisk(i, disks[i])
		}
	}
	cutPower(1, 2)
	c.Launch(1)
	require.Eventually(t, func() bool { return runAt(c, 1) == first }, time.Second, 10*time.Millisecond)
	require.NoError(t, getSoon(t, db))
	require.Contains(t, problemsOf(t, db), "No node serves 3 ranges: 3 of the cluster's own")

	others := []int{0, 1, 3}
	cutPower(others...)
	for _, i := range others {
		c.Launch(i)
	}
	require.Error(t, getSoon(t, db))
	require.Regexp(t, `(?s)waybill node abandon 3.*3 nodes serve no keys.*the cluster's own tables`, problemsOf(t, db))
	require.NoError(t, db.Abandon(t.Context(), 3))
	require.NoError(t, getSoon(t, db))
	require.NotEqual(t, first.ID, runAt(c, 0).ID)
}

// M1
func TestMembersThatAreLongDeadMustLeaveBeforeTheyAreMost(t *testing.T) {
	t.Parallel()
	c, db := startOnThree(t, 7)
	for _, i := range []int{4, 5, 6} {
		c.Stop(i)
	}
	time.Sleep(20 * time.Second)
	require.NoError(t, getSoon(t, db))
	require.Contains(t, problemsOf(t, db), "No news comes from 3 of the 7 members")

	c.Stop(3)
	time.Sleep(20 * time.Second)
	require.Error(t, getSoon(t, db))
	require.Contains(t, problemsOf(t, db), "no recent news of half of the members")
	require.False(t, slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool { return c.Node(i).Ready() == nil }))

	require.NoError(t, db.Decommission(t.Context(), 7, nil))
	require.NoError(t, getSoon(t, db))
}
