package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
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
