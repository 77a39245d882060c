package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemo(t *testing.T) {
	demo := start(t, "demo", "--json").requireExit(0)
	var report map[string]any
	demo.decode(&report)
	require.EqualValues(t, 0, report["violations"])
	for field, least := range map[string]float64{
		"lease_moves": 100, "restores_checked": 7, "backups": 3, "imports_aborted": 1, "imports_committed": 1,
		"nodes_killed": 1, "nodes_cut_off": 1, "rows_purged": 1, "rows_compared": 100_000,
		"row_ops_per_s": 1, "row_ops_per_core_s": 1, "read_p99_ms": 0.01, "txn_p99_ms": 0.01,
	} {
		require.GreaterOrEqual(t, report[field], least, field)
	}
	demo.requireCleanedUp()
}

func TestDemoCleansUpWhenInterrupted(t *testing.T) {
	demo := start(t, "demo")
	c := awaitCluster(t, filepath.Join(demo.temp, "*"))
	eventually(t, "traffic starts", func() bool { return strings.Contains(demo.stderr.String(), "sending") })
	demo.interrupt().requireExit(1).requireCleanedUp()
	require.Empty(t, demo.stdout.String())
	c.requireGone(t)
}

func TestDemoNamesTheNodeThatCrashedUnderTraffic(t *testing.T) {
	demo := start(t, "demo")
	c := awaitCluster(t, filepath.Join(demo.temp, "*"))
	eventually(t, "traffic starts", func() bool { return strings.Contains(demo.stderr.String(), "sending") })
	require.NoError(t, syscall.Kill(c.Nodes[0].PID, syscall.SIGKILL))
	require.Contains(t, demo.requireExit(1).stderr.String(), "ended (signal: killed). Its log ends")
}

func TestWorkloadInSeveralProcesses(t *testing.T) {
	run := start(t, "workload", "ledger", "--json", "--nodes", "3", "--processes", "3", "--handles", "4",
		"--quiet", "--shipments", "300", "--ranges", "6", "--duration", "2s", "--rate", "600").requireExit(0)
	var report map[string]any
	run.decode(&report)
	require.InDelta(t, 600, report["requests_per_s"], 120, "the requests of all three count")
	require.EqualValues(t, 0, report["violations"])
	run.requireCleanedUp()
}

func TestWorkloadOnARunningCluster(t *testing.T) {
	dir := t.TempDir()
	start(t, "dev", "--dir", dir, "--port", "0")
	c := awaitCluster(t, dir)
	workload := func(args ...string) *process {
		return start(t, append([]string{"workload", "ledger", "--json", "--endpoints", c.Endpoints[0],
			"--shipments", "300", "--ranges", "6", "--duration", "2s", "--rate", "200"}, args...)...)
	}
	var report map[string]any
	loud := workload("--seed", "5", "--lease-moves", "10").requireExit(0)
	loud.decode(&report)
	loud.requireCleanedUp()
	require.Equal(t, "5", report["seed"])
	require.EqualValues(t, 7, report["restores_checked"])
	require.EqualValues(t, 0, report["nodes_killed"])

	workload("--mix", "simple", "--quiet").requireExit(0).decode(&report)
	require.EqualValues(t, 0, report["lease_moves"])
	require.Positive(t, report["row_ops_per_s"])

	// A row that the clients did not write voids the run.
	spoilt := workload("--quiet", "--duration", "5s")
	eventually(t, "the run names its prefix", func() bool { return strings.Contains(spoilt.stderr.String(), "ledger-") })
	_, prefix, _ := strings.Cut(spoilt.stderr.String(), " under ")
	prefix, _, _ = strings.Cut(prefix, `"`)
	start(t, "put", prefix+"stray", "row", "--endpoints", c.Endpoints[0]).requireExit(0)
	report = nil
	spoilt.requireExit(1).decode(&report)
	require.EqualValues(t, 1, report["violations"])
	require.NotContains(t, report, "row_ops_per_s")

	for _, wrong := range [][]string{
		{"--mix", "other"}, {"--rate", "0"}, {"--shipments", "-1"}, {"--ranges", "301"}, {"--duration", "0s"},
		{"--backup-url", "/var/backups"}, {"--nodes", "3"}, {"--dir", dir}, {"--processes", "2"},
	} {
		workload(wrong...).requireExit(2)
	}
}
