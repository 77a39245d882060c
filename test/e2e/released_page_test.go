//go:build released

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/protocol"
)

// Each node has a directory for its machine's /usr/local/bin, and the test does what systemd would.
func TestReleasedProgramIsUpgradedAndRolledBackAsThePageSays(t *testing.T) {
	c, old := newMixedCluster(t), buildReleased(t, lastRelease)
	var machines []string
	var nodes []*process
	for i := range 3 {
		machines = append(machines, t.TempDir())
		paste(t, machines[i], `install "$OLD" waybill`, "OLD="+old)
		nodes = append(nodes, c.node(filepath.Join(machines[i], "waybill"), i))
	}
	c.output(old, "init")
	c.output(old, "put", "shipment/1", "packed")
	onEachMachine := func(heading string) {
		commands := blocks(t, "docs/tasks/upgrade.md", heading)[0]
		before, after, found := strings.Cut(strings.ReplaceAll(commands, "/usr/local/bin", "."), "systemctl restart waybill\n")
		require.True(t, found)
		for i, dir := range machines {
			variables := []string{"NEW=" + binary, "WAYBILL_ENDPOINTS=" + c.list(), "PATH=" + dir + ":" + os.Getenv("PATH")}
			paste(t, dir, before, variables...)
			nodes[i].interrupt().requireExit(0)
			nodes[i] = c.node(filepath.Join(dir, "waybill"), i)
			paste(t, dir, after, variables...)
		}
	}

	onEachMachine("Rolling restart")
	require.Contains(t, c.output(binary, "status"), "upgrade finish")
	c.output(binary, "put", "shipment/1", "loaded")
	onEachMachine("Roll back")
	require.Equal(t, c.output(old, "version"), c.output(filepath.Join(machines[2], "waybill"), "version"))
	require.Equal(t, "loaded", c.output(old, "get", "shipment/1"))
	onEachMachine("Rolling restart")
	paste(t, c.dir, blocks(t, "docs/tasks/upgrade.md", "Finish")[0], "WAYBILL_ENDPOINTS="+c.list())
	awaitClusterVersion(t, c.store(0), protocol.Newest)
	stopAll(nodes)
}
