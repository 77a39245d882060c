package dev

import (
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThirtyNodesStayWithinAHundredPorts(t *testing.T) {
	c, err := plan(Config{Dir: "cluster", Nodes: 30, Port: 7400, Partitionable: true})
	require.NoError(t, err)
	addresses := map[string]bool{c.blobAddress: true}
	for i, n := range c.Nodes {
		require.Equal(t, "127.0.0.1:"+strconv.Itoa(7400+i), n.Address)
		require.True(t, filepath.IsAbs(n.Store))
		addresses[n.Address], addresses[n.HTTP], addresses[n.listen] = true, true, true
	}
	require.Len(t, addresses, 91)
	for address := range addresses {
		require.Regexp(t, `^127\.0\.0\.1:74\d\d$`, address)
	}
}

func TestAFailedStartSaysWhyAndLeavesNoDescription(t *testing.T) {
	dir := t.TempDir()
	stale := filepath.Join(dir, "cluster.json")
	require.NoError(t, os.WriteFile(stale, []byte("{}"), 0o600))
	broken := filepath.Join(t.TempDir(), "broken")
	require.NoError(t, os.WriteFile(broken, []byte("#!/bin/sh\necho out of order\nexit 1\n"), 0o700))
	_, err := Start(t.Context(), Config{Binary: broken, Dir: dir, Nodes: 1})
	require.ErrorContains(t, err, "out of order")
	require.NoFileExists(t, stale)

	p, err := freePorts(1)
	require.NoError(t, err)
	taken, err := net.Listen("tcp", p.address(httpBlock, 0))
	require.NoError(t, err)
	defer taken.Close()
	_, err = Start(t.Context(), Config{Binary: broken, Dir: dir, Nodes: 1, Port: p.first})
	require.ErrorContains(t, err, "another --port")

	require.NoError(t, os.Mkdir(storeDir(dir, 1), 0o700))
	_, err = Start(t.Context(), Config{Binary: broken, Dir: dir, Nodes: 1})
	require.ErrorContains(t, err, "more than 1 nodes")
}

func TestClustersShareNoPortThatIsFreeForNow(t *testing.T) {
	planned, err := freePorts(3)
	require.NoError(t, err)
	defer planned.release()
	spare := SparePorts{Next: planned.first}
	defer spare.Release()
	listener, err := spare.Listen()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	port := listener.Addr().(*net.TCPAddr).Port
	require.GreaterOrEqual(t, port, planned.first+100)
	require.Error(t, (&ports{first: port / 100 * 100}).claim())
}
