package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// drill is a cluster with a few rows and a backup, on which a section of the runbook is tried.
type drill struct {
	*dev.Cluster
	t     *testing.T
	dir   string
	steps []string
	// sum is the fingerprint of the rows that it started with.
	sum string
}

func startDrill(t *testing.T, heading string) *drill {
	t.Parallel()
	d := &drill{Cluster: startCluster(t), t: t, dir: t.TempDir(), steps: blocks(t, "docs/tasks/runbook.md", heading)}
	d.run(`for i in 1 2 3 4; do waybill put shipment/$i packed; done; waybill range split shipment/3; waybill backup create "$URL"`)
	d.sum = d.run("waybill fingerprint")
	return d
}

func startCluster(t *testing.T) *dev.Cluster {
	c, err := dev.Start(context.Background(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3, Spares: 2, Cache: "8MiB"})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func (d *drill) run(commands string, variables ...string) string {
	d.t.Helper()
	return paste(d.t, d.dir, commands, append([]string{"URL=" + d.BackupURL(), "WAYBILL_ENDPOINTS=" + strings.Join(d.Endpoints(), ",")}, variables...)...)
}

func (d *drill) refused(command, code string) {
	d.t.Helper()
	require.Contains(d.t, d.run("! "+command), code)
}

func (d *drill) start(n *dev.Node) {
	require.NoError(d.t, n.Start())
	d.awaitReady(n)
}

func (d *drill) awaitReady(n *dev.Node) {
	ctx, cancel := context.WithTimeout(d.t.Context(), patience)
	defer cancel()
	require.NoError(d.t, n.AwaitReady(ctx))
}

func (d *drill) destroy(n *dev.Node) {
	n.Kill()
	require.NoError(d.t, os.RemoveAll(n.Store))
}

// replace follows the section on a lost node.
func (d *drill) replace(node int, with *dev.Node) {
	d.start(with)
	d.run(blocks(d.t, "docs/tasks/runbook.md", "Lost node")[0], "NODE="+strconv.Itoa(node))
}

func (d *drill) requireWhole() {
	d.t.Helper()
	d.run("until waybill status; do sleep 0.2; done")
	require.Equal(d.t, d.sum, d.run("waybill fingerprint"))
}

func TestRunbookLostNode(t *testing.T) {
	d := startDrill(t, "Lost node")
	d.Nodes[0].Kill()
	d.start(d.Nodes[0])
	d.requireWhole()
	d.destroy(d.Nodes[1])
	d.start(d.Nodes[1])
	d.requireWhole()
	d.destroy(d.Nodes[2])
	d.replace(3, d.Spares[0])
	d.requireWhole()
}

// One node stands for the zone. The simulator has the placement over real ones.
func TestRunbookLostZone(t *testing.T) {
	d := startDrill(t, "Lost zone")
	d.destroy(d.Nodes[2])
	d.start(d.Spares[0])
	d.run(d.steps[0], "NODES=3")
	d.requireWhole()
}

func TestRunbookAwaitedNode(t *testing.T) {
	d := startDrill(t, "Awaited node")
	for _, n := range d.Nodes {
		n.Kill()
	}
	require.NoError(t, d.Nodes[0].Start())
	require.NoError(t, d.Nodes[2].Start())
	d.run("until waybill status | grep 'waybill node abandon 2'; do sleep 0.2; done")
	d.run(d.steps[0], "NODE=2")
	require.Equal(t, d.sum, d.run("waybill fingerprint"))
	d.replace(2, d.Spares[0])
	d.requireWhole()
}

func TestRunbookLostMajority(t *testing.T) {
	d := startDrill(t, "Lost majority")
	d.destroy(d.Nodes[2])
	d.run("waybill put shipment/5 'in no backup'")
	d.sum = d.run("waybill fingerprint")
	d.Nodes[1].Kill()
	eventually(t, "the ranges are listed", func() bool { return strings.Contains(d.run(d.steps[0]), "node 2 and node 3") })
	moved := d.Spares[1]
	require.NoError(t, os.Rename(d.Nodes[1].Store, moved.Store))
	require.NoError(t, moved.Start())
	d.run("until waybill status | grep 'waybill node abandon 3'; do sleep 0.2; done")
	d.run(blocks(t, "docs/tasks/runbook.md", "Awaited node")[0], "NODE=3")
	require.Equal(t, d.sum, d.run("waybill fingerprint"))

	d.awaitReady(moved) // Only once its address is recorded does an empty disk there count as node 2.
	d.destroy(moved)
	d.Nodes[0].Stop(patience)
	require.Contains(t, d.run(d.steps[1]+d.steps[2], "STORE="+d.Nodes[0].Store, "NODE=1", "LOST=2,3", "CHOICE=--keep-partial"), "writes up to")
	d.Nodes[0].SetJoin(d.Nodes[0])
	d.start(d.Nodes[0])
	require.NoError(t, moved.Start())
	d.Nodes[0].Stop(patience)
	d.Nodes[0].SetJoin(moved)
	d.start(d.Nodes[0])
	d.awaitReady(moved)
	d.replace(3, d.Spares[0])
	d.requireWhole()
	d.refused(`waybill backup create "$URL"`, "refused")
	d.run(`waybill backup release "$URL"`)
	require.Contains(t, d.run(`waybill backup create "$URL"; waybill backup fingerprint "$URL"`, "URL="+strings.Replace(d.BackupURL(), "?", "-new?", 1)), d.sum)
}

func TestRunbookLostCluster(t *testing.T) {
	d := startDrill(t, "Lost cluster")
	for _, n := range d.Nodes {
		d.destroy(n)
	}
	url := d.BackupURL()
	d.Cluster = startCluster(t)
	require.Contains(t, d.run(d.steps[0], "URL="+url, "NEW_URL="+d.BackupURL()), "\nchecked\n")
	d.requireWhole()
	require.Contains(t, d.run(`! waybill backup create "$URL"`, "URL="+url), "refused")
}

func TestRunbookFullDisk(t *testing.T) {
	if exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "small", t.TempDir()).Run() != nil {
		t.Skip("this needs a private mount, for a small file system")
	}
	d := startDrill(t, "Full disk")
	small := d.Nodes[2]
	d.destroy(small)
	small.Command = append([]string{"unshare", "-rm", "sh", "-c", `mkdir "$0" && mount -t tmpfs -o size=256m small "$0" && exec "$@"`, small.Store}, small.Command...)
	d.start(small)
	d.requireWhole()
	ballast := fmt.Sprintf("/proc/%d/root%s/ballast", small.PID(), small.Store)
	fill := func() {
		var disk syscall.Statfs_t
		require.NoError(t, syscall.Statfs(filepath.Dir(ballast), &disk))
		require.NoError(t, os.WriteFile(ballast, make([]byte, (disk.Bavail-disk.Blocks/25)*uint64(disk.Bsize)), 0o600))
		d.run("while waybill put shipment/1 packed; do sleep 0.2; done")
		d.refused("waybill put shipment/1 packed", "disk_full")
	}
	const resumes = "until waybill put shipment/1 packed; do sleep 0.2; done"

	fill()
	d.refused(`printf 'key,value\nk,v\n' | waybill import run - --rows 1`, "disk_full")
	d.run("waybill get shipment/1; waybill delete absent\n" + d.steps[0])
	require.NoError(t, os.Remove(ballast))
	d.run(resumes)

	fill()
	small.Stop(patience)
	d.run(resumes)
	d.replace(3, d.Spares[0])
	d.requireWhole()
}

func TestRunbookBackupStorageDown(t *testing.T) {
	d := startDrill(t, "Backup storage down")
	otherURL := "OTHER_URL=s3://backups/meanwhile?endpoint=" + serveBlobs(t, t.TempDir())

	d.Blob.Kill()
	at := strings.TrimSpace(d.run("waybill put shipment/1 loaded"))
	d.run(`waybill backup schedule set "$URL"; waybill put shipment/1 delivered`)
	d.run(`until waybill backup schedule list | grep failed; do sleep 0.5; done`)
	require.Contains(t, d.run(d.steps[0], otherURL), "cannot reach")
	require.NoError(t, d.Blob.Start())
	d.run(d.steps[1], otherURL)
	require.Equal(t, 1, strings.Count(d.run(`waybill backup windows "$URL" --json`), "\n"))
	require.Equal(t, "loaded\n", d.run(`waybill backup get "$URL" shipment/1 --as-of `+at))
}

func TestRunbookAccidentalDelete(t *testing.T) {
	d := startDrill(t, "Accidental delete")
	before := "T=" + strings.TrimSpace(d.run("waybill now"))
	d.run(`waybill delete shipment/1; waybill put shipment/2 wrong; printf 'key,value\nshipment/9,v\n' | waybill import run - --rows 1`)
	d.run(d.steps[0], before)
	d.requireWhole()

	d.run(`waybill delete shipment/1; waybill put shipment/2 right; waybill backup create "$URL"`)
	d.run(d.steps[1], before)
	require.Equal(t, "shipment/1\tpacked\nshipment/2\tright\n", d.run("waybill scan --limit 2"))
}
