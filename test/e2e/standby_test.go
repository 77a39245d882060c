package e2e

import (
	"encoding/json"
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

func TestRunbookPlannedSwitch(t *testing.T) {
	d := startDrill(t, "Planned switch")
	s := d.startStandby()
	s.refused("waybill put shipment/5 early", "read_only")
	d.run(`waybill put shipment/5 'in no link yet'; waybill backup schedule set "$URL" --every 1h`)
	sum := d.run("waybill fingerprint")
	require.Contains(t, d.run(d.steps[0], "OLD="+d.endpoints(), "NEW="+s.endpoints(), "NEW_URL="+s.BackupURL()), "checked")
	require.Equal(t, sum, s.run("waybill fingerprint"))

	// The way back is the same again, with an empty cluster in the old one's place.
	s.run(`waybill put shipment/6 'after the switch'; waybill backup create "$URL"`)
	back := s.startStandby()
	require.Contains(t, s.run(d.steps[0], "OLD="+s.endpoints(), "NEW="+back.endpoints(), "NEW_URL="+back.BackupURL()), "checked")
	require.Contains(t, back.run("waybill get shipment/6"), "after the switch")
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
}
