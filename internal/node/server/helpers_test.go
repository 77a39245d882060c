package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// key is the one that these tests write and read.
const key = "k"

// cluster is a test cluster with a client.
type cluster struct {
	*servertest.Cluster
	t   *testing.T
	ctx context.Context
	db  *waybill.DB
}

func start(t *testing.T, n int, configure ...func(*server.Config)) cluster {
	t.Parallel()
	return connect(t, servertest.Start(t, n, configure...))
}

func connect(t *testing.T, c *servertest.Cluster) cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*servertest.Patience)
	t.Cleanup(cancel)
	db, err := waybill.Open(ctx, c.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return cluster{c, t, ctx, db}
}

func (c cluster) put(value string) {
	c.t.Helper()
	_, err := c.db.Put(c.ctx, []byte(key), []byte(value))
	require.NoError(c.t, err)
}

func (c cluster) requireValue(want string) {
	c.t.Helper()
	got, err := c.db.Get(c.ctx, []byte(key))
	require.NoError(c.t, err)
	require.Equal(c.t, want, string(got))
}

func eventually(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, servertest.Patience, 20*time.Millisecond)
}

func (c cluster) awaitHealthy() {
	c.t.Helper()
	eventually(c.t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.Empty(t, status.Problems)
	})
}

// awaitLife waits until the node at an index runs the given life, and has all its replicas again.
func (c cluster) awaitLife(i int, life uint32) {
	c.t.Helper()
	eventually(c.t, func(t *assert.CollectT) {
		require.Equal(t, wire.NewStoreID(uint32(i+1), life), c.Node(i).Store())
		nodes, err := c.db.Nodes(c.ctx)
		require.NoError(t, err)
		require.EqualValues(t, life, nodes[i].Life)
	})
	c.awaitHealthy()
}

// requireServedBy reads the key from the node at an index.
func (c cluster) requireServedBy(i int, want string) {
	c.t.Helper()
	require.NoError(c.t, c.db.TransferLease(c.ctx, []byte(key), i+1))
	c.requireValue(want)
}

func (c cluster) ranges(s waybill.Span) (ranges []waybill.Range) {
	c.t.Helper()
	for r, err := range c.db.Ranges(c.ctx, s) {
		require.NoError(c.t, err)
		ranges = append(ranges, r)
	}
	return ranges
}

func (c cluster) hasSetAside(i int) bool {
	_, err := c.Disk(i).Stat(servertest.Dir + "/aside-1")
	return err == nil
}
