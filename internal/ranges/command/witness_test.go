package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

func keysFrom(start, end string) span.Span { return span.Span{Start: []byte(start), End: []byte(end)} }

func TestWitnessedLinksFollowTheirOwnKeysThroughSplitsAndMerges(t *testing.T) {
	whole := &State{Range: &wire.Descriptor{Start: []byte("a"), End: []byte("z")}}
	left, right := whole.WithWitnessed(&wire.Witness{End: 10}, keysFrom("a", "z")).Split([]byte("m"), 9, false)
	require.True(t, right.HasWitnessed(10, keysFrom("m", "z")))
	merged := left.WithWitnessed(&wire.Witness{End: 20, Parent: 10}, keysFrom("a", "m")).Absorb(right)
	require.True(t, merged.HasWitnessed(10, keysFrom("a", "z")))
	require.True(t, merged.HasWitnessed(20, keysFrom("a", "m")))
	require.False(t, merged.HasWitnessed(20, keysFrom("a", "n")), "a neighbour's record covers no other keys")
}

func TestFailingBackupsPushOutNeitherTheirParentNorAnotherChainsLink(t *testing.T) {
	all := keysFrom("a", "z")
	s := (&State{}).WithWitnessed(&wire.Witness{End: 1, Url: 7, Chain: 1}, all)
	for end := uint64(10); end < 500; end++ {
		s = s.WithWitnessed(&wire.Witness{End: end, Parent: min(end-1, 100), Url: 8, Chain: 1}, all)
	}
	require.True(t, s.HasWitnessed(1, all))
	require.True(t, s.HasWitnessed(100, all))
	require.Len(t, s.Witnessed, 3+maxAttempts)
}

func TestChainsWhoseLinksHaveOneEndKeepTheirOwnRecords(t *testing.T) {
	all := keysFrom("a", "z")
	for _, other := range []*wire.Witness{{End: 10, Url: 8, Chain: 1}, {End: 10, Url: 7, Chain: 2}} {
		s := (&State{}).WithWitnessed(&wire.Witness{End: 10, Url: 7, Chain: 1}, all).WithWitnessed(other, all)
		for end := uint64(11); end < 14; end++ {
			s = s.WithWitnessed(&wire.Witness{End: end, Parent: end - 1, Url: 7, Chain: 1}, all)
		}
		require.True(t, s.HasWitnessed(10, all))
	}
}

func TestOnlyTheRecordsOfReleasedURLsAreCrowdedOut(t *testing.T) {
	all, s := keysFrom("a", "z"), &State{}
	for url := uint64(1); url <= 300; url++ {
		s = s.WithWitnessed(&wire.Witness{End: url, Url: url, Chain: 1}, all)
	}
	require.True(t, s.HasWitnessed(1, all))
	s = s.WithWitnessed(&wire.Witness{End: 301, Url: 301, Chain: 1, UnneededBefore: 200}, all)
	require.True(t, s.HasWitnessed(200, all))
	require.Len(t, s.Witnessed, 102+maxReleased)
}

func TestRecordsOfOneEndCountTogetherWhateverTheirKeys(t *testing.T) {
	all, part := keysFrom("a", "z"), keysFrom("b", "c")
	for _, order := range [][]span.Span{{all, part}, {part, all}} {
		s := (&State{}).WithWitnessed(&wire.Witness{End: 10, Chain: 2}, order[0]).WithWitnessed(&wire.Witness{End: 10, Chain: 1}, order[1])
		require.True(t, s.HasWitnessed(10, all))
	}
}

func TestFullBackupKeepsTheRecordOfARivalThatEndsBeforeItsParent(t *testing.T) {
	all, s := keysFrom("a", "z"), &State{}
	for _, link := range []*wire.Witness{
		{End: 10, Chain: 1}, {End: 20, Parent: 10, Chain: 2}, {End: 30, Parent: 10, Chain: 1}, {End: 40, Parent: 30, Chain: 2},
	} {
		s = s.WithWitnessed(link, all)
	}
	require.True(t, s.HasWitnessed(20, all))
}

func TestRangeKeepsTheRecordsOfAFewChains(t *testing.T) {
	all, s := keysFrom("a", "z"), &State{}
	for number := uint32(1); number <= 100; number++ {
		s = s.WithWitnessed(&wire.Witness{End: uint64(number), Parent: uint64(number - 1), Chain: number}, all)
	}
	require.True(t, s.HasWitnessed(100-keptChains, all))
	require.Len(t, s.Witnessed, 1+keptChains)
}
