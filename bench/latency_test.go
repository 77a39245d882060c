package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

func TestDuringKeepsEveryRequestThatOverlapsAnEvent(t *testing.T) {
	between := func(from, to int64) period { return period{time.Unix(0, from), time.Unix(0, to)} }
	events := []period{between(10, 20), between(40, 50)}
	requests := []period{between(0, 9), between(5, 11), between(12, 13), between(19, 22), between(21, 39), between(30, 60), between(51, 52)}
	require.Equal(t, loadgen.Latencies{6, 1, 3, 30}, during(requests, events))
}
