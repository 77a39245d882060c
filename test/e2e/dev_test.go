package e2e

import (
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevKeepsItsPromisesToScripts(t *testing.T) {
	dir := t.TempDir()
	dev := start(t, "dev", "--nodes", "3", "--dir", dir, "--port", "0")
	c := awaitCluster(t, dir)
	waybill := func(args ...string) *process {
		return start(t, append(args, "--endpoints", strings.Join(c.Endpoints, ","))...).requireExit(0)
	}

	// It serves, with three replicas, as soon as the file exists.
	var first struct{ Replicas []int }
	waybill("range", "list", "--json").decode(&first)
	require.ElementsMatch(t, []int{1, 2, 3}, first.Replicas)
	require.Equal(t, []int{1, 2, 3}, []int{c.Nodes[0].ID, c.Nodes[1].ID, c.Nodes[2].ID})
	waybill("put", "greeting", "hello")
	var link struct{ Manifest string }
	waybill("backup", "create", c.BackupURL)
	waybill("backup", "list", c.BackupURL, "--json").decode(&link)
	manifests, err := filepath.Glob(filepath.Join(c.Blob.Dir, "*", link.Manifest))
	require.NoError(t, err)
	require.Len(t, manifests, 1)

	start(t, "dev", "--dir", dir, "--port", "0").requireExit(1)
	require.FileExists(t, filepath.Join(dir, "cluster.json"))

	// A killed node stays down until its command is run, and the others carry on.
	killed := c.Nodes[0]
	require.NoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
	waybill("put", "greeting", "still here")
	require.False(t, listening(killed.Address))
	require.Equal(t, binary, killed.Command[0])
	restarted := start(t, killed.Command[1:]...)
	eventually(t, "the node is back", func() bool { return listening(killed.Address) })
	restarted.interrupt().requireExit(0)

	dev.interrupt().requireExit(0)
	c.requireGone(t)
	require.NoFileExists(t, filepath.Join(dir, "cluster.json"))

	_, port, err := net.SplitHostPort(c.Endpoints[0])
	require.NoError(t, err)
	start(t, "dev", "--nodes", "3", "--dir", dir, "--port", port)
	require.Equal(t, c.Endpoints, awaitCluster(t, dir).Endpoints)
	require.Contains(t, waybill("get", "greeting").stdout.String(), "still here")
}

func TestDevReopensWithoutADecommissionedNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev := start(t, "dev", "--nodes", "4", "--dir", dir, "--port", "0", "--timeout", patience.String())
	start(t, "node", "decommission", "1", "--endpoints", awaitCluster(t, dir).Endpoints[1]).requireExit(0)
	dev.interrupt().requireExit(0)
	start(t, "dev", "--nodes", "4", "--dir", dir, "--port", "0")
	c := awaitCluster(t, dir)
	require.Len(t, c.Nodes, 3)
	require.Equal(t, 2, c.Nodes[0].ID)
}
