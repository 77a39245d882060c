package dispatch

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

// someSlow are nodes of which some say that they are slow.
type someSlow struct {
	threeNodes
	slow []wire.StoreID
}

func (n someSlow) Slow(store wire.StoreID) bool { return slices.Contains(n.slow, store) }

// besideSlowNode runs six tasks, which take a second each, but a minute on node 2.
func besideSlowNode(t *testing.T, nodes Nodes, limits Limits, near wire.StoreID) (took time.Duration, logged string) {
	bubble.Test(t, func(t *testing.T) {
		task := Task{Near: near, Do: func(_ context.Context, c grpc.ClientConnInterface) error {
			if c.(conn).store == 2 {
				time.Sleep(59 * time.Second)
			}
			time.Sleep(time.Second)
			return nil
		}}
		var text strings.Builder
		began, ctx := time.Now(), WithLog(t.Context(), slog.New(slog.NewTextHandler(&text, nil)))
		require.NoError(t, Run(ctx, nodes, limits, slices.Repeat([]Task{task}, 6)))
		took, logged = time.Since(began), text.String()
	})
	return took, logged
}

func TestNodeThatIsKnownToBeSlowGetsOnlyWhatOthersMayNotDo(t *testing.T) {
	second, all := someSlow{slow: []wire.StoreID{2}}, someSlow{slow: []wire.StoreID{1, 2, 3}}
	for name, test := range map[string]struct {
		nodes  Nodes
		limits Limits
		near   wire.StoreID
		want   time.Duration
	}{
		"near nobody":  {second, Limits{PerNode: 1}, 0, 3 * time.Second},
		"shared":       {second, Limits{PerNode: 1, Share: true}, 2, 3 * time.Second},
		"its own":      {second, Limits{PerNode: 6}, 2, time.Minute},
		"all are slow": {all, Limits{PerNode: 1}, 0, time.Minute},
	} {
		took, _ := besideSlowNode(t, test.nodes, test.limits, test.near)
		require.Equal(t, test.want, took, name)
	}
}

func TestLogNamesTheLastNodeAndItsShare(t *testing.T) {
	_, logged := besideSlowNode(t, threeNodes{}, Limits{PerNode: 2}, 0)
	require.Contains(t, logged, "nodes=3 half=1s nine_tenths=1m0s last=1m0s tasks=6 mean_task=20.667s last_node=2 its_tasks=2 its_mean_task=1m0s")
}
