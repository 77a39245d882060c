package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tallowmere/waybill/test/known"
)

func TestRecipeForPipesCommitsOnlyIfTheProducerSucceeds(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("the recipe needs pipefail")
	}
	d := &drill{Cluster: startCluster(t), t: t, dir: t.TempDir(), steps: blocks(t, "docs/imports.md", "")}
	recipe := d.steps[slices.IndexFunc(d.steps, func(block string) bool { return strings.Contains(block, "pipefail") })]
	script := `SCRIPT=export-rows() { printf 'key,value\na,1\n'; $END; }; killed() { kill -9 $BASHPID; }` + "\n" + recipe
	for _, end := range []string{"false", "killed"} {
		d.run(`! bash -c "$SCRIPT"`, script, "END="+end)
		require.Equal(t, "0\n", d.run("waybill count"))
	}
	d.run(`bash -c "$SCRIPT"`, script, "END=true")
	require.Equal(t, "1\n", d.run("waybill get a"))
}

// K21.
func TestUnheldPipeWhoseProducerDiesBetweenLines(t *testing.T) {
	t.Parallel()
	if known.Assumption(t, "A pipe that is imported without `--hold` has all its rows", "a part has been committed") {
		return
	}
	d := &drill{Cluster: startCluster(t), t: t, dir: t.TempDir()}
	const finished, killed = `sh -c 'echo key,value; echo a,1' | cat`, `sh -c 'echo key,value; echo a,1; exit 137; echo b,2' | cat`
	require.Equal(t, d.run(finished), d.run(killed), "the reader gets the same bytes, from a writer that succeeds")
	d.run(killed + " | waybill import run - || :")
	require.Equal(t, "0\n", d.run("waybill count"), "a part has been committed")
}
