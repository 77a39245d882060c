// Package waybilltest gives a Go test a Waybill cluster of its own.
//
// The cluster is one real node, which runs in the test's process and keeps its files in memory. It needs no program to be installed.
package waybilltest

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

// patience bounds a start, generously enough for a loaded machine.
const patience = time.Minute

// Cluster is an empty cluster that serves on loopback, without TLS.
type Cluster struct {
	// DB is connected to it.
	DB *waybill.DB
	// Endpoints are for [waybill.Open], the command line and the Python and Java clients.
	Endpoints []string
	// HTTP is the HOST:PORT of the JSON API.
	HTTP string
}

// Start returns a new cluster, which is gone when the test ends. Tests that run in parallel may each have one.
func Start(t testing.TB) *Cluster {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("starting a Waybill cluster: %v", err)
		}
	}
	listen := func() net.Listener {
		listener, err := socket.Listen("127.0.0.1:0")
		check(err)
		t.Cleanup(func() { _ = listener.Close() }) // The node has closed it, if that has started.
		return listener
	}
	listener, web := listen(), listen()
	c := &Cluster{Endpoints: []string{listener.Addr().String()}, HTTP: web.Addr().String()}
	node, err := server.Start(server.Config{
		FS: vfs.NewMem(), Dir: "/store", Listener: listener, HTTP: web, Join: c.Endpoints,
		Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
		Limits: server.Limits{CacheBytes: 8 << 20, MemTableBytes: 4 << 20, SegmentBytes: 1 << 20},
	})
	check(err)
	t.Cleanup(func() {
		if err := node.Close(); err != nil {
			t.Errorf("stopping a Waybill cluster: %v", err)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	check(found(ctx, node, c.Endpoints[0]))
	c.DB, err = waybill.Open(ctx, c.Endpoints)
	check(err)
	t.Cleanup(func() { _ = c.DB.Close() })
	return c
}

func found(ctx context.Context, node *server.Node, address string) error {
	conn, err := rpc.Dial(address, rpc.Options{})
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := api.NewSetupClient(conn).Init(ctx, &api.InitRequest{AssumeNew: true}); err != nil {
		return err
	}
	for {
		if err := node.Ready(); err == nil || !pace.Sleep(ctx, 5*time.Millisecond) {
			return err
		}
	}
}
