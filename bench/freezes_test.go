package main

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFreezesTakeTheirShareAndNeverOverlap(t *testing.T) {
	const duration = time.Hour
	plan := freezes(rand.New(rand.NewPCG(1, 1)), 0.33, 20*time.Millisecond, 300*time.Millisecond, duration)
	plan = with(plan, absence{from: time.Minute, until: time.Minute + 4*time.Second, killed: true})
	var lost, last time.Duration
	for _, a := range plan {
		require.LessOrEqual(t, last, a.from)
		lost, last = lost+a.until-a.from, a.until
	}
	require.InDelta(t, 0.33, float64(lost)/float64(duration), 0.01)
	require.Contains(t, plan, absence{from: time.Minute, until: time.Minute + 4*time.Second, killed: true})
	require.Empty(t, freezes(nil, 0, 1, 1, duration))
}

func TestPhasesAreRefusedUnlessEveryWordIsKnown(t *testing.T) {
	p, err := parsePhase("noisy+freeze=2ms-40ms+kill")
	require.NoError(t, err)
	require.Equal(t, phase{name: "noisy+freeze=2ms-40ms+kill", others: 0.08, worst: 0.33, least: 2 * time.Millisecond, most: 40 * time.Millisecond, kill: true}, p)
	for _, wrong := range []string{"", "noisy+", "quiet", "freeze=40ms-2ms", "freeze=2-40"} {
		_, err := parsePhase(wrong)
		require.Error(t, err, wrong)
	}
}
