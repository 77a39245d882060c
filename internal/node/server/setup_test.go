package server_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestInitReturnsReplicatedAndOnlyOnce(t *testing.T) {
	c := start(t, 3)
	require.Equal(t, []int{1, 2, 3}, c.ranges(waybill.Span{})[0].Replicas)
	for i := range 3 {
		require.ErrorContains(t, c.Init(i), "already belongs to cluster")
	}
}

func TestInitsAtOnceFoundAtMostOneCluster(t *testing.T) {
	t.Parallel()
	c := servertest.New(t, 3)
	for i := range 3 {
		c.Launch(i)
	}
	results := make(chan error)
	for i := range 3 {
		go func() { results <- c.Init(i) }()
	}
	founded := 0
	for range 3 {
		if err := <-results; err == nil {
			founded++
		} else {
			require.True(t, api.HasCode(err, api.Code_REFUSED), err)
		}
	}
	require.LessOrEqual(t, founded, 1)
	require.Equal(t, founded == 0, c.Init(0) == nil)
}

func TestInitSaysWhenListedNodesDoNotCome(t *testing.T) {
	t.Parallel()
	c := servertest.New(t, 3)
	c.Launch(0)
	c.Launch(1)
	_, err := waybill.Init(within(t, 4*time.Second), c.Endpoints())
	require.ErrorIs(t, err, waybill.ErrUnavailable)
	require.ErrorContains(t, err, "no node answers at "+c.Endpoints()[2])
	_, err = waybill.Init(within(t, 4*time.Second), c.Endpoints(), waybill.AssumeNew())
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	c.Restart(2)
	connect(t, c).awaitHealthy()
}

func TestInitThatIsNotAnsweredDoesNotSayThatNothingHappened(t *testing.T) {
	t.Parallel()
	c := servertest.New(t, 2)
	c.Launch(0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := waybill.Init(ctx, c.Endpoints()[:1], waybill.AssumeNew())
		ended <- err
	}()
	c.AwaitReady(0) // It has founded the cluster, and waits for the second node.
	cancel()
	require.ErrorIs(t, <-ended, waybill.ErrOutcomeUnknown)

	_, err := waybill.Init(within(t, 300*time.Millisecond), c.Endpoints()[1:])
	require.ErrorIs(t, err, waybill.ErrUnavailable, "no node was reached")
}

func TestInitWhoseConnectionIsCutLearnsThatItFoundedTheCluster(t *testing.T) {
	t.Parallel()
	c := servertest.New(t, 2)
	c.Launch(0)
	proxy, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	accepted := make(chan net.Conn, 100)
	go func() {
		for in, err := proxy.Accept(); err == nil; in, err = proxy.Accept() {
			accepted <- in
			if out, err := socket.Dial(t.Context(), c.Endpoints()[0]); err == nil {
				go func() { _, _ = io.Copy(in, out); in.Close() }()
				go func() { _, _ = io.Copy(out, in); out.Close() }()
			}
		}
	}()
	ended := make(chan error, 1)
	go func() {
		_, err := waybill.Init(within(t, time.Minute), []string{proxy.Addr().String()}, waybill.AssumeNew())
		ended <- err
	}()
	c.AwaitReady(0) // It has founded the cluster, and waits for the second node.
	for range len(accepted) {
		(<-accepted).Close()
	}
	c.Launch(1)
	require.NoError(t, <-ended)
	_, err = waybill.Init(within(t, time.Minute), c.Endpoints()[:1])
	require.ErrorIs(t, err, waybill.ErrRefused, "another caller")
}

// P9: a script that runs init at every boot meets a lost disk while the other nodes are still off.
func TestInitOnALoneEmptyDiskFoundsNoSecondCluster(t *testing.T) {
	c := start(t, 3)
	c.put("kept")
	for i := range 3 {
		c.Stop(i)
	}
	require.NoError(t, c.Disk(0).RemoveAll(data))
	c.Launch(0)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := waybill.Init(ctx, c.Endpoints()[:1])
	require.ErrorIs(t, err, waybill.ErrUnavailable)
	require.Zero(t, c.Node(0).Store())

	c.Launch(1)
	c.Launch(2)
	c.requireWaitFor(1)
	require.NoError(t, c.db.Abandon(c.ctx, 1))
	c.AwaitReady(0)
	c.awaitHealthy()
	c.requireValue("kept")
}

func TestNodeOfAnotherClusterIsNotLetIn(t *testing.T) {
	ours := start(t, 1)
	theirs := connect(t, servertest.Start(t, 1, func(cfg *server.Config) {
		if _, err := cfg.FS.Stat(data); err == nil {
			cfg.Join = ours.Endpoints()
		}
	}))
	theirs.Restart(0)
	theirs.put("theirs")
	theirs.Stop(0)
	require.NoError(t, theirs.Disk(0).RemoveAll(data+"/log"))
	theirs.Launch(0)
	servertest.Never(t, func() bool { return theirs.Node(0).Store() != 0 }, time.Second, 50*time.Millisecond)
	nodes, err := ours.db.Nodes(ours.ctx)
	require.NoError(t, err)
	require.Len(t, nodes, 1)
}

func TestJoinGrantsOnceAndEndsNoRunningLife(t *testing.T) {
	c := start(t, 2)
	lonely := servertest.New(t, 1)
	lonely.Launch(0)
	dial := enrol.Dial(func(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, rpc.Options{}) })
	address := lonely.Endpoints()[0]
	nonce := dial.Identify(c.ctx, lonely.Endpoints())[0].Nonce
	join := func(req *wire.JoinRequest) (wire.StoreID, error) {
		req.Protocol, req.Nonce = protocol.Newest, nonce
		granted, err := dial.Join(c.ctx, c.Endpoints(), rpc.Options{}.Aliases, req)
		return granted.GetStore(), err
	}

	_, err := join(&wire.JoinRequest{Address: c.Endpoints()[1]})
	require.ErrorContains(t, err, "check --advertise")
	_, err = join(&wire.JoinRequest{Address: address, Previous: 2})
	require.ErrorContains(t, err, "node 2 is still running")
	for range 2 {
		store, err := join(&wire.JoinRequest{Address: address})
		require.NoError(t, err)
		require.EqualValues(t, 3, store)
	}
}

func TestListenersBeyondLoopbackNeedInsecure(t *testing.T) {
	listener := func(ip string) net.Listener { return rpc.NewListener(&net.TCPAddr{IP: net.ParseIP(ip), Port: 7400}) }
	for want, cfg := range map[string]server.Config{
		"pass --insecure":         {Listener: listener("192.0.2.1")},
		"not a loopback address":  {Listener: listener("127.0.0.1"), HTTP: listener("0.0.0.0")},
		"pass --advertise HOST:P": {Listener: listener("0.0.0.0"), Insecure: true},
	} {
		cfg.FS, cfg.Dir = vfs.NewMem(), "/store"
		_, err := server.Start(cfg)
		require.ErrorContains(t, err, want)
	}
	node, err := server.Start(server.Config{FS: vfs.NewMem(), Dir: "/store", Listener: listener("192.0.2.1"), Insecure: true})
	require.NoError(t, err)
	require.NoError(t, node.Close())
}

func TestHTTPBeforeAndAfterInit(t *testing.T) {
	t.Parallel()
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	c := servertest.New(t, 1, func(cfg *server.Config) { cfg.HTTP = listener })
	expect := func(method, path, body string, status int, want string) {
		t.Helper()
		req, err := http.NewRequestWithContext(t.Context(), method, "http://"+listener.Addr().String()+path, strings.NewReader(body))
		require.NoError(t, err)
		req.Header.Set("Content-Type", "application/json")
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		got, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.Equal(t, status, resp.StatusCode)
		require.Contains(t, string(got), want)
	}
	c.Launch(0)
	expect("GET", "/ready", "", http.StatusServiceUnavailable, "waybill init")
	expect("GET", "/live", "", http.StatusOK, "live")
	expect("POST", "/v1/get", `{"key":"k"}`, http.StatusServiceUnavailable, `"unavailable"`)
	require.NoError(t, c.Init(0))
	c.AwaitReady(0)
	connect(t, c).put("stored")
	expect("GET", "/ready", "", http.StatusOK, "ready")
	expect("POST", "/v1/get", `{"key":"k"}`, http.StatusOK, "stored")
	expect("GET", "/metrics", "", http.StatusOK, "waybill_replicas 4")
	expect("GET", "/metrics", "", http.StatusOK, `waybill_probe_hits_total{probe="server_store_retired"}`)
}
