package e2e

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkloadSpreadOverSeveralClients(t *testing.T) {
	dir := t.TempDir()
	start(t, "dev", "--dir", dir, "--port", "0")
	c := awaitCluster(t, dir)
	// clients returns the report, which all of them print.
	clients := func(exit int, args ...string) (report map[string]any) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		var all []*process
		for i := range 3 {
			all = append(all, start(t, slices.Concat([]string{"workload"}, args, []string{
				"--json", "--endpoints", c.Endpoints[0], "--meet", listener.Addr().String(),
				"--client", fmt.Sprintf("%d/3", i), "--record", filepath.Join(dir, fmt.Sprint("record-", i)),
			})...))
		}
		for _, p := range all {
			p.requireExit(exit).decode(&report)
			require.Equal(t, all[0].stdout.String(), p.stdout.String())
		}
		return report
	}
	ledger := func(args ...string) []string {
		return append([]string{"ledger", "--shipments", "300", "--ranges", "12", "--duration", "1s"}, args...)
	}

	loaded := clients(0, ledger("--quiet", "--load-by-import", "--rate", "200", "--probes", "50", "--reopen-at", "500ms")...)
	require.GreaterOrEqual(t, loaded["rows_compared"], 300.0*7)
	require.Positive(t, loaded["requests"])
	require.Zero(t, loaded["misses"])
	require.Positive(t, loaded["probes"].(map[string]any)["count"])

	loud := clients(0, ledger("--rate", "200", "--lease-moves", "10", "--skip", "restores", "--backup-url", c.BackupURL)...)
	require.Equal(t, loaded["prefix"], loud["prefix"])
	require.EqualValues(t, 1, loud["imports_committed"])
	for _, moment := range []string{"1", "4", "7"} {
		require.EqualValues(t, 1, clients(0, "restore", "--moment", moment)["restores_checked"])
	}

	narrow := clients(0, "restore", "--moment", "2", "--imports-only")["rows_compared"]
	require.Greater(t, narrow, 50.0*6)
	require.Less(t, narrow, loud["rows_compared"].(float64)/2)

	require.Equal(t, narrow, clients(0, "restore", "--moment", "2", "--imports-only", "--compare-only")["rows_compared"])

	// Only the last client reads this key, and all of them fail.
	start(t, "put", fmt.Sprint(loud["prefix"], "d/002/stray"), "row", "--endpoints", c.Endpoints[0]).requireExit(0)
	spoilt := clients(1, ledger("--quiet", "--rate", "200")...)
	require.EqualValues(t, 1, spoilt["violations"])
	require.NotContains(t, spoilt, "row_ops_per_s")
}
