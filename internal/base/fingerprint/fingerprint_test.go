package fingerprint

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func of(keysAndValues ...string) Sum {
	var s Sum
	for i := 0; i < len(keysAndValues); i += 2 {
		s.Add([]byte(keysAndValues[i]), []byte(keysAndValues[i+1]))
	}
	return s
}

// The expected sums come from the Python program in docs/reference/fingerprint.md.
func TestPublishedExamples(t *testing.T) {
	require.Equal(t, "00000000000000000000000000000000", of().String())
	require.Equal(t, "82ff976181cd5b35506012eeef1508ce", of("a", "1").String())
	require.Equal(t, "5be36d19bf7277090d83c478260cb454", of("a", "1", "b", "", "shipment/7", "packed").String())
}

func TestOrderAndGroupingDoNotMatter(t *testing.T) {
	merged := of("c", "3")
	merged.Merge(of("b", "2", "a", "1"))
	require.Equal(t, of("a", "1", "b", "2", "c", "3"), merged)
	require.EqualValues(t, 3, merged.Rows)
}

func TestNearMissesDiffer(t *testing.T) {
	require.NotEqual(t, of("ab", "c").String(), of("a", "bc").String(), "a moved boundary")
	require.NotEqual(t, of("a", "1", "b", "2").String(), of("a", "2", "b", "1").String(), "swapped values")
	require.NotEqual(t, of().String(), of("a", "1", "a", "1").String(), "a row given twice")
}

func TestAddDoesNotAllocate(t *testing.T) {
	var s Sum
	key, value := []byte("key"), make([]byte, 256)
	require.Zero(t, testing.AllocsPerRun(100, func() { s.Add(key, value) }))
}
