package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const standbyPage = "docs/tasks/standby.md"

// follow pastes a section of the standby's page, for a primary that backs up to a URL, and its standby.
func follow(heading string, primary, standby *drill, url, newURL string) string {
	return primary.run(blocks(primary.t, standbyPage, heading)[0], "OLD="+primary.endpoints(), "NEW="+standby.endpoints(), "URL="+url, "NEW_URL="+newURL)
}

// awaitSame returns once a standby has what its primary has.
func awaitSame(primary, standby *drill, url string) {
	primary.run(`waybill backup create "$URL"`, "URL="+url)
	standby.run(`until test "$(waybill fingerprint)" = "$SUM"; do sleep 0.2; done`, "SUM="+primary.run(`printf %s "$(waybill fingerprint)"`))
}

func TestStandbysPageWorksWhenPasted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a, b := &drill{Cluster: startCluster(t), t: t, dir: dir}, &drill{Cluster: startCluster(t), t: t, dir: dir}
	first, second, third := a.BackupURL(), b.BackupURL(), strings.Replace(a.BackupURL(), "?", "-third?", 1)
	saved := func(name string) string {
		file, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		return string(file)
	}
	a.run("waybill put shipment/1 packed")
	require.Contains(t, follow("Start", a, b, first, ""), "following")
	b.refused("waybill put shipment/2 early", "read_only")

	require.Contains(t, follow("Drill", a, b, first, ""), "1 later versions were given up")
	require.Contains(t, saved("drill.jsonl"), `"key":"drill/1"`)
	require.Contains(t, b.run(`waybill standby start "$URL" --rejoin --given-up drill.jsonl --json`, "URL="+first), `"given_up":1`)
	require.Contains(t, saved("drill.jsonl"), `"key":"drill/1"`, "a repeat leaves the file")

	a.run(`waybill backup schedule set "$URL" --every 1h; waybill put shipment/2 'in no link yet'`)
	sum := a.run("waybill fingerprint")
	b.refused("waybill standby promote", "--switch")
	follow("Switch", a, b, first, "")
	require.Equal(t, sum, b.run("waybill fingerprint"))
	a.refused("waybill put shipment/3 late", "read_only")
	require.Contains(t, a.run("waybill events"), "has taken over")
	require.Contains(t, b.run("waybill standby promote --switch --json"), `"fenced":true`)
	b.run("waybill put shipment/3 'after the switch'")
	require.Contains(t, follow("Rejoin", a, b, first, second), "nothing was given up")
	awaitSame(b, a, second)

	b.Blob.Kill() // so that no link has the write
	b.run("waybill put shipment/4 lost")
	for _, n := range b.Nodes {
		n.Kill()
	}
	require.NoError(t, b.Blob.Start())
	follow("Take over", b, a, second, "")
	for _, n := range b.Nodes {
		require.NoError(t, n.Start())
	}
	b.refused("waybill put shipment/5 late", "read_only")
	b.refused(`waybill standby start "$URL" --rejoin --given-up given-up.jsonl`, "exists")
	b.run("rm given-up.jsonl")
	require.Contains(t, follow("Rejoin", b, a, second, third), "1 later versions were given up")
	awaitSame(a, b, third)
	b.refused("waybill get shipment/4", "not_found")
	a.run("waybill import run given-up.jsonl")
	require.Contains(t, a.run("waybill get shipment/4"), "lost")
}
