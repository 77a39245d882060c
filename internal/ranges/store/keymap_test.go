package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

func TestKeyMapFindsTheSameOnceItIsFlat(t *testing.T) {
	a, named := &keyMap{tree: &slots{}}, map[string]*replica.Replica{}
	for _, name := range []string{"bd", "df", "hj"} {
		named[name] = &replica.Replica{}
		a.tree.Set(name[:1], &slot{desc: &wire.Descriptor{End: []byte(name[1:])}, replica: named[name]})
	}
	for key, want := range map[string][2]string{
		"": {}, "a": {}, "b": {"bd", ""}, "c": {"bd", "bd"}, "d": {"df", "bd"}, "f": {"", "df"}, "g": {}, "h": {"hj", ""}, "j": {"", "hj"}, "k": {},
	} {
		a := &keyMap{tree: a.tree}
		for range 4 {
			require.Same(t, named[want[0]], a.find([]byte(key), false), key)
			require.Same(t, named[want[1]], a.find([]byte(key), true), key)
		}
		require.NotNil(t, a.flat.Load())
	}
}

func TestFlatMapAgreesWithTheTreeOnKeysThatShareMuch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	randomKey := func() string {
		key := []string{"", "ledger/", "ledger/shipment/0000"}[random.IntN(3)]
		for range random.IntN(12) {
			key += []string{"\x00", "a", "\xff"}[random.IntN(3)]
		}
		return key
	}
	for size := range 200 {
		var bounds []string
		for range size {
			bounds = append(bounds, randomKey())
		}
		slices.Sort(bounds)
		bounds = slices.Compact(bounds)
		tree := &slots{}
		for i := 1; i < len(bounds); i++ {
			if random.IntN(4) > 0 {
				tree.Set(bounds[i-1], &slot{desc: &wire.Descriptor{End: []byte(bounds[i])}, replica: &replica.Replica{}})
			}
		}
		flat := &keyMap{}
		flat.flat.Store(flatten(tree))
		for _, bound := range bounds {
			for _, key := range []string{bound, bound + "\x00", randomKey()} {
				for _, reverse := range []bool{false, true} {
					require.Same(t, (&keyMap{tree: tree}).find([]byte(key), reverse), flat.find([]byte(key), reverse), "%q", key)
				}
			}
		}
	}
}
