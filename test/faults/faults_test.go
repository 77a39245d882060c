package main

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/test/short"
)

func TestMain(m *testing.M) {
	runAsChild()
	m.Run()
}

// TestSlice is a short run of the command. It asserts no time limit, so a slow machine only meets fewer faults.
func TestSlice(t *testing.T) {
	short.Skip(t)
	totals, err := run(t.Context(), options{
		seed: 1, duration: 40 * time.Second, round: 20 * time.Second, nodes: 4, clients: 8, pause: 10 * time.Millisecond,
		dir: filepath.Join(t.TempDir(), "run"),
	}, t.Output())
	require.NoError(t, err)
	require.NotEmpty(t, totals.faults)
	require.NotEmpty(t, totals.recoveries)
	t.Log("reads that took a hedge's answer:", probe.Count("hedge_came_first"))
	require.Positive(t, probe.Count("hedge_came_first"))
	for _, call := range []string{"put ok", "append ok", "scan ok", "backup ok", "restore ok", "versions ok"} {
		require.Positive(t, totals.calls[call], call)
	}
}

func TestHarshSlice(t *testing.T) {
	short.Skip(t)
	relayed := func() uint64 { return probe.Counts()["relay_chosen_for_a_call"] }
	before := relayed()
	totals, err := run(t.Context(), options{
		seed: 1, duration: 15 * time.Second, round: 15 * time.Second, nodes: 4, clients: 8, pause: 10 * time.Millisecond,
		harsh: true, only: "disk-bad-sector,disk-write-errors,disk-old-recent,lost-replies", dir: filepath.Join(t.TempDir(), "run"),
	}, t.Output())
	require.NoError(t, err)
	require.NotEmpty(t, totals.faults)
	require.Greater(t, relayed(), before)
}

func TestASeedFixesTheOrderOfFaults(t *testing.T) {
	order := func(seed uint64) (names []string) {
		d := deck{all: allFaults(), rand: rand.New(rand.NewPCG(seed, 0))}
		for range d.all {
			f, _ := d.deal()
			names = append(names, f.name)
		}
		return names
	}
	require.Equal(t, order(1), order(1))
	require.NotEqual(t, order(1), order(2))
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(order(1)))), len(allFaults()), "each comes once before any repeats")
}

func TestEveryFaultIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../test/README.md")
	require.NoError(t, err)
	for _, f := range allFaults() {
		require.True(t, strings.Contains(string(manual), "`"+f.name+"`"), f.name)
	}
}

func TestASlowFailoverFailsTheRun(t *testing.T) {
	totals := newTotals()
	totals.failovers["failover-kill"] = []time.Duration{time.Second, 3100 * time.Millisecond}
	require.ErrorContains(t, totals.checkFailovers(3*time.Second), "3.1s")
	require.NoError(t, totals.checkFailovers(0))
}

func TestASlowRecoveryFailsTheRun(t *testing.T) {
	totals := newTotals()
	totals.addRecovery("kill-all", 6*time.Second)
	totals.addRecovery("pause", 0)
	require.ErrorContains(t, totals.checkFailovers(3*time.Second), "after kill-all")
	require.NoError(t, totals.checkFailovers(0))
}
