package cores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleIsTheLesserOfTheMachinesAndOfTheQuotas(t *testing.T) {
	before := usage{at: time.Now(), own: 5, idle: 7, busy: 9}
	idle := func(own, idle, busy float64) float64 {
		return usage{before.at.Add(time.Second), before.own + own, before.idle + idle, before.busy + busy}.idleSince(before, 4)
	}
	require.InDelta(t, 0.25, idle(1, 1, 3), 1e-9, "other programs")
	require.InDelta(t, 0.25, idle(3, 29, 3), 1e-9, "a quota")
	require.InDelta(t, 0.5, idle(1, 1, 1), 1e-9, "half is stolen")
	require.InDelta(t, 0.75, idle(1, 0, 0), 1e-9, "nothing is known of the machine")
}
