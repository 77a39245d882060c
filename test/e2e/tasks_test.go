package e2e

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// startAlone starts a cluster of one node, which is enough for the tasks that concern only data.
func startAlone(t *testing.T) *drill {
	c, err := dev.Start(context.Background(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 1, Cache: "8MiB"})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return &drill{Cluster: c, t: t, dir: t.TempDir()}
}

// all returns every shell block of a page, as one script.
func all(t *testing.T, page string) string { return strings.Join(blocks(t, page, ""), "") }

// now returns the variable T, at the cluster's present.
func (d *drill) now() string { return "T=" + strings.TrimSpace(d.run("waybill now")) }

// The tasks share a cluster, and each has keys of its own.
func TestTasksOnDataWorkWhenPasted(t *testing.T) {
	t.Parallel()
	shared := startAlone(t)
	for _, task := range []struct {
		page string
		play func(d *drill, commands string)
	}{
		{"docs/tasks/import.md", playImport},
		{"docs/tasks/bulk-changes.md", playBulkChanges},
		{"docs/tasks/indexes.md", playIndexes},
		{"docs/tasks/export.md", playExport},
		{"docs/tasks/changes.md", playChanges},
		{"docs/tasks/sinks.md", playSinks},
		{"docs/tasks/restore.md", playRestore},
		{"docs/tasks/drill.md", playDrills},
		{"docs/tasks/monitor.md", playMonitor},
		{"docs/tasks/backup.md", playBackup},
		{"docs/tasks/size.md", playSize},
	} {
		t.Run(filepath.Base(task.page), func(t *testing.T) {
			task.play(&drill{Cluster: shared.Cluster, t: t, dir: t.TempDir()}, all(t, task.page))
		})
	}
}

func playImport(d *drill, commands string) {
	require.Contains(d.t, d.run(commands), `{"id":"7","seq":"2","port":"Hull"}`)
	require.Equal(d.t, "stop/7/0001\nstop/7/0002\ncopy/7/1\ncopy/7/2\n", d.run("for p in stop copy; do waybill scan --keys-only --prefix $p/; done"))
}

func playBulkChanges(d *drill, commands string) {
	d.run("for key in visit/2026-10/1 session/1 order/1 rate/DEM; do waybill put $key old; done")
	d.run(commands)
	require.Equal(d.t, "session/1\norder/2\nrate/EUR\n", d.run("for p in visit session order rate; do waybill scan --keys-only --prefix $p/; done"))
}

func playIndexes(d *drill, commands string) {
	require.Equal(d.t, 2, strings.Count(d.run(commands), "shipment/8\t"), "both lookups find the row")
}

func playExport(d *drill, commands string) {
	d.run(`waybill put shipment/8 '{"kilos":12,"route":{"to":"Hull"}}'`)
	at := d.now()
	d.run(`waybill backup create "$URL"`)
	d.run(commands, at)
	require.Equal(d.t, `"rows":1`+"\n"+`"rows":0`+"\n", d.run(`cat day-1/_manifest.json day-2/_manifest.json | tr -d ' ' | grep -o '"rows":[0-9]*'`))
	require.FileExists(d.t, filepath.Join(d.dir, "audit", "_manifest.json"))
}

func playChanges(d *drill, commands string) {
	printed := d.run(commands)
	require.Equal(d.t, 1, strings.Count(printed, `"key"`), printed)
	require.Contains(d.t, printed, "delivered")
}

// untilSent ends a sink once it reports that its receiver has taken some versions.
const untilSent = `waybill() {
	: > report
	env waybill "$@" --json --report-every 100ms >> report &
	until grep -q '"versions":[1-9]' report; do kill -0 $!; sleep 0.1; done
	kill $!; wait $!
}
`

func playSinks(d *drill, commands string) {
	requireProgram(d.t, "openssl")
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "shipments"))
	require.NoError(d.t, err)
	defer brokers.Close()
	var posted output
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(&posted, r.Body) }))
	defer hook.Close()
	d.run("waybill put shipment/2 sent")
	d.run(untilSent+commands, "BROKER="+brokers.ListenAddrs()[0], "HOOK="+hook.URL)
	require.Contains(d.t, posted.String(), `"key":"shipment/2","value":"sent"`)
}

func playRestore(d *drill, commands string) {
	d.run("waybill put shipment/3 packed; waybill put customer/17/name right")
	at := d.now()
	d.run(`waybill put customer/17/name wrong; waybill backup create "$URL"`)
	sums := regexp.MustCompile(`\b[0-9a-f]{32}\b`).FindAllString(d.run(commands, at), -1)
	require.Len(d.t, sums, 4)
	require.Equal(d.t, []string{sums[2], sums[2]}, sums[:2], "the dry run and the restore print the fingerprint of the restored keys")
	require.Equal(d.t, "packed\nright\n", d.run("waybill get audit/shipment/3; waybill get customer/17/name"))
}

func playDrills(d *drill, _ string) {
	d.run("waybill put shipment/4 packed")
	for _, commands := range blocks(d.t, "docs/tasks/drill.md", "") {
		require.Contains(d.t, d.run(commands, "SPARE="+startAlone(d.t).Endpoints()[0]), "\nchecked\n")
	}
	d.run("waybill put shipment/4 loaded")
	d.refused("waybill get drill/1", "not_found")
}

func playMonitor(d *drill, commands string) {
	d.run("waybill put shipment/1 watched; until waybill status; do sleep 0.2; done")
	printed := d.run(blocks(d.t, "docs/tasks/runbook.md", "")[0] + commands)
	require.Contains(d.t, printed, "watched")
	require.Contains(d.t, printed, "partner")
	require.FileExists(d.t, filepath.Join(d.dir, "report.zip"))
}

func playBackup(d *drill, commands string) {
	requireProgram(d.t, "openssl")
	url := "URL=" + strings.Replace(d.BackupURL(), "?", "-other?", 1)
	d.run(commands, url)
	require.Equal(d.t, d.run("waybill fingerprint"), d.run(`waybill backup fingerprint "$URL"`, url))
}

func playSize(d *drill, commands string) {
	require.NoError(d.t, os.WriteFile(filepath.Join(d.dir, "sample.csv"), []byte("key,value\nsample/1,v\n"), 0o600))
	require.Contains(d.t, d.run(commands, "SHIPMENTS=100", "RATE=20", "TIME=1s"), "core-second")
}
