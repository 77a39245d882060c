package maintenance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

func TestDrainingStoreHardlyRestsWhileItHasLeases(t *testing.T) {
	const cycle = 30 * time.Millisecond
	cluster := balance.NewCluster([]balance.Store{{ID: 1, Live: true, Draining: true}, {ID: 2, Live: true}}, balance.Limits{})
	d := &wire.Descriptor{Id: 9, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}}}
	for held, rest := range map[bool]time.Duration{true: cycle, false: restShare * cycle} {
		m := &mover{planner: balance.NewPlanner(1, rand.New(rand.NewPCG(1, 1)))}
		m.planner.Plan(time.Second, cluster, []balance.Range{{Descriptor: d, Held: held}}, false)
		require.Equal(t, rest, m.restAfter(cycle))
	}
}
