package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
)

// S11: a holder of protocol 6 takes no answer for "cannot tell", and would let the time pass.
func TestOldHolderIsToldThatNoNodeRanBeforeTheRun(t *testing.T) {
	present := run.Run{ID: 1, Began: 100}
	s := &Server{Run: func() run.Run { return present }}
	for at, want := range map[hlc.Timestamp]*wire.IdleResponse{
		99:  {WasDown: true, During: &wire.Period{Until: 99}},
		100: {During: &wire.Period{From: 100, Until: hlc.Max}},
	} {
		got, err := s.answerCheck(t.Context(), &wire.IdleRequest{RunningAt: at})
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	present = run.Run{}
	_, err := s.answerCheck(t.Context(), &wire.IdleRequest{RunningAt: 100})
	require.True(t, api.HasCode(err, api.Code_UNAVAILABLE))
}
