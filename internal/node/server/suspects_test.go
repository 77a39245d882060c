package server_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestStatusTellsOfAnOldDiskDuringTheUpgrade(t *testing.T) {
	c := start(t, 3, func(cfg *server.Config) {
		cfg.Protocol = protocol.Versions{Oldest: protocol.V3, Newest: protocol.V3}
	})
	old := c.CopyDisk(2)
	c.Restart(2)
	c.put("new")
	require.NotContains(t, c.notes(), "old disk")
	c.SetDisk(2, old)
	c.Launch(2)
	c.awaitLife(2, 1)
	want := fmt.Sprintf("Node %d ran from an old disk before it was upgraded", wire.NodeOf(c.Node(2).Store()))
	eventually(t, func(t *assert.CollectT) { require.Contains(t, c.notes(), want) })
}

func TestStatusAsksForAJoinListOnceTheClusterHasGrown(t *testing.T) {
	t.Parallel()
	first := true
	c := connect(t, servertest.Start(t, 1, func(cfg *server.Config) {
		if first {
			cfg.Join, first = nil, false
		}
	}))
	require.NotContains(t, c.notes(), "--join")
	c.Launch(c.Add())
	eventually(t, func(t *assert.CollectT) { require.Contains(t, c.notes(), "Node 1 has no --join list") })
	require.NotContains(t, c.notes(), "Node 2 has no")
}

func (c cluster) notes() string {
	status, _ := c.db.Status(c.ctx) // A failure has no notes.
	return fmt.Sprint(status.Notes)
}
