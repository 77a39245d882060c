package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

// patchwork has noise, and copies of earlier bytes, in pieces of up to some length.
func patchwork(random *rand.Rand, size, longest int) (data []byte) {
	for distance := 0; len(data) < size; {
		if random.IntN(2) == 0 {
			distance = random.IntN(min(len(data), 1<<random.IntN(18)) + 1)
		}
		for n, noise := 1+random.IntN(longest), distance == 0 || random.IntN(2) == 0; n > 0; n-- {
			if noise {
				data = append(data, byte(random.Uint32()))
			} else {
				data = append(data, data[len(data)-distance])
			}
		}
	}
	return data
}

func TestPrefixIsWhatTheLibraryDecodes(t *testing.T) {
	const rounds = 3000
	random, decoded := rand.New(rand.NewPCG(1, 2)), 0
	for round := range rounds {
		encode := []func(dst, src []byte) []byte{s2.Encode, s2.EncodeBetter}[round%2]
		data := patchwork(random, 64<<random.IntN(8), 4<<random.IntN(10))
		src, got := encode(nil, data), make([]byte, random.IntN(len(data)+1))
		if decodePrefix(got, src) {
			require.True(t, bytes.HasPrefix(data, got), round)
			decoded++
		}
		require.False(t, decodePrefix(make([]byte, len(data)+1), src))

		src[random.IntN(len(src))] = byte(random.Uint32())
		ok := decodePrefix(got, src)
		if size, _ := s2.DecodedLen(src); ok && size == len(data) {
			if want, err := s2.Decode(nil, src); err == nil {
				require.True(t, bytes.HasPrefix(want, got), round)
			}
		}
	}
	require.Greater(t, decoded, rounds/2)
}

// BenchmarkOneValue decompresses as far as a random place in one of many blocks.
func BenchmarkOneValue(b *testing.B) {
	const size = 7000
	random := rand.New(rand.NewPCG(1, 2))
	text := func() (data []byte) {
		for len(data) < size {
			data = fmt.Appendf(data, `{"shipment":"%x","depot":%d,"state":"in transit","kg":%.2f}`, random.Uint64(), random.IntN(500), random.Float64()*900)
		}
		return data
	}
	for name, values := range map[string]func() []byte{
		"json":          text,
		"short matches": func() []byte { return patchwork(random, size, 12) },
		"long matches":  func() []byte { return patchwork(random, size, 128) },
	} {
		blocks, dst := make([][]byte, 256), make([]byte, size)
		for i := range blocks {
			blocks[i] = s2.Encode(nil, values()[:size])
		}
		for _, prefix := range []bool{false, true} {
			b.Run(fmt.Sprint(name, "/prefix=", prefix), func(b *testing.B) {
				for b.Loop() {
					if src := blocks[random.IntN(len(blocks))]; !prefix || !decodePrefix(dst[:random.IntN(size)], src) {
						_, _ = s2.Decode(dst, src)
					}
				}
			})
		}
	}
}
