package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

func TestRangeIsRecoveredWhileAnyOfItsKeysHasHistoryFromBefore(t *testing.T) {
	state := func(start, end string, oldest uint64) *State {
		return &State{Range: &wire.Descriptor{Start: keys.User([]byte(start)), End: keys.User([]byte(end))}, Oldest: oldest, LostUntil: 50}
	}
	require.Zero(t, state("a", "b", 60).Recovered())
	require.EqualValues(t, 50, state("a", "b", 60).Absorb(state("b", "c", 10)).Recovered())
	require.EqualValues(t, 50, state("a", "b", 10).Absorb(state("b", "c", 60)).Recovered())
	require.Zero(t, state("a", "b", 60).Absorb(state("b", "c", 55)).Recovered())
}

func TestRestoreLeavesOutcomesUnknownButIsNoLoss(t *testing.T) {
	left := &State{Range: &wire.Descriptor{Start: keys.User([]byte("a")), End: keys.User([]byte("b"))}, Oldest: 10}
	right := &State{Range: &wire.Descriptor{Start: left.Range.End, End: keys.User([]byte("c"))}, Oldest: 60, RestoredUntil: 50}
	merged := left.Absorb(right)
	require.EqualValues(t, 50, merged.OutcomesFrom())
	require.Zero(t, merged.Recovered())
	require.Equal(t, Own, merged.Eras().Refusing(WriteOn, 40, merged.Range.Span()).Cause)
}

func TestLossStaysWithItsKeysThroughMergesAndSplits(t *testing.T) {
	key := func(name string) []byte { return keys.User([]byte(name)) }
	state := func(start, end string, lost uint64) *State {
		return &State{Range: &wire.Descriptor{Start: key(start), End: key(end)}, Oldest: 10, LostUntil: lost}
	}
	refusedUntil := func(s *State, names ...string) (times []uint64) {
		for _, name := range names {
			times = append(times, s.Eras().Refusing(FollowFrom, 20, span.Key(key(name))).Until)
		}
		return times
	}
	merged := state("a", "b", 0).Absorb(state("b", "c", 0).Absorb(state("c", "d", 50))).Absorb(state("d", "e", 30))
	require.Equal(t, []uint64{0, 0, 50, 30}, refusedUntil(merged, "a", "b", "c", "d"))
	require.Len(t, merged.Spared, 2, "neighbours that lost alike are joined")
	require.EqualValues(t, 50, merged.RecoveredIn(span.Span{Start: key("b"), End: key("c1")}))

	left, right := merged.Split(key("b1"), 2, false)
	require.Equal(t, []uint64{0, 0}, refusedUntil(left, "a", "b"))
	require.Equal(t, []uint64{0, 50, 30}, refusedUntil(right, "b1", "c", "d"))
	require.Equal(t, []uint64{0, 0, 50, 30}, refusedUntil(left.Absorb(right), "a", "b", "c", "d"))

	require.False(t, merged.HasNotedLoss(40), "a frozen range leaves it to its neighbour to note that their disks went back")
	merged.WentBack(40)
	require.True(t, merged.HasNotedLoss(40))
	require.Equal(t, []uint64{40, 40, 50, 40}, refusedUntil(merged, "a", "b", "c", "d"))

	merged.Oldest = 60
	require.Empty(t, merged.Absorb(&State{Range: state("e", "f", 0).Range, Oldest: 60}).Spared, "the loss has left the history")
}
