package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

func shortKey(random *rand.Rand) []byte {
	key := make([]byte, 1+random.IntN(5))
	for i := range key {
		key[i] = byte(random.IntN(3))
	}
	return key
}

func randomBlock(random *rand.Rand) []byte {
	keys := make([][]byte, 1+random.IntN(40))
	for i := range keys {
		keys[i] = shortKey(random)
	}
	slices.SortFunc(keys, bytes.Compare)
	var w blockWriter
	longest := 1 + random.IntN(40)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		w.add(key, entry.Shared(w.lastKey, key), random.Uint64(), bytes.Repeat(key, random.IntN(longest)), random.Uint64N(1<<flagBits))
	}
	return w.finish(nil)
}

func TestPickFindsWhatParseDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		content, key := randomBlock(random), shortKey(random)
		var whole, one block
		require.True(t, whole.parse(content))
		i := whole.search(key, entry.Latest)
		found, ok := one.pick(content, key)
		require.True(t, ok)
		require.Equal(t, i < whole.len() && bytes.Equal(whole.key(i), key), found)
		if found {
			require.Equal(t, whole.entry(nil, i), one.entry(nil, 0))
			require.Equal(t, whole.hasOlder(i), one.hasOlder(0))
		}
	}
}

func TestPickRefusesABlockThatLacksItsValue(t *testing.T) {
	var w blockWriter
	w.add([]byte("key"), 0, 1, []byte("value"), 0)
	content := w.finish(nil)
	for n := range content {
		found, ok := new(block).pick(content[:n], []byte("key"))
		require.False(t, found || ok, "cut at %d", n)
	}
}
