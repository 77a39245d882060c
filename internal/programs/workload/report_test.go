package workload

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestNodeCPUAddsUpAcrossARestart(t *testing.T) {
	cpu := nodeCPU{last: map[int]float64{}}
	for _, seconds := range []float64{10, 12, 1, 3} {
		cpu.observe(1, seconds)
		cpu.observe(2, 5)
	}
	require.InDelta(t, 12+3+5, cpu.total, 1e-9)
}

func TestOnlyAFaultlessRunHasFigures(t *testing.T) {
	r := &run{ledger: ledger.New(nil, ledger.Config{Prefix: "run/", Shipments: 6, Ranges: 6})}
	r.report.Figures = &Figures{}
	fields := func(err error) (fields map[string]any) {
		text, err := json.Marshal(r.conclude(err))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &fields))
		return fields
	}
	for _, name := range []string{"violations", "row_ops_per_s", "row_ops_per_core_s", "read_p99_ms", "txn_p99_ms", "lease_moves", "restores_checked"} {
		require.Contains(t, fields(nil), name)
	}
	require.NotContains(t, fields(errors.New("a backup failed")), "row_ops_per_s")

	r.ledger.Violatef("a stale read")
	require.NotContains(t, fields(nil), "row_ops_per_core_s")
	require.EqualValues(t, 1, fields(nil)["violations"])
	require.Contains(t, r.conclude(nil).String(), "a stale read")
}

func TestARunThatIsBrokenOffKeepsItsLatencies(t *testing.T) {
	r := &run{ledger: ledger.New(nil, ledger.Config{Prefix: "run/", Shipments: 6, Ranges: 6})}
	r.report.Figures = &Figures{BySecond: BySecond{ReadP99: []float64{8, 900}}}
	require.Nil(t, r.conclude(nil).Unchecked)

	failure := errors.New("a backup failed")
	report := r.conclude(failure)
	require.Equal(t, []float64{8, 900}, report.Unchecked.BySecond.ReadP99)
	require.Contains(t, report.String(), "a backup failed")
	require.NotContains(t, report.String(), "every answer")

	r.ledger.Violatef("a stale read")
	require.Nil(t, r.conclude(failure).Unchecked)
}

// absent answers no get while it is down.
type absent struct {
	ledger.Store
	down *atomic.Bool
}

func (a absent) Get(context.Context, []byte) (ledger.Row, error) {
	if a.down.Load() {
		return ledger.Row{}, errors.New("the node is away")
	}
	return ledger.Row{}, nil
}

func TestLimitsAreJudgedWithNoSecondLeftOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var down atomic.Bool
		l := ledger.New(absent{down: &down}, ledger.Config{Prefix: "run/", Shipments: 6, Ranges: 6, Mix: ledger.Mix{HeadersOnly: true}})
		traffic := l.Start(t.Context(), 100)
		time.Sleep(9 * time.Second)
		calm := traffic.Disturb()
		down.Store(true)
		time.Sleep(time.Second)
		down.Store(false)
		calm()
		report := Report{DisturbedSeconds: 1}
		report.measured(100, time.Now(), traffic.Stop(), cpuSeconds{})
		require.False(t, report.WithinLimits)
		require.Positive(t, report.Misses)
		require.Equal(t, report.Disturbed.Misses, report.Misses)
		require.Zero(t, report.Calm.ReadP99)
	})
}
