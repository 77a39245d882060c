package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// X13.
func TestWhichPartsShareACounter(t *testing.T) {
	key := []byte("un")
	part := func(anchor string, w *wire.Write) *Plan {
		p := plan(t, &wire.Txn{Writes: []*wire.Write{w}})
		p.Anchor = []byte(anchor)
		p.Share()
		return p
	}
	add := func(delta int64, commutes bool) *wire.Write {
		return &wire.Write{Key: key, Kind: wire.Write_ADD, Delta: delta, Commutes: commutes}
	}
	twin := "b"
	for n := 0; InSlot([]byte(twin), 1) != InSlot([]byte("a"), 1); n++ {
		twin = fmt.Sprint("b", n)
	}
	for name, c := range map[string]struct {
		other  *Plan
		shares bool
	}{
		"the same anchor":                 {part("a", add(1, true)), true},
		"another anchor":                  {part("b", add(-1, true)), true},
		"one that may pick the same time": {part(twin, add(1, true)), false},
		"an add whose sum is wanted":      {part("a", add(1, false)), false},
		"a huge add":                      {part("b", add(wire.MaxSharedDelta, true)), false},
		"a put":                           {part("a", &wire.Write{Key: key}), false},
	} {
		for _, pair := range [][2]*Plan{{part("a", add(1, true)), c.other}, {c.other, part("a", add(1, true))}} {
			var table Table
			first := pair[0]
			table.Add(&Intent{Writes: first.Writes, Part: &command.Part{
				Id: &wire.TxnID{Anchor: first.Anchor}, Attempt: &wire.Attempt{Nonce: 1}, Reads: first.Guarded(), Adds: first.Adds}})
			require.Equal(t, c.shares, table.Blocker(pair[1]) == nil, name)
		}
	}
}

func TestFootprintsAreApartUnlessOneWritesTheOthersKey(t *testing.T) {
	key, bounds := []byte("uz"), span.Span{Start: []byte("ua"), End: []byte("um")}
	uses := []*wire.Txn{
		{Reads: []*wire.Span{{Start: key}}},
		{Writes: []*wire.Write{{Key: key, Kind: wire.Write_ADD, Commutes: true}}},
		{Writes: []*wire.Write{{Key: key}}},
	}
	of := func(txn *wire.Txn) Footprint {
		p := plan(t, txn)
		p.Share()
		return p.Footprint(bounds)
	}
	for i, a := range uses {
		require.True(t, of(a).apart(of(&wire.Txn{Writes: []*wire.Write{{Key: []byte("uy")}}})))
		require.False(t, of(a).apart(nil))
		for j, b := range uses {
			require.Equal(t, i == j && i < 2, of(a).apart(of(b)), "%d and %d", i, j)
		}
	}
}
