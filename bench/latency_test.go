package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentileNeverRoundsDown(t *testing.T) {
	l := latencies{40, 10, 30, 20}
	for p, want := range map[float64]time.Duration{0: 10, 50: 20, 51: 30, 99: 40, 100: 40} {
		require.Equal(t, want, l.percentile(p), p)
	}
}

func TestDuringKeepsEveryRequestThatOverlapsAnEvent(t *testing.T) {
	between := func(from, to int64) period { return period{time.Unix(0, from), time.Unix(0, to)} }
	events := []period{between(10, 20), between(40, 50)}
	requests := []period{between(0, 9), between(5, 11), between(12, 13), between(19, 22), between(21, 39), between(30, 60), between(51, 52)}
	require.Equal(t, latencies{6, 1, 3, 30}, during(requests, events))
}
