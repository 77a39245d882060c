package cli_test

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/programs/cli"
)

func TestRangeAndNodeCommands(t *testing.T) {
	cluster := servertest.Start(t, 3)
	s := shell{t: t, endpoints: strings.Join(cluster.Endpoints(), ",")}
	s.fails(1, "refused", "init")
	require.Contains(t, s.ok("status"), "is healthy")

	s.ok("range", "split", "m", "c")
	s.ok("range", "transfer-lease", "d", "--to", "2")
	require.Regexp(t, `^{"id":\d+,"from":"c","to":"m","leaseholder":2,"replicas":\[1,2,3\]}\n$`, s.ok("range", "list", "--prefix", "d", "--json"))
	require.Equal(t, 3, strings.Count(s.ok("range", "list", "--json"), "\n"))
	require.Empty(t, s.ok("range", "list", "--unavailable", "--json"))
	s.fails(1, "invalid", "range", "transfer-lease", "d", "--to", "7")
	s.fails(2, "invalid", "range", "transfer-lease", "d")

	s.ok("range", "merge", "d")
	require.Regexp(t, `"from":"c","to":""`, s.ok("range", "list", "--prefix", "d", "--json"))

	s.ok("node", "drain", "2")
	require.Contains(t, s.ok("status"), "Node 2 is draining, and holds 0 leases")
	s.ok("node", "undrain", "2")
	require.Contains(t, s.fails(1, "refused", "node", "decommission", "2"), "no other node can take its replica of 5 ranges")
	s.fails(1, "invalid", "node", "drain", "9")
	s.fails(2, "invalid", "node", "drain", "two")

	require.Equal(t, "25h\n", s.ok("settings", "get", "history"))
	require.Equal(t, "64MiB", s.fields("settings", "set", "range_size", "64 MiB")["value"])
	require.Contains(t, s.ok("settings", "get", "--json"), `{"name":"range_size","value":"64MiB","default":"512MiB"`)
	s.fails(1, "invalid", "settings", "set", "history", "0")
	s.fails(1, "invalid", "settings", "get", "colour")

	cluster.Stop(2)
	nodes := s.ok("node", "list", "--json")
	require.Contains(t, nodes, `{"id":2,"address":"`+cluster.Endpoints()[1]+`","live":true,"replicas":`)
	require.Contains(t, nodes, `{"id":3,"address":"`+cluster.Endpoints()[2]+`","live":false,`)
	stdout, _ := s.run(1, "status")
	require.Contains(t, stdout, "Problem: Node 3")
}

// startNode runs the start command, and returns what interrupts it and gives its exit code.
func startNode(t *testing.T, store, address string, flags ...string) (interrupt func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	exited := make(chan int, 1)
	go func() {
		exited <- cli.Run(ctx, append([]string{"start", "--store", store, "--listen", address, "--cache", "8MiB"}, flags...), nil, io.Discard, io.Discard)
	}()
	return func() int {
		cancel()
		return <-exited
	}
}

func TestStartInitAndRestart(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s, store := shell{t: t, endpoints: listener.Addr().String()}, filepath.Join(t.TempDir(), "new", "store")
	interrupt := startNode(t, store, s.endpoints)
	require.NoError(t, listener.Close())
	cluster := s.fields("init", "--if-needed")["cluster"]
	require.Len(t, cluster, 16)
	s.fails(1, "refused", "init")
	require.Equal(t, cluster, s.fields("init", "--if-needed")["cluster"])
	s.ok("put", "k", "v")
	require.Contains(t, s.fails(1, "refused", "start", "--store", store, "--listen", "127.0.0.1:0"), "another node may be running")
	require.Zero(t, interrupt())

	byName := strings.Replace(s.endpoints, "127.0.0.1", "localhost", 1)
	interrupt = startNode(t, store, s.endpoints, "--advertise", byName, "--zone", "east")
	require.Equal(t, "v", s.fields("get", "k")["value"])
	require.Regexp(t, `"address":"`+byName+`".*"zone":"east"`, s.ok("node", "list", "--json"))
	require.Zero(t, interrupt())
}

func TestStartChecksItsFlags(t *testing.T) {
	s, store := silentShell(t), filepath.Join(t.TempDir(), "store")
	s.fails(2, "invalid", "start")
	for _, flags := range [][]string{{"--cache", "lots"}, {"--listen", "7400"}, {"--join", "127.0.0.1"}, {"--log-level", "loud"}} {
		s.fails(2, "invalid", append([]string{"start", "--store", store, "--listen", "127.0.0.1:0"}, flags...)...)
	}
	require.NoDirExists(t, store)
}
