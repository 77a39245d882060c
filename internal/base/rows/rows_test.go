package rows

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNumbersOfEveryLengthReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for shift := range 64 {
			e := Entry{Key: []byte("k"), Value: []byte{}, Timestamp: rapid.Uint64().Draw(t, "at") | 1<<63, Import: 0x9e3779b97f4a7c15 >> shift}
			e.Timestamp >>= shift
			e.Attributes = e.Import >> 1 & FlagBits
			if shift%2 == 1 {
				e.Author = bytes.Repeat([]byte("a"), 4*shift+3)
			}
			got, rest, err := Cut(Append(nil, e))
			require.NoError(t, err)
			require.Empty(t, rest)
			require.Equal(t, e, got)
		}
	})
}
