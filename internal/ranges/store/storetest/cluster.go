// Package storetest runs real stores in a testing/synctest bubble, on crashable disks and a network
// that a test can cut or filter message by message. It has no router, directory or balancer, and
// passes no clock readings between stores, so a test decides exactly what each store learns.
package storetest

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
	"github.com/tallowmere/waybill/test/bubble"
)

// OutcomeTime is how long the stores keep transactions' outcomes.
const OutcomeTime = 3 * time.Minute

// Cluster is stores numbered from one.
type Cluster struct {
	T               *testing.T
	nodes, copies   []*node
	rangeID         atomic.Uint64
	hedging         atomic.Bool
	permits         atomic.Bool
	filter          atomic.Pointer[Filter]
	sealFilter      atomic.Pointer[SealFilter]
	heartbeatFilter atomic.Pointer[HeartbeatFilter]
	callsCopies     atomic.Bool
	// severed has the pairs of stores, the lower first, that cannot reach each other.
	severed sync.Map
	// muted has the pairs of a sender and a receiver whose messages are lost.
	muted     sync.Map
	zones     sync.Map
	onSync    atomic.Pointer[func()]
	delay     atomic.Int64
	published atomic.Pointer[wire.Route]
	tasks     sync.WaitGroup
	// ShelfBytes is given to the stores that start from now on. Without it they shelve nothing, so that one that is outrun needs a copy.
	ShelfBytes int64
	// CopyTime is that of the logs of stores that start from now on.
	CopyTime time.Duration
}

// node is what outlasts a crash.
type node struct {
	id      wire.StoreID
	fs      *crashfs.FS
	skew    atomic.Int64
	cut     atomic.Bool
	stalled atomic.Bool
	// engineStalled is stalled for the engine's files.
	engineStalled atomic.Bool
	// installsStalled is stalled for its manifest alone.
	installsStalled atomic.Bool
	// old says that the disk has been put back, and retired that the store has found that out.
	old, retired atomic.Bool
	abandoned    atomic.Bool
	lag          atomic.Int64
	throttle     throttle
	answerLag    atomic.Int64
	asks         atomic.Int64
	running      atomic.Pointer[process]
	// beside is nil, unless this is a copy and the one node that it reaches, or the other way round.
	beside atomic.Pointer[node]
}

// process is one run of a node.
type process struct {
	engine *mvcc.Engine
	log    *raftlog.Log
	live   *liveness.Table
	store  *store.Store
	inbox  chan func()
	done   chan struct{}
	// stopping says that it can still send, though it may no longer receive.
	stopping atomic.Bool
}

// Run calls test with n stores, of which the first three each have a replica of every range, and the
// first holds all leases. They have permits and hedged reads, as a cluster has by default.
func Run(t *testing.T, n int, test func(*Cluster)) { run(t, n, true, test) }

// RunOnSupport is Run for stores that have had neither permits nor hedged reads so far, as before an upgrade is finished.
func RunOnSupport(t *testing.T, n int, test func(*Cluster)) { run(t, n, false, test) }

func run(t *testing.T, n int, quick bool, test func(*Cluster)) {
	bubble.Test(t, func(t *testing.T) {
		c := &Cluster{T: t}
		c.rangeID.Store(keys.FirstFreeRangeID)
		c.permits.Store(quick)
		c.hedging.Store(quick)
		for id := range wire.StoreID(n) {
			c.nodes = append(c.nodes, &node{id: id + 1, fs: crashfs.New()})
		}
		defer func() {
			for _, n := range append(c.nodes, c.copies...) {
				c.crash(n)
			}
			c.tasks.Wait()
		}()
		for _, n := range c.nodes {
			c.start(n, n.id == 1)
		}
		for _, key := range [][]byte{keys.Vacant.Start, keys.Systems.Start, keys.Txns.Start, keys.Users.Start} {
			for id := wire.StoreID(2); int(id) <= min(n, 3); id++ {
				c.changeReplicas(key, id, 0)
			}
		}
		time.Sleep(store.RetainTime) // The logs are no longer kept for those copies.
		test(c)
	})
}

func (c *Cluster) start(n *node, bootstrap bool) { require.NoError(c.T, c.tryStart(n, bootstrap)) }

func (c *Cluster) tryStart(n *node, bootstrap bool) error {
	quiet := slog.New(slog.DiscardHandler)
	clock := hlc.NewClock(func() time.Time { return time.Now().Add(time.Duration(n.skew.Load())) })
	p := &process{inbox: make(chan func(), 4096), done: make(chan struct{})}
	net := network{c, n, p}
	var err error
	p.engine, err = mvcc.Open(mvcc.Options{FS: errorfs.Wrap(n.fs, errorfs.InjectorFunc(n.beforeEngine)), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, BulkBytes: 1 << 10, Logger: quiet})
	require.NoError(c.T, err)
	p.log, err = raftlog.Open(raftlog.Options{FS: errorfs.Wrap(n.fs, errorfs.Any(errorfs.InjectorFunc(n.beforeLog), errorfs.InjectorFunc(c.beforeAnyLog))), Dir: "log", SegmentBytes: 16 << 10, KeepBytes: 64 << 10, ShelfBytes: max(c.ShelfBytes, 1), SideFileBytes: command.TableBytes, CopyTime: c.CopyTime, Logger: quiet})
	if err != nil {
		return errors.Join(err, p.engine.Close())
	}
	if bootstrap {
		require.NoError(c.T, store.Bootstrap(p.engine, n.id, clock.Now()))
	}
	p.live, err = liveness.Start(liveness.Config{
		Self: n.id, Clock: clock, Disk: p.log, Send: net.heartbeat, Logger: quiet,
		Stale: func() {
			n.retired.Store(true)
			if !n.old.Load() {
				c.T.Errorf("store %d was found stale", n.id)
			}
		},
	})
	require.NoError(c.T, err)
	p.store, err = store.Open(store.Config{
		ID: n.id, Engine: p.engine, Log: p.log, Clock: clock, Liveness: p.live, Network: net, Cluster: net, Logger: quiet,
		OutcomeTime: OutcomeTime, Directory: c.lookUp, Neighbours: net, Zones: c.zoneOf,
	})
	if err != nil {
		p.live.Close()
		return errors.Join(err, p.log.Close(), p.engine.Close())
	}
	p.live.Excuse(net.Fate, nil)
	p.store.SetHedging(c.hedging.Load())
	p.store.SetPermits(c.permits.Load())
	n.running.Store(p)
	c.tasks.Go(func() {
		for {
			select {
			case deliver := <-p.inbox:
				deliver()
			case <-p.done:
				return
			}
		}
	})
	return nil
}

func (c *Cluster) node(id wire.StoreID) *node { return c.nodes[id-1] }

// Publish makes a route the only one in the directory, which is otherwise empty.
func (c *Cluster) Publish(route *wire.Route) { c.published.Store(route) }

func (c *Cluster) lookUp(key []byte, _ bool) *wire.Route {
	if route := c.published.Load(); route != nil && route.Range.Span().Contains(key) {
		return route
	}
	return nil
}

// AllowHedges turns hedged reads on in all stores, also for their later runs.
func (c *Cluster) AllowHedges() {
	c.hedging.Store(true)
	for _, n := range c.nodes {
		if p := n.running.Load(); p != nil {
			p.store.SetHedging(true)
		}
	}
}

// SetPermits turns permits on or off in all stores, also for their later runs.
func (c *Cluster) SetPermits(on bool) {
	c.permits.Store(on)
	for _, n := range c.nodes {
		if p := n.running.Load(); p != nil {
			p.store.SetPermits(on)
		}
	}
}

// GetPermits has the holder of a key ask for permits. An idle one has none, and proposes nothing if it is then cut off.
func (c *Cluster) GetPermits(key string) { c.Must(Get(key, 0)) }

// Running reports whether a store has been started since its last stop or crash.
func (c *Cluster) Running(id wire.StoreID) bool { return c.node(id).running.Load() != nil }

// Store returns a running store.
func (c *Cluster) Store(id wire.StoreID) *store.Store { return c.node(id).running.Load().store }

// Engine returns a running store's engine.
func (c *Cluster) Engine(id wire.StoreID) *mvcc.Engine { return c.node(id).running.Load().engine }

// SetSlow has a running store take itself for slow, and say so to its peers.
func (c *Cluster) SetSlow(id wire.StoreID) { c.SetLate(id, 0) }

// SetLate is SetSlow for a store that also says how late its timers are.
func (c *Cluster) SetLate(id wire.StoreID, by time.Duration) {
	live := c.node(id).running.Load().live
	live.SetSlow(true)
	live.Tell(&wire.Vitals{Slow: true, Lateness: int64(by)})
}

// Crash stops a store as a loss of power would.
func (c *Cluster) Crash(id wire.StoreID) { c.crash(c.node(id)) }

func (c *Cluster) crash(n *node) {
	p := n.running.Swap(nil)
	if p == nil {
		return
	}
	n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{})
	close(p.done)
	p.store.Close()
	p.live.Close()
	require.NoError(c.T, p.log.Close())
	require.NoError(c.T, p.engine.Close())
}

// Stop stops a store as its operator would.
func (c *Cluster) Stop(id wire.StoreID) {
	n := c.node(id)
	p := n.running.Load()
	p.stopping.Store(true)
	defer p.stopping.Store(false)
	p.store.Stop(true, func() {
		n.running.Store(nil)
		close(p.done)
	})
	p.live.Close()
	require.NoError(c.T, errors.Join(p.log.Close(), p.engine.Close()))
}

// Abandon crashes a store for good, and lets the others know.
func (c *Cluster) Abandon(id wire.StoreID) {
	c.Crash(id)
	c.node(id).abandoned.Store(true)
}

// TryRestart is Restart for a store that may refuse its disk.
func (c *Cluster) TryRestart(id wire.StoreID) error { return c.tryStart(c.node(id), false) }

// Restart starts a crashed store again.
func (c *Cluster) Restart(id wire.StoreID) { c.start(c.node(id), false) }

// Skew sets how far the wall clocks of the given stores are ahead of true time.
func (c *Cluster) Skew(by time.Duration, ids ...wire.StoreID) {
	for _, id := range ids {
		c.node(id).skew.Store(int64(by))
	}
}

// Cut parts a store from all others, or joins it again. Tests can still reach it.
func (c *Cluster) Cut(id wire.StoreID, cut bool) { c.node(id).cut.Store(cut) }

// Sever parts two stores from each other alone, or joins them again.
func (c *Cluster) Sever(a, b wire.StoreID, severed bool) {
	c.severed.Store([2]wire.StoreID{min(a, b), max(a, b)}, severed)
}

func (c *Cluster) parted(a, b wire.StoreID) bool {
	severed, _ := c.severed.Load([2]wire.StoreID{min(a, b), max(a, b)})
	return severed == true || c.node(a).cut.Load() || c.node(b).cut.Load()
}

// Stall holds the syncs of a store's log, or lets them go on.
func (c *Cluster) Stall(id wire.StoreID, stalled bool) { c.node(id).stalled.Store(stalled) }

func (n *node) beforeLog(op errorfs.Op) error {
	for op.Kind == errorfs.OpFileSyncData && n.stalled.Load() {
		time.Sleep(time.Millisecond)
	}
	return nil
}

// OnSync has every later sync of a log call f first.
func (c *Cluster) OnSync(f func()) { c.onSync.Store(&f) }

func (c *Cluster) beforeAnyLog(op errorfs.Op) error {
	if f := c.onSync.Load(); f != nil && op.Kind == errorfs.OpFileSyncData {
		(*f)()
	}
	return nil
}

// StallEngine is Stall for the engine's files, so no flush ends.
func (c *Cluster) StallEngine(id wire.StoreID, stalled bool) { c.node(id).engineStalled.Store(stalled) }

// StallInstalls is Stall for the engine's manifest, so a copy arrives but does not take effect.
func (c *Cluster) StallInstalls(id wire.StoreID, stalled bool) {
	c.node(id).installsStalled.Store(stalled)
}

func (n *node) beforeEngine(op errorfs.Op) error {
	stalled := func() bool {
		return n.engineStalled.Load() || n.installsStalled.Load() && strings.Contains(strings.ToLower(op.Path), "manifest")
	}
	for (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && stalled() {
		time.Sleep(time.Millisecond)
	}
	return nil
}
