package table

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadsOfAllSizesAreRead(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		var want, got [4]uint64
		data := []byte{0xff}
		for i, mostBits := range []int{9, 9, 22, 64} {
			want[i] = random.Uint64() >> (64 - random.IntN(mostBits+1))
			data = binary.AppendUvarint(data, want[i])
		}
		end, next := len(data), 0
		for range random.IntN(12) {
			data = append(data, byte(random.Uint32()))
		}
		got[0], got[1], got[2], got[3], next = readHead(data, 1)
		require.Equal(t, want, got)
		require.Equal(t, end, next)
		_, _, _, _, next = readHead(data[:end-1], 1)
		require.GreaterOrEqual(t, next, end, "one that is cut short ends beyond the data")
	}
}
