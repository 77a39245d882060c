package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

const gib = 1 << 30

// filled returns live nodes with so many GiB in ten replicas each. Their disks refuse writes at 95 GiB.
func filled(gibs ...uint64) (nodes []*api.Node) {
	for i, used := range gibs {
		nodes = append(nodes, &api.Node{Id: uint32(i + 1), Live: true, Replicas: 10, Bytes: used * gib, DiskUsedBytes: used * gib, DiskTotalBytes: 100 * gib})
	}
	return nodes
}

func TestOnlyRowsThatPlainlyCannotFitAreRefused(t *testing.T) {
	silent, unknown := filled(0, 0, 90), filled(0, 0, 90)
	silent[2].Live, unknown[2].DiskTotalBytes = false, 0
	for name, c := range map[string]struct {
		nodes        []*api.Node
		needed, free uint64
	}{
		"one node has one copy":            {nodes: filled(65)},
		"one node is too full":             {filled(70), 30, 25},
		"each of three needs a whole copy": {filled(0, 0, 90), 90, 65},
		"five share three copies":          {nodes: filled(75, 75, 75, 75, 85)},
		"five are too full":                {filled(80, 80, 80, 80, 80), 90, 75},
		"a silent node needs no copy":      {nodes: silent},
		"a disk does not tell its size":    {nodes: unknown},
	} {
		short := shortOfRows(c.nodes, 30*gib, 3)
		require.Equal(t, c.needed != 0, short != nil, name)
		if short != nil {
			require.Equal(t, []uint64{c.needed * gib, c.free * gib}, []uint64{short.Needed, short.Free}, name)
		}
	}
}

func TestDecommissionIsRefusedOrExplainedWhereRoomIsLacking(t *testing.T) {
	leaves := func(n *api.Node) bool { return n.Id > 3 }
	assessed := func(nodes []*api.Node) *departure {
		d := &departure{kind: wire.Order_DECOMMISSION, own: nodes[3], left: []*wire.Descriptor{healthy().ranges[0].Range}}
		d.weighRoom(nodes, leaves)
		return d
	}
	require.Regexp(t, `need at least 108 GiB of disk space, .* room for 62 GiB`, assessed(filled(60, 60, 60, 60, 60)).obstacle())
	require.NotContains(t, assessed(filled(40, 40, 40, 40, 40)).remaining(), "room")

	stuck := assessed(filled(80, 40, 40, 10, 0))
	require.Empty(t, stuck.obstacle())
	require.Contains(t, stuck.remaining(), "node 1 has no room for more replicas")

	rebuilt := filled(70, 70, 70, 70)
	rebuilt[3].Live = false
	require.Empty(t, assessed(rebuilt).obstacle())

	dead := filled(80, 80, 80, 80)
	dead[3].Live = false
	require.Contains(t, assessed(dead).remaining(), "node 1 and 2 others have no room for more replicas")

	f := healthy()
	f.nodes = filled(70, 70, 70, 70)
	f.nodes[3].Decommissioning = true
	require.Contains(t, strings.Join(f.judge().Notes, "\n"), "The decommission of node 4 may not end, since the replicas that are to move need at least 63 GiB")
}

func TestStatusNamesTheBackupWhoseHoldFillsTheDisks(t *testing.T) {
	notes := func(used uint64, age time.Duration, schedule *api.BackupSchedule) string {
		f := healthy()
		f.nodes, f.settings.History = filled(used, 10, 10), time.Hour
		f.backups, f.now = []*backup.Health{{URL: "s3://b/p", End: 1, Schedule: schedule}}, hlc.Add(1, age)
		return strings.Join(f.judge().Notes, "\n")
	}
	require.Regexp(t, "s3://b/p holds 5h0m0s of history .* 'waybill backup release'", notes(90, 5*time.Hour, nil))
	require.Contains(t, notes(90, 5*time.Hour, &api.BackupSchedule{Every: int64(24 * time.Hour)}), "backup release")
	require.NotContains(t, notes(10, 5*time.Hour, nil), "backup release")
	require.NotContains(t, notes(90, time.Minute, nil), "backup release")
}
