package workload

import (
	"math"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

func TestWaitForACoreIsThatOfTheLastSecondAlone(t *testing.T) {
	waits := func(counts ...uint64) *metrics.Float64Histogram {
		return &metrics.Float64Histogram{Counts: counts, Buckets: []float64{math.Inf(-1), 0.001, 0.02, math.Inf(1)}}
	}
	require.Equal(t, 20*time.Millisecond, p99Between(waits(9000, 0, 0), waits(9090, 8, 2)))
	require.Equal(t, time.Millisecond, p99Between(waits(0, 0, 500), waits(90, 9, 501)))
	require.Zero(t, p99Between(waits(1, 1, 1), waits(1, 1, 1)))
}

func TestReportNamesTheClientThatWasShortOfCPU(t *testing.T) {
	roomy, short := roomOf(loadgen.Latencies{time.Millisecond}), roomOf(loadgen.Latencies{time.Second, time.Millisecond, time.Second})
	require.NotContains(t, Report{Figures: &Figures{ByClient: []Room{roomy, roomy}}}.String(), "short of CPU")
	require.Contains(t, Report{Figures: &Figures{ByClient: []Room{roomy, short}}}.String(), "1 of 2 clients were short of CPU, client 1 for 2 s")
}
