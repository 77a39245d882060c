package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

func openOperator(t *testing.T, c *dev.Cluster) (context.Context, *waybill.DB) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	db, err := waybill.Open(ctx, c.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return ctx, db
}

func TestMoveLeasePassesOverAFollowerThatHasJustGone(t *testing.T) {
	for how, lose := range map[string]func(*dev.Node){
		"killed": func(n *dev.Node) { n.Kill() },
		"paused": func(n *dev.Node) { _ = n.Pause() },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			ctx, db := openOperator(t, c)
			var keys [][]byte
			for i := range 12 {
				keys = append(keys, fmt.Appendf(nil, "k%02d", i))
			}
			require.NoError(t, db.Split(ctx, keys...))
			for _, key := range keys {
				require.NoError(t, db.TransferLease(ctx, key, 1))
			}
			lose(c.Nodes[2])
			var moves errgroup.Group
			for _, key := range keys {
				moves.Go(func() error { return db.MoveLease(ctx, key) })
			}
			require.NoError(t, moves.Wait())
		})
	}
}

// Each client has a node of its own that it asks first, so some of these ask the paused one.
func TestOperatorsCallsLeaveAPausedNode(t *testing.T) {
	c := startCluster(t)
	var calls []func() error
	for range 16 {
		ctx, db := openOperator(t, c)
		for node := 1; node <= 3; node++ {
			require.NoError(t, db.TransferLease(ctx, []byte("k"), node))
			_, err := db.Put(ctx, []byte("k"), nil)
			require.NoError(t, err)
		}
		calls = append(calls, func() error {
			_, err := db.Settings(ctx)
			return err
		}, func() error {
			for _, err := range db.Ranges(ctx, waybill.Span{}) {
				return err
			}
			return nil
		})
	}
	require.NoError(t, c.Nodes[1].Pause())
	began := time.Now()
	var all errgroup.Group
	for _, call := range calls {
		all.Go(call)
	}
	require.NoError(t, all.Wait())
	// The calls may also need a range that the paused node held.
	require.Less(t, time.Since(began), 4*time.Second)
}
