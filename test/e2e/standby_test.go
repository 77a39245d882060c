package e2e

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// startStandby returns a second cluster that follows the drill's backup.
func (d *drill) startStandby() *drill {
	s := &drill{Cluster: startCluster(d.t), t: d.t, dir: d.dir}
	s.run(`waybill standby start "$URL"`, "URL="+d.BackupURL())
	s.run("until waybill now; do sleep 0.2; done")
	return s
}

func (d *drill) endpoints() string { return strings.Join(d.Endpoints(), ",") }

// timeOf runs a command, and returns one of the times that it prints.
func (d *drill) timeOf(command, field string) string {
	var printed map[string]any
	require.NoError(d.t, json.Unmarshal([]byte(d.run(command+" --json")), &printed))
	return printed[field].(string)
}

// The ledger workload moves leases, and aborts and commits imports. Meanwhile nodes of both clusters and the blob server are killed.
func TestRunbookLostPrimary(t *testing.T) {
	d := startDrill(t, "Lost primary")
	s := d.startStandby()
	d.run(`waybill backup schedule set "$URL" --every 1s --full-every 8s`)
	workload := start(t, "workload", "ledger", "--endpoints", d.endpoints(), "--shipments", "300", "--ranges", "6", "--duration", "15s",
		"--rate", "200", "--lease-moves", "10", "--skip", "restores")
	seen := map[string]string{}
	look := func() {
		at := s.timeOf("waybill standby status", "applied")
		seen[at] = s.run("waybill fingerprint --as-of " + at)
	}
	for i := range 3 {
		for _, victim := range []*dev.Node{s.Nodes[i], d.Nodes[i]} {
			victim.Kill()
			look()
			d.start(victim)
		}
		d.Blob.Kill()
		time.Sleep(time.Second)
		look()
		require.NoError(t, d.Blob.Start())
		last := d.timeOf("waybill now", "timestamp")
		eventually(t, "the standby catches up", func() bool { return s.timeOf("waybill standby status", "applied") >= last })
	}
	workload.requireExit(0)
	look()
	require.Greater(t, len(seen), 3)
	for at, sum := range seen {
		require.Equal(t, d.run("waybill fingerprint --as-of "+at), sum, at)
	}

	for _, n := range d.Nodes {
		n.Kill()
	}
	s.Nodes[0].Kill()
	require.Contains(t, s.run(d.steps[0], "URL="+d.BackupURL(), "NEW_URL="+s.BackupURL()), "checked")
	s.run("waybill put shipment/5 'after the promotion'")

	for _, n := range d.Nodes {
		require.NoError(t, n.Start())
	}
	d.refused("waybill put shipment/5 late", "read_only")
	d.run("waybill standby unfence; until waybill put shipment/5 unfenced; do sleep 0.1; done")
}

// Both clusters and the blob server use TLS.
func TestStandbyUnderTLS(t *testing.T) {
	t.Parallel()
	admin, billing, dir := t.TempDir(), t.TempDir(), t.TempDir()
	start(t, "cert", "create", "--certs-dir", admin).requireExit(0)
	start(t, "cert", "create", "--certs-dir", admin, "--role", "write", "--name", "billing", "--out", billing).requireExit(0)
	auditor, clerk, site := certsFor(t, admin, "read"), certsFor(t, admin, "write"), t.TempDir()
	// The standby has a copy, or its nodes would learn of a revocation from the primary's file.
	require.NoError(t, os.CopyFS(site, os.DirFS(admin)))
	secure := func(certs string) *drill {
		c, err := dev.Start(context.Background(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3, Cache: "8MiB", CertsDir: certs})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		return &drill{Cluster: c, t: t, dir: dir}
	}
	as := func(certs string) string { return "WAYBILL_CERTS_DIR=" + certs }
	d, s := secure(admin), secure(site)
	url := "URL=" + d.BackupURL()
	require.Contains(t, url, "https://")

	d.run("waybill put invoice/1 loaded", as(billing))
	d.run(`waybill backup create "$URL"`, as(admin))
	require.Contains(t, s.run(`! waybill standby start "$URL"`, url, as(clerk)), "permission_denied")
	s.run(`waybill standby start "$URL"`, url, as(site))
	s.run("until waybill get invoice/1; do sleep 0.2; done", as(billing))

	d.run("waybill put invoice/1 followed", as(billing))
	d.run(`waybill cert revoke "$CERT"; waybill put invoice/2 last; waybill backup create "$URL"`, "CERT="+filepath.Join(billing, "client.crt"), as(admin))
	s.run("until waybill get invoice/2; do sleep 0.2; done", as(auditor))
	history := s.run("waybill history invoice/1", as(auditor))
	require.Equal(t, 2, strings.Count(history, "by billing"), history)
	require.Contains(t, s.run("waybill cert revoked", as(site)), "billing")
	s.run("while waybill get invoice/1 --timeout 2s; do sleep 0.2; done", as(billing))

	require.Contains(t, s.run("! waybill standby promote", as(clerk)), "permission_denied")
	s.run("waybill standby promote --drill", as(site))
	require.Equal(t, d.run("waybill fingerprint", as(auditor)), s.run("waybill fingerprint", as(auditor)))
	s.run("waybill put invoice/3 promoted", as(clerk))
}
