package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
	sizes := []int{600, 2000} // These have three levels.
	for size := range 200 {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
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
				var found [prefetchKeys]*replica.Replica
				flat.findAll([][]byte{nil, []byte(key)}, &found)
				require.Same(t, flat.find([]byte(key), false), found[1], "%q", key)
			}
		}
	}
}

// BenchmarkFindAll times the search for a batch's ranges, once other work has had the core's caches.
func BenchmarkFindAll(b *testing.B) {
	const ranges, perRange = 1500, 1000
	key := func(shipment int) []byte { return fmt.Appendf(nil, "\x04ledger-xrf5m/s/%09d", shipment) }
	tree := &slots{}
	for i := range ranges {
		tree.Set(string(key(i*perRange)), &slot{desc: &wire.Descriptor{End: key((i + 1) * perRange)}, replica: &replica.Replica{}})
	}
	a := &keyMap{}
	a.flat.Store(flatten(tree))
	otherWork, keys := make([]byte, 4<<20), make([][]byte, 14)
	var found [prefetchKeys]*replica.Replica
	var took []time.Duration
	for b.Loop() {
		for line := range slices.Chunk(otherWork, 64) {
			line[0]++
		}
		for i := range keys {
			keys[i] = append(key(rand.IntN(ranges*perRange)), "/h"...)
		}
		start := time.Now()
		a.findAll(keys, &found)
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2])/float64(len(keys)), "ns/op")
}
