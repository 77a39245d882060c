package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovedCallGoesBeforeOtherNewOnesAndOverdrawsNothing(t *testing.T) {
	var now time.Duration
	w := NewWindow[*call](OneCall, func() time.Duration { return now })
	paced, moved := &call{}, &call{}
	require.Equal(t, Send, w.Offer(&call{}, 1, Fresh))
	require.Equal(t, Wait, w.Offer(paced, 1, Paced))
	require.Equal(t, Wait, w.Offer(moved, 1, Moved))
	require.Equal(t, Send, w.Offer(&call{}, 1, Begun))
	w.Release(1)

	now += standingAfter
	shed, _ := w.Tick(Shedding)
	require.Empty(t, shed)
	for _, want := range []*call{moved, paced} {
		_, early := w.Next()
		require.False(t, early)
		w.Release(1)
		next, _ := w.Next()
		require.Same(t, want, next)
	}
}
