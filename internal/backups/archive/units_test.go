package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Each unit costs a request for every link and writer, so a large chain gets few. A small one gets many, to end evenly.
func TestOnlyLargeChainsPutSeveralRangesInAUnit(t *testing.T) {
	t.Parallel()
	const links, ranges, merges = 170, 120, 12
	key := func(place int, rest string) []byte { return keys.User(fmt.Appendf(nil, "%03d%s", place, rest)) }
	for runBytes, rangesPerUnit := range map[uint64]int{3 << 20: 5, 1 << 20: 1} {
		plan := &chainpb.Plan{Spans: everyKey}
		for range links {
			layer := &chainpb.Layer{Spans: everyKey}
			for place := range ranges {
				layer.Root = append(layer.Root, &chainpb.Ref{Start: key(place, ""), End: key(place, "z"), Level: 1, Weight: runBytes})
			}
			plan.Layers = append(plan.Layers, layer)
		}
		units, err := Units(t.Context(), blobtest.NewMemory().Store(), plan, UnitBytes(plan, Weight(plan.Layers), merges))
		require.NoError(t, err)
		require.Len(t, units, ranges/rangesPerUnit)
		require.Equal(t, Weight(plan.Layers), Total(units))
		for i := 1; i < len(units); i++ {
			require.Equal(t, key(i*rangesPerUnit, ""), units[i].Start)
			require.Equal(t, units[i-1].End, units[i].Start)
		}
	}
}
