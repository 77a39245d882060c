package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 2108.
func TestProducerThatDiesBetweenLinesCommitsNothing(t *testing.T) {
	t.Parallel()
	d := &drill{Cluster: startCluster(t), t: t, dir: t.TempDir()}
	const finished, killed = `sh -c 'echo key,value; echo a,1'`, `sh -c 'echo key,value; echo a,1; exit 137; echo b,2'`
	for _, script := range []string{
		killed + " | waybill import run -",
		killed + " | waybill import run - --rows 2",
		killed + " | waybill import run --from-command cat",
		`waybill import run --from-command "` + killed + `"`,
		`waybill import run --from-command "` + killed + ` | gzip"`,
		`waybill import run --from-command "` + killed + `; echo c,3"`,
	} {
		require.Equal(t, "1\n", d.run("if "+script+" 2>said; then echo 0; else echo $?; fi"), script)
		require.Equal(t, "0\n", d.run("waybill count"), script)
	}
	for _, script := range []string{
		finished + " | waybill import run - --rows 1",
		finished + " | waybill import run - --trust-pipe",
		finished + " >rows; waybill import run - <rows",
		`waybill import run --from-command "` + finished + `"`,
	} {
		d.run(script)
		require.Equal(t, "1\n", d.run("waybill get a"), script)
		d.run("waybill delete a")
	}
}
