package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutlineIsSmallHoweverManyRowsWereGot(t *testing.T) {
	for _, rows := range []int{1, 800, 100_000} {
		got := slices.Repeat([]*Row{{Value: make([]byte, 256), Timestamp: 1}}, rows)
		require.LessOrEqual(t, len(new(Commit).Outline(got)), 4096)
	}
}
