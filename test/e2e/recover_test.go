package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

func TestTaskRecoverWorksWhenPasted(t *testing.T) {
	t.Parallel()
	c, err := dev.Start(context.Background(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 5, Cache: "8MiB"})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	d := &drill{Cluster: c, t: t, dir: t.TempDir()}
	db, err := c.Open(t.Context())
	require.NoError(t, err)
	defer db.Close()
	d.run("until waybill status; do sleep 0.2; done; waybill put shipment/1 kept")

	// The holder has every write. Only a move of the range's replicas could spare it, and the command then says so.
	var lost []string
	for r, err := range db.Ranges(t.Context(), waybill.Span{}) {
		require.NoError(t, err)
		for _, node := range r.Replicas {
			if node != r.Leaseholder && len(lost) < 2 {
				lost = append(lost, fmt.Sprint(node))
				d.destroy(c.Nodes[node-1])
			}
		}
	}
	nodes := "LOST=" + strings.Join(lost, ",")
	d.run(`until waybill recover run --lost "$LOST"; do sleep 1; done`, nodes)
	require.Regexp(t, "these ranges are recovered|no range needs a recovery", d.run(all(t, "docs/tasks/recover.md"), nodes))
	require.Contains(t, d.run("waybill get shipment/1"), "kept")
}
