//go:build released

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/test/known"
)

// All nodes are upgraded before the import, so that it names a run, and again before its commit, so that the run is checked.
func TestHeldImportOutlastsARollbackToReleasedProgram(t *testing.T) {
	if known.Issue(t, "A restart during an upgrade from protocol 6 can abort held imports", "all nodes have stopped") {
		return
	}
	c, current, old := newMixedCluster(t), binary, buildReleased(t, fifthRelease)
	nodes := c.nodes(old)
	c.output(old, "init")
	awaitClusterVersion(t, c.store(0), protocol.V6)
	awaitHealth := func() {
		eventually(t, "the cluster is healthy", func() bool { return c.run(old, "status").Wait() == nil })
	}
	rollTo := func(program string) {
		for i := range nodes {
			awaitHealth()
			stopAll(nodes[i : i+1])
			nodes[i] = c.node(program, i)
		}
		awaitHealth()
	}
	rollTo(current)
	file := filepath.Join(c.dir, "rows.csv")
	require.NoError(t, os.WriteFile(file, []byte("key,value\nk,v\n"), 0o600))
	var held struct{ Job string }
	c.run(current, "import", "run", file, "--hold", "--json").requireExit(0).decode(&held)
	rollTo(old)
	rollTo(current)
	c.output(current, "import", "commit", held.Job)
}
