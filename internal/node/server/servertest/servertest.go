// Package servertest runs a cluster inside a test's process, on loopback and in-memory disks.
// Under test/simulate, its time and network are simulated too.
// Nodes are named by index; the node at index i has the number i+1.
package servertest

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/test/scene"
	"github.com/tallowmere/waybill/test/short"
)

// Patience bounds each wait, generously enough for a slow machine.
const Patience = time.Minute

// Dir is the store directory on each node's disk.
const Dir = "/store"

// Cluster is a set of nodes that is stopped when the test ends. Its methods must be called from the
// test's goroutine.
type Cluster struct {
	t       testing.TB
	options []func(*server.Config)
	nodes   []*node
}

type node struct {
	port        *port
	disk        *crashfs.FS
	dialOptions rpc.Options
	running     *server.Node
	alone       bool
}

// Start returns an initialised cluster of n nodes that are all ready. The options change each node's
// configuration at each start.
func Start(t testing.TB, n int, options ...func(*server.Config)) *Cluster {
	t.Helper()
	c := New(t, n, options...)
	initialised := make(chan error, 1)
	for i := range n {
		c.Launch(i)
		if i == 0 {
			go func() { initialised <- c.init(0, &api.InitRequest{AssumeNew: true}) }()
		}
		scene.Await(t, "starting a new cluster", c.Node(i).Ready)
	}
	scene.Step(t, "founding a new cluster", <-initialised)
	return c
}

// New returns n nodes with empty disks, none of them running.
func New(t testing.TB, n int, options ...func(*server.Config)) *Cluster {
	t.Helper()
	short.Skip(t)
	c := &Cluster{t: t, options: options}
	for range n {
		c.Add()
	}
	t.Cleanup(func() {
		for i := range c.nodes {
			c.Stop(i)
		}
	})
	return c
}

// Add makes room for one more node, which is not running, and returns its index.
func (c *Cluster) Add() int {
	c.t.Helper()
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(c.t, err)
	n := &node{port: newPort(listener), disk: crashfs.New()}
	c.t.Cleanup(n.port.close)
	c.nodes = append(c.nodes, n)
	return len(c.nodes) - 1
}

// Endpoints returns every node's address.
func (c *Cluster) Endpoints() []string {
	var addresses []string
	for _, n := range c.nodes {
		addresses = append(addresses, n.port.listener.Addr().String())
	}
	return addresses
}

// Node returns a running node.
func (c *Cluster) Node(i int) *server.Node { return c.nodes[i].running }

// KV returns a running node's own client, which takes tagged keys.
func (c *Cluster) KV(i int) *kv.DB { return c.Node(i).KV() }

// Config returns what a stopped node would be started with.
func (c *Cluster) Config(i int) server.Config {
	cfg := server.Config{
		FS: c.nodes[i].disk, Dir: Dir, Listener: c.nodes[i].port.open(), Join: c.Endpoints(),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("index", i),
		Limits: server.Limits{CacheBytes: 8 << 20, MemTableBytes: 4 << 20, SegmentBytes: 1 << 20},
	}
	if socket.Simulated != nil {
		cfg.Wall = newTickingClock()
	}
	for _, option := range c.options {
		option(&cfg)
	}
	// On real time, a busy machine can make any holder late enough to lose its lease.
	cfg.Limits.NoPermits = cfg.Limits.NoLevelling && socket.Simulated == nil
	if c.nodes[i].alone {
		cfg.Join = c.Endpoints()[i : i+1]
	}
	return cfg
}

// SetAlone makes a node a cluster of one from its next start on, as the only survivor of a recovery is.
func (c *Cluster) SetAlone(i int) { c.nodes[i].alone = true }

// Admit launches stopped nodes. If a node is alone, it then restarts that with the whole join list, so that it admits them.
func (c *Cluster) Admit(indexes ...int) {
	c.t.Helper()
	for _, i := range indexes {
		c.Launch(i)
	}
	for i, n := range c.nodes {
		if n.alone {
			n.alone = false
			c.Restart(i)
		}
	}
}

// Launch starts a stopped node, and does not wait for it.
func (c *Cluster) Launch(i int) {
	c.t.Helper()
	cfg := c.Config(i)
	if cfg.Certs != nil {
		c.nodes[i].dialOptions.TLS = cfg.Certs.Client()
	}
	running, err := server.Start(cfg)
	require.NoError(c.t, err)
	c.nodes[i].running = running
}

// Init asks a node to found a cluster. It may be called from any goroutine.
func (c *Cluster) Init(i int) error { return c.init(i, &api.InitRequest{}) }

func (c *Cluster) init(i int, req *api.InitRequest) error {
	conn, err := rpc.Dial(c.Endpoints()[i], c.nodes[i].dialOptions)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	defer cancel()
	_, err = api.NewSetupClient(conn).Init(ctx, req)
	return err
}

// AwaitReady waits until a node serves and has reached a majority.
func (c *Cluster) AwaitReady(i int) {
	c.t.Helper()
	for began := time.Now(); c.Node(i).Ready() != nil; time.Sleep(5 * time.Millisecond) {
		require.Less(c.t, time.Since(began), Patience, fmt.Sprintf("node at index %d: %v", i, c.Node(i).Ready()))
	}
}

// Never fails if a condition comes true within a time. Unlike testify's, it leaves no check running beside the rest of the test.
func Never(t testing.TB, condition func() bool, within, every time.Duration, message ...any) {
	t.Helper()
	for end := time.Now().Add(within); time.Now().Before(end); {
		time.Sleep(every)
		require.False(t, condition(), message...)
	}
}

// Restart stops a node if it runs, starts it, and waits until it is ready. When a majority is down,
// use Launch for all and then AwaitReady.
func (c *Cluster) Restart(i int) {
	c.t.Helper()
	c.Stop(i)
	c.Launch(i)
	c.AwaitReady(i)
}

// Stop closes a node, if it runs, without handing its leases off.
func (c *Cluster) Stop(i int) {
	c.t.Helper()
	if n := c.nodes[i]; n.running != nil {
		if err := n.running.Close(); err != nil {
			c.t.Errorf("closing the node at index %d: %v", i, err)
		}
		n.running = nil
	}
}

// Crash stops a node and loses what it had not synced.
func (c *Cluster) Crash(i int) {
	c.t.Helper()
	c.Stop(i)
	c.nodes[i].disk = c.CopyDisk(i)
}

// CopyDisk returns what a node has synced so far.
func (c *Cluster) CopyDisk(i int) *crashfs.FS { return c.nodes[i].disk.CrashClone(vfs.CrashCloneCfg{}) }

// Disk returns a node's disk.
func (c *Cluster) Disk(i int) *crashfs.FS { return c.nodes[i].disk }

// SetDisk stops a node and gives it another disk.
func (c *Cluster) SetDisk(i int, disk *crashfs.FS) {
	c.t.Helper()
	c.Stop(i)
	c.nodes[i].disk = disk
}

// Wipe stops a node and gives it an empty disk.
func (c *Cluster) Wipe(i int) {
	c.t.Helper()
	c.SetDisk(i, crashfs.New())
}

// AwaitExit waits for a node to stop by itself, and returns why it did.
func (c *Cluster) AwaitExit(i int) error {
	c.t.Helper()
	n := c.nodes[i]
	select {
	case <-n.running.Done():
	case <-time.After(Patience):
		c.t.Fatalf("the node at index %d is still running", i)
	}
	err := n.running.Close()
	n.running = nil
	return err
}
