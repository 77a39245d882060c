package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

func TestSecondLookSeesBothHalvesOfASplit(t *testing.T) {
	route := func(id uint64, from, to string, current ...wire.StoreID) *wire.Route {
		return &wire.Route{Holder: 1, Current: current, Range: &wire.Descriptor{
			Id: id, Start: keys.User([]byte(from)), End: keys.User([]byte(to)), Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}},
		}}
	}
	f := healthy()
	f.ranges = []*wire.Route{route(6, "a", "k", 1, 2, 3), route(7, "k", "z", 1, 2)}
	now := map[string]*wire.Route{"k": route(7, "k", "p", 1, 2, 3), "p": route(8, "p", "z", 1, 2)}

	f.ranges = lookAgain(t.Context(), f.ranges, rosterOf(f.nodes).doubtful,
		func(_ context.Context, key []byte, _ *wire.Descriptor) *wire.Route {
			return now[string(keys.Bare(key))]
		})

	status := f.judge()
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "Node 3 is behind or out of touch in 1 range: range 8")
	require.EqualValues(t, 3, status.Ranges)
}
