package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

func TestRangeIsRecoveredWhileAnyOfItsKeysHasHistoryFromBefore(t *testing.T) {
	state := func(start, end string, oldest uint64) *State {
		return &State{Range: &wire.Descriptor{Start: keys.User([]byte(start)), End: keys.User([]byte(end))}, Oldest: oldest, KnownFrom: 50}
	}
	require.Zero(t, state("a", "b", 60).Recovered())
	require.EqualValues(t, 50, state("a", "b", 60).Absorb(state("b", "c", 10)).Recovered())
	require.EqualValues(t, 50, state("a", "b", 10).Absorb(state("b", "c", 60)).Recovered())
	require.Zero(t, state("a", "b", 60).Absorb(state("b", "c", 55)).Recovered())
}
