package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

func requireProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skip("this needs " + name)
	}
}

// spareAddresses gives addresses that no other test takes. They are those of a dev cluster's spares, which never start.
func spareAddresses(t *testing.T, count int) (addresses []string) {
	c, err := dev.Start(context.Background(), dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 1, Spares: count, Cache: "8MiB"})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	c.Nodes[0].Kill()
	for _, spare := range c.Spares {
		addresses = append(addresses, spare.Address)
	}
	return addresses
}

// endNodes has a shell stop the nodes that it has started, however it ends.
const endNodes = `trap 'jobs -p > pids; kill $(cat pids) 2>&- || :; wait' EXIT
trap 'exit 1' INT
`

// One shell deploys a cluster, grows it to six nodes, and then follows the rest of the page on nodes.
func TestDeployingAndChangingNodesWorkWhenPasted(t *testing.T) {
	t.Parallel()
	const nodes = "docs/tasks/nodes.md"
	at := spareAddresses(t, 6)
	script := endNodes + all(t, "docs/tasks/deploy.md") + "waybill put account/1 100\n"
	for i, address := range at[3:] {
		script += "D=" + address + "\n" + strings.ReplaceAll(blocks(t, nodes, "Add a node")[0], "./d", fmt.Sprint("./d", i))
	}
	for _, heading := range []string{"Remove nodes", "Take a node away for a while", "Five replicas"} {
		script += blocks(t, nodes, heading)[0] + "NODE=2\n"
	}
	require.Len(t, blocks(t, nodes, ""), 4)
	script += `until waybill range list --prefix account/ --json | grep -E '"replicas":.([0-9],){4}[0-9]'; do sleep 0.2; done; waybill get account/1`
	printed := paste(t, t.TempDir(), script, "A="+at[0], "B="+at[1], "C="+at[2], "NODE=4")
	require.True(t, strings.HasSuffix(printed, "\n100\n"), printed)
}
