package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestASurveyBeginsWithTheNeighboursStores(t *testing.T) {
	on := func(a, b wire.StoreID) *wire.Route {
		return &wire.Route{Range: &wire.Descriptor{Replicas: []*wire.Replica{{Store: a}, {Store: b}}}}
	}
	likely, others := surveyOrder([]wire.StoreID{1, 2, 3, 4, 5, 6}, 2, []*wire.Route{on(2, 5), on(5, 6)})
	require.ElementsMatch(t, []wire.StoreID{5, 6}, likely)
	require.ElementsMatch(t, []wire.StoreID{1, 3, 4}, others)
}
