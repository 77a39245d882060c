package fingerprint

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func randomRow(random *rand.Rand, size int) (key, value []byte) {
	row := make([]byte, size)
	for i := range row {
		row[i] = byte(random.Uint32())
	}
	cut := random.IntN(size + 1)
	return row[:cut], row[cut:]
}

func TestHasherAgreesWithSumAtEveryLength(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var want Sum
	var got Hasher
	// The lanes are used again, for longer and shorter rows, and are summed up at every degree of fullness.
	for _, size := range random.Perm(64 * (mostBlocks + 1)) {
		for range 1 + random.IntN(2*lanes+1) {
			key, value := randomRow(random, size)
			want.Add(key, value)
			got.Add(key, value)
			clear(key)
			clear(value)
		}
		require.Equal(t, want, got.Sum(), "rows of %d bytes", size)
	}
}

func TestHasherAgreesWithSumOnMixedLengths(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var want Sum
	var got Hasher
	require.Zero(t, got.Sum())
	for range 5000 {
		key, value := randomRow(random, random.IntN(64*(mostBlocks+1)))
		want.Add(key, value)
		got.Add(key, value)
	}
	require.Equal(t, want, got.Sum())
}

func BenchmarkLedgerRows(b *testing.B) {
	key, value, sizes := make([]byte, 22), make([]byte, 256), []int{32, 128, 128, 128, 128, 128, 256}
	for name, add := range map[string]func(key, value []byte){"one at a time": new(Sum).Add, "Hasher": new(Hasher).Add} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				add(key, value[:sizes[i%len(sizes)]])
			}
		})
	}
}
