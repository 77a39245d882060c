package prefetch

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPiecesAreTheWholeInOrder(t *testing.T) {
	for _, size := range []int{0, 1, pieceBytes, pieceBytes + 1, 5*pieceBytes - 1} {
		whole := make([]byte, size)
		_, _ = rand.Read(whole)
		require.True(t, bytes.Equal(whole, slices.Concat(slices.Collect(Pieces(whole))...)), size)
	}
}
