package server_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func (c cluster) split(n int) (keys [][]byte) {
	c.t.Helper()
	for i := range n {
		keys = append(keys, fmt.Appendf(nil, "k%03d", i))
	}
	require.NoError(c.t, c.db.Split(c.ctx, keys...))
	return keys
}

func TestSplitAndList(t *testing.T) {
	c := start(t, 3)
	require.True(t, api.HasCode(c.db.Split(c.ctx, []byte("a"), nil), api.Code_INVALID))
	require.Len(t, c.ranges(waybill.Span{}), 1, "a bad key changes nothing")

	keys := c.split(40)
	require.NoError(t, c.db.Split(c.ctx, keys[7], keys[3], keys[7]))
	ranges := c.ranges(waybill.Span{})
	require.Len(t, ranges, 41)
	for i, key := range keys {
		require.Equal(t, key, ranges[i].Span.To)
		require.Equal(t, key, ranges[i+1].Span.From)
		require.NotZero(t, ranges[i].Leaseholder)
	}
	require.Empty(t, ranges[40].Span.To)
	require.Len(t, c.ranges(waybill.Between("k0105", "k013")), 3)
}

func TestTransferLeaseBringsAReplicaAlong(t *testing.T) {
	c := start(t, 4)
	c.put("v")
	for _, node := range []int{4, 1, 2, 3, 4} {
		c.requireServedBy(node-1, "v")
		r := c.ranges(waybill.Span{})[0]
		require.Equal(t, node, r.Leaseholder)
		require.Len(t, r.Replicas, 3)
	}
	require.ErrorContains(t, c.db.TransferLease(c.ctx, []byte("k"), 9), "no node 9")
}

func TestMoveLeaseAlwaysMovesItOrRefuses(t *testing.T) {
	c := start(t, 3)
	holder := func() int { return c.ranges(waybill.Span{})[0].Leaseholder }
	c.put("v")
	c.requireServedBy(0, "v")
	for range 5 {
		before := holder()
		require.NoError(t, c.db.MoveLease(c.ctx, []byte(key)))
		require.NotEqual(t, before, holder())
	}
	require.NoError(t, errors.Join(c.db.Drain(c.ctx, 1), c.db.Drain(c.ctx, 2)))
	eventually(t, func(t *assert.CollectT) { require.ErrorIs(t, c.db.MoveLease(c.ctx, []byte(key)), waybill.ErrRefused) })
}

func TestMergeLinesReplicasUp(t *testing.T) {
	c := start(t, 6)
	c.put("v")
	keys := c.split(8)
	for i, key := range keys {
		require.NoError(t, c.db.TransferLease(c.ctx, key, 1+i%6))
	}
	require.NoError(t, c.db.Merge(c.ctx, []byte("z")), "the last range joins the one before")
	for left := 7; left > 0; left-- {
		require.NoError(t, c.db.Merge(c.ctx, []byte(key)))
		ranges := c.ranges(waybill.Span{})
		require.Len(t, ranges, left)
		require.Len(t, ranges[0].Replicas, 3)
		c.requireValue("v")
	}
	require.ErrorContains(t, c.db.Merge(c.ctx, []byte(key)), "nothing to merge")
}

func TestDrainHandsEveryLeaseOff(t *testing.T) {
	c := start(t, 3)
	for _, key := range c.split(10) {
		require.NoError(t, c.db.TransferLease(c.ctx, key, 2))
	}
	c.Node(1).Drain(within(t, 5*time.Second))
	require.ErrorContains(t, c.Node(1).Ready(), "draining")
	nodes, err := c.db.Nodes(c.ctx)
	require.NoError(t, err)
	require.Zero(t, nodes[1].Leases)
	require.Positive(t, nodes[1].CPUSeconds)
}

func (c cluster) awaitProblem(text string) {
	c.t.Helper()
	eventually(c.t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.Contains(t, strings.Join(status.Problems, "\n"), text)
	})
}

func TestStatusNamesALostMajority(t *testing.T) {
	c := start(t, 3)
	c.split(2)
	require.NoError(t, c.db.TransferLease(c.ctx, []byte("a"), 2))
	c.Stop(1)
	c.Stop(2)
	c.awaitProblem("Node 3 at " + c.Endpoints()[2] + " does not answer")
	var from []string
	for r, err := range c.db.UnavailableRanges(c.ctx, waybill.Span{}) {
		require.NoError(t, err)
		require.Zero(t, r.Leaseholder)
		require.Contains(t, r.Problem, "has lost touch with node 2 and node 3")
		from = append(from, r.System+string(r.Span.From))
	}
	require.True(t, slices.Equal(from, []string{"nothing", "tables", "own_ids", "", "k000", "k001"}), from)
	for r, err := range c.db.UnavailableRanges(c.ctx, waybill.Prefix([]byte("k"))) {
		require.NoError(t, err)
		require.Empty(t, r.System)
	}
	c.awaitProblem("wait for a range of the cluster's own tables: it needs 2 of its 3 replicas, and has lost touch with node 2 and node 3.")
	c.awaitProblem("About 100% of the writes under own IDs fail")
}

// gauged is a disk that is as full as a test says.
type gauged struct {
	vfs.FS
	percent *atomic.Uint64
}

func (g gauged) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := g.percent.Load() << 30
	return vfs.DiskUsage{TotalBytes: 100 << 30, UsedBytes: used, AvailBytes: 100<<30 - used}, nil
}

func TestFullDiskOfAFollowerRefusesWritesAndImports(t *testing.T) {
	t.Parallel()
	var percent atomic.Uint64
	c := connect(t, servertest.Start(t, 3, func(cfg *server.Config) {
		if cfg.Listener.Addr().String() == cfg.Join[2] {
			cfg.FS = gauged{cfg.FS, &percent}
		}
	}))
	require.NoError(t, c.db.TransferLease(c.ctx, []byte(key), 1))
	c.put("v")
	percent.Store(95)
	eventually(t, func(t *assert.CollectT) {
		_, err := c.db.Put(c.ctx, []byte("other"), nil)
		require.ErrorIs(t, err, waybill.ErrDiskFull)
		require.ErrorContains(t, err, "node 3")
	})
	oneRow := func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: []byte("imported")}, nil) }
	_, err := c.db.ImportRows(c.ctx, oneRow, waybill.ImportOptions{})
	require.ErrorIs(t, err, waybill.ErrDiskFull)
	c.requireValue("v")
	_, err = c.db.Delete(c.ctx, []byte(key))
	require.NoError(t, err)

	percent.Store(90)
	eventually(t, func(t *assert.CollectT) {
		_, err := c.db.Put(c.ctx, []byte("other"), nil)
		require.NoError(t, err)
	})
}

// An operator who has freed space waits for a healthy status, and then starts a restore.
func TestStatusIsHealthyOnlyOnceAFreedDiskTakesWrites(t *testing.T) {
	t.Parallel()
	var percent atomic.Uint64
	c := connect(t, servertest.Start(t, 1, func(cfg *server.Config) { cfg.FS = gauged{cfg.FS, &percent} }))
	percent.Store(95)
	eventually(t, func(t *assert.CollectT) {
		_, err := c.db.Put(c.ctx, []byte(key), nil)
		require.ErrorIs(t, err, waybill.ErrDiskFull)
	})
	percent.Store(10)
	eventually(t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.Empty(t, status.Problems)
	})
	c.put("v")
}

func TestFullDiskRefusesWritesButNotReadsOrDeletes(t *testing.T) {
	t.Parallel()
	var percent atomic.Uint64
	percent.Store(94)
	c := connect(t, servertest.Start(t, 1, func(cfg *server.Config) { cfg.FS = gauged{cfg.FS, &percent} }))
	c.put("v")
	percent.Store(95)
	c.awaitProblem("disk is 95% full")
	eventually(t, func(t *assert.CollectT) {
		_, err := c.db.Put(c.ctx, []byte("other"), nil)
		require.True(t, api.HasCode(err, api.Code_DISK_FULL), err)
	})
	c.requireValue("v")
	_, err := c.db.Delete(c.ctx, []byte("k"))
	require.NoError(t, err)
}
