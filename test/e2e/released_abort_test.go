//go:build released

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/known"
)

// Bug 4245. Nothing that this program wrote is left, and none of its code runs.
func TestReleasedProgramOnOldDisksCommitsNoAbortedImport(t *testing.T) {
	if known.Assumption(t, "No release of protocol 6 is started on disks from before an import's abort", "the aborted import has committed") {
		return
	}
	c, released := newMixedCluster(t), buildReleased(t, fifthRelease)
	awaitHealth := func(program string) {
		eventually(t, "the cluster is healthy", func() bool { return c.run(program, "status").Wait() == nil })
	}
	nodes := c.nodes(released)
	c.output(released, "init")
	awaitHealth(released)
	input, copies := filepath.Join(t.TempDir(), "in.csv"), t.TempDir()
	require.NoError(t, os.WriteFile(input, []byte("key,value\nbad/1,x\n"), 0o600))
	var held struct{ Job json.RawMessage }
	require.NoError(t, json.Unmarshal([]byte(c.output(released, "import", "run", input, "--hold", "--json")), &held))
	job := strings.Trim(string(held.Job), `"`)
	stopAll(nodes)
	require.NoError(t, os.CopyFS(copies, os.DirFS(c.dir)))

	nodes = c.nodes(binary)
	awaitHealth(binary)
	c.output(binary, "import", "abort", job)
	stopAll(nodes)

	c.dir = copies
	c.nodes(released)
	awaitHealth(released)
	require.Error(t, c.run(released, "import", "commit", job).Wait(), "the aborted import has committed")
}
