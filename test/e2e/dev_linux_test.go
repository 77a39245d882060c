package e2e

import "testing"

func TestAKilledDevLeavesNoProcesses(t *testing.T) {
	dir := t.TempDir()
	dev := start(t, "dev", "--nodes", "1", "--dir", dir, "--port", "0")
	c := awaitCluster(t, dir)
	if err := dev.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the node ends", func() bool { return !listening(c.Nodes[0].Address) })
}
