package coordinate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// P4: a holder takes a second prepare under the same first key for a repeat. So if a key's condition and
// its write went to two parts, because its route changed during the cut, the write would be lost.
func TestRouteThatChangesDuringTheCutPutsNoKeyInTwoParts(t *testing.T) {
	routes := []*wire.Descriptor{
		{Id: 1, Start: []byte("a"), End: []byte("g"), Generation: 1},
		{Id: 2, Start: []byte("k"), End: []byte("p"), Generation: 1},
		{Id: 3, Start: []byte("g"), End: []byte("z"), Generation: 2},
	}
	located := 0
	txn := &wire.Txn{
		Conditions: []*wire.Condition{{Key: []byte("m"), Absent: true}},
		Writes:     []*wire.Write{{Key: []byte("h")}, {Key: []byte("m")}},
	}
	parts, err := cut([]byte("a"), txn, false, func([]byte) (*wire.Route, error) {
		located++
		return &wire.Route{Range: routes[min(located, len(routes))-1]}, nil
	})
	require.NoError(t, err)
	require.Len(t, parts.others, 2)
	require.Equal(t, txn.Conditions, parts.others[0].txn.Conditions)
	require.Equal(t, txn.Writes[1:], parts.others[0].txn.Writes)
	require.Equal(t, txn.Writes[:1], parts.others[1].txn.Writes)
}

// splittingNode finds every key under a replica that has just given it away.
type splittingNode struct{ slowNode }

func (*splittingNode) Lookup([]byte, bool) *wire.Route {
	return &wire.Route{Holder: 1, Range: &wire.Descriptor{Start: []byte("a"), End: []byte("b")}}
}

// A key that lay outside its part's bounds would get a second part when it came up again.
func TestRouteOfAReplicaThatHasSplitIsNotUsed(t *testing.T) {
	n := &splittingNode{}
	_, err := (&transaction{Coordinator: New(n, n)}).knownRoute([]byte("m"))
	require.ErrorIs(t, err, errNoRoute)
}
