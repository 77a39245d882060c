package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

func TestOwnIDsAreCutIntoAShareForEachStore(t *testing.T) {
	var cut func(s span.Span, stores int) (pieces, widest int)
	cut = func(s span.Span, stores int) (pieces, widest int) {
		bound := ownIDsBound(s, stores)
		if bound == nil {
			return 1, keys.TxnPlace(s.End) - keys.TxnPlace(s.Start)
		}
		left, right := span.Span{Start: s.Start, End: bound}, span.Span{Start: bound, End: s.End}
		require.False(t, left.Empty() || right.Empty())
		m, a := cut(left, stores)
		n, b := cut(right, stores)
		return m + n, max(a, b)
	}
	for stores, want := range map[int]int{1: 1, 3: 1, 4: 4, 5: 8, 8: 8, 9: 16, 120: 128, 1000: 1024} {
		pieces, widest := cut(keys.Txns, stores)
		require.Equal(t, want, pieces, stores)
		require.Equal(t, keys.TxnPlaces/want, widest, stores)

		// A split by load has left a bound of its own.
		bound := keys.Stem(keys.Txn("busy"))
		m, a := cut(span.Span{Start: keys.Txns.Start, End: bound}, stores)
		n, b := cut(span.Span{Start: bound, End: keys.Txns.End}, stores)
		require.Equal(t, want+1, m+n, stores)
		require.LessOrEqual(t, max(a, b), keys.TxnPlaces/want, stores)
	}
}
