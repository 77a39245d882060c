package table

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Few letters make keys that repeat, that start with each other, and whose abbreviations tie over many groups.
func TestAnIndexAnswersAsTheListThatItWasMadeOf(t *testing.T) {
	type listed struct {
		key []byte
		ts  uint64
		at  extent
	}
	order := func(a, b listed) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.ts, a.ts)) }
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func() listed {
			key := append([]byte("p"), bytes.Repeat([]byte{byte(random.IntN(2))}, []int{0, 7, 8, 200}[random.IntN(4)])...)
			for range random.IntN(4) {
				key = append(key, byte(random.IntN(3)))
			}
			return listed{key, random.Uint64() >> random.IntN(64), extent{random.Int64N(1 << 40), 1 + random.IntN(1<<random.IntN(lengthBits))}}
		}
		all := make([]listed, 1+random.IntN(200))
		for i := range all {
			all[i] = draw()
		}
		slices.SortFunc(all, order)
		var w Writer
		for _, one := range all {
			w.list(&w.history, 1, one.key, one.ts, one.at)
		}
		var b block
		var x index
		require.True(t, b.parse(w.history[1].finish(nil)) && x.parse(&b))
		for i, one := range all {
			require.Equal(t, one, listed{slices.Concat(x.prefix, x.suffix(nil, i)), x.item(i).timestamp, x.extent(i)})
			for _, sought := range []listed{one, draw(), {key: one.key, ts: entry.Latest}, {key: one.key[:random.IntN(len(one.key))]}} {
				want, _ := slices.BinarySearchFunc(all, sought, order)
				require.Equal(t, want, x.search(sought.key, sought.ts))
				require.Equal(t, bytes.Compare(one.key, sought.key), x.compare(i, sought.key))
			}
		}
	}
}
