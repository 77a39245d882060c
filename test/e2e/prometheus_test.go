//go:build prometheus

package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrometheusAnswersTheDashboardAndRaisesTheAlerts(t *testing.T) {
	dir := t.TempDir()
	start(t, "dev", "--nodes", "3", "--dir", dir, "--port", "0")
	c := awaitCluster(t, dir)
	waybill := func(args ...string) *process {
		return start(t, append(args, "--endpoints", strings.Join(c.Endpoints, ","))...)
	}
	ask := startPrometheus(t, c)
	raised := func(alert string) func() bool {
		return func() bool { return ask(`ALERTS{alertname="`+alert+`"}`) > 0 }
	}
	eventually(t, "the lack of a backup is noticed", raised("WaybillNoBackup"))
	require.False(t, raised("WaybillImportUndecided")())

	rows := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(rows, []byte("key,value\nimported,1\n"), 0o600))
	waybill("import", "run", rows, "--hold").requireExit(0)
	waybill("backup", "create", c.BackupURL).requireExit(0)
	eventually(t, "the held import is noticed", raised("WaybillImportUndecided"))
	eventually(t, "the backup is noticed", func() bool { return !raised("WaybillNoBackup")() })

	waybill("put", "k", "v", "--id", "once").requireExit(0)
	waybill("put", "k", "another", "--id", "once").requireExit(1)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../deploy/dashboard.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	variables := strings.NewReplacer("$job", "waybill", "$__rate_interval", "10m")
	for _, panel := range dashboard.Panels {
		for _, query := range panel.Targets {
			eventually(t, query.Expr, func() bool { return ask(variables.Replace(query.Expr)) > 0 })
		}
	}

	require.Zero(t, ask("prometheus_rule_evaluation_failures_total > 0"))
	require.NotZero(t, ask("prometheus_rule_evaluations_total > 0"))
	require.NoError(t, syscall.Kill(c.Nodes[0].PID, syscall.SIGKILL))
	eventually(t, "the dead node is noticed", raised("WaybillNodeDown"))
	eventually(t, "its ranges are noticed", raised("WaybillRangesUnderReplicated"))
	require.NoError(t, syscall.Kill(c.Nodes[1].PID, syscall.SIGKILL))
	eventually(t, "the lost majority is noticed", raised("WaybillRangesUnavailable"))
}

// startPrometheus returns a function that counts the series in a query's answer.
func startPrometheus(t *testing.T, c cluster) func(query string) int {
	dir := t.TempDir()
	rules, err := filepath.Abs("../../deploy/alerts.yml")
	require.NoError(t, err)
	// Prometheus cannot say which port it was given, so it takes this one at another address.
	held, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { held.Close() })
	address := strings.Replace(held.Addr().String(), "127.0.0.1", "127.0.0.90", 1)
	config := fmt.Sprintf(`{global: {scrape_interval: 3s, evaluation_interval: 1s}, rule_files: [%q], scrape_configs: [
  {job_name: waybill, static_configs: [{targets: [%q, %q, %q]}]}, {job_name: self, static_configs: [{targets: [%q]}]}]}`,
		rules, c.Nodes[0].HTTP, c.Nodes[1].HTTP, c.Nodes[2].HTTP, address)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "config.yml"), []byte(config), 0o600))
	server := startProgram(t, "prometheus", "--config.file", filepath.Join(dir, "config.yml"), "--storage.tsdb.path", dir, "--web.listen-address", address)
	eventually(t, "Prometheus serves", func() bool { return strings.Contains(server.stderr.String(), "ready to receive") })
	return func(query string) int {
		resp, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
		require.NoError(t, err)
		defer resp.Body.Close()
		var answer struct {
			Error string
			Data  struct{ Result []any }
		}
		require.NoError(t, json.NewDecoder(resp.Body).Decode(&answer))
		require.Empty(t, answer.Error, query)
		return len(answer.Data.Result)
	}
}
