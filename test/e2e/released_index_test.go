//go:build released

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Either release may run an import's job, and either may ingest its partitions.
func TestImportUnderAnIndexBesideAReleasedProgram(t *testing.T) {
	const rows = 40_000
	c, old := newMixedCluster(t), buildReleased(t, lastRelease)
	nodes := c.nodes(old)
	c.output(old, "init")
	c.output(old, "index", "create", "by-depot", "--prefix", "row/", "--on", "depot")
	for _, i := range []int{1, 2} {
		nodes[i].interrupt().requireExit(0)
		c.node(binary, i)
		eventually(t, "the cluster is healthy", func() bool { return c.run(old, "status").Wait() == nil })
	}
	for i, address := range c.addresses[:3] {
		text := new(strings.Builder)
		text.WriteString("id,depot,note\n")
		for row := range rows {
			fmt.Fprintf(text, "%d-%d,depot %d,%0200d\n", i, row, row%100, row)
		}
		file := filepath.Join(c.dir, "rows.csv")
		require.NoError(t, os.WriteFile(file, []byte(text.String()), 0o600))
		start(t, "import", "run", file, "--key", "row/{id}", "--endpoints", address).requireExit(0)
		require.Equal(t, (i+1)*rows, strings.Count(c.output(binary, "scan", "--index", "by-depot"), "row/"))
	}
}
