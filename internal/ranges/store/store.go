package store

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/ranges/seal"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Network carries messages to other stores.
type Network interface {
	// Send never blocks, and may drop messages. It keeps none of them.
	Send(to wire.StoreID, messages ...*wire.RangeMessage)
	// Queue is Send, except that the messages may wait for the next Send to that store, which need have none.
	Queue(to wire.StoreID, messages ...*wire.RangeMessage)
	// SendSnapshot returns once the other store's ReceiveSnapshot has.
	SendSnapshot(ctx context.Context, to wire.StoreID, write wire.SnapshotSource) error
}

// Cluster sends a request to whichever store serves it.
type Cluster interface {
	Do(ctx context.Context, req *wire.Request) (*wire.Response, error)
}

// Config is what a store is made of. The caller closes the parts, after the store.
type Config struct {
	ID       wire.StoreID
	Engine   *mvcc.Engine
	Log      *raftlog.Log
	Clock    *hlc.Clock
	Liveness *liveness.Table
	Network  Network
	Cluster  Cluster
	// Neighbours is what the store needs of the cluster for its seals.
	Neighbours seal.Neighbours
	// Zones tells which stores may be put back together.
	Zones lease.Zones
	// Reactor runs the loops. The default is one of the store's own.
	Reactor *reactor.Reactor
	// DiskFull reports whether a store, this one or another, has no room for more rows.
	DiskFull func(wire.StoreID) bool
	// TakeRoom is that of holder.Env.
	TakeRoom func(store wire.StoreID, bytes int, bulk bool) bool
	// History, if set, returns the setting of that name.
	History func() time.Duration
	// LostUntil, if set, returns the time before which a range may have lost history with its replicas' disks, or zero.
	LostUntil func(*wire.Descriptor) hlc.Timestamp
	// Writable is that of holder.Env.
	Writable func(stopped hlc.Timestamp) (wait bool, refusal error)
	// Past and Recovery are those of holder.Env.
	Past     holder.Past
	Recovery holder.Recovery
	// Has, if set, reports whether all nodes have a feature.
	Has func(protocol.Feature) bool
	// Directory, if set, returns the latest route that the node has heard of for a key, or nil.
	Directory func(key []byte, reverse bool) *wire.Route
	// Generation, if set, returns that of Directory's range for a key, which is far cheaper.
	Generation func(key []byte) uint64
	Logger     *slog.Logger
	// Fatal is told of a failure that leaves the store's state in doubt, after which the store does
	// nothing more. It must not block. The default is to panic.
	Fatal func(error)
	// PageBytes and PageScanned bound the work of one scan, export or clear. Zero means the default.
	PageBytes, PageScanned int
	// OutcomeTime is how long the outcome of a transaction with a generated ID is kept at least. The
	// default is an hour.
	OutcomeTime time.Duration
}

// Store is a node's replicas. It is safe for concurrent use.
type Store struct {
	cfg          Config
	env          replica.Env
	loops        []*loop
	crew         crew
	beat         beat
	index        index
	early        earlyMessages
	news         news
	courier      courier
	lobby        lobby
	horizon      horizon
	dropped      dropped
	retention    retention
	peersFinding peersFinding
	// cutting is held by a cut of the log, or by a copy that needs entries which have been applied.
	cutting chan struct{}
	// sound is what Mend was last given.
	sound atomic.Pointer[func(wire.StoreID) bool]
	// watches has, for each replica that calls wait to be served by, what ends when the first of them stops waiting.
	watches sync.Map
	// heldReads has a token for each held read that is being tried.
	heldReads chan struct{}
	// stirs counts requests up to fewRequests. An iteration of a loop counts as that many.
	stirs atomic.Int64
	// lost sums the nanoseconds by which the loops' ticks were late.
	lost atomic.Int64

	// stopping ends at the start of Stop, or with ctx.
	stopping  context.Context
	beginStop context.CancelFunc

	ctx    context.Context
	cancel context.CancelFunc
	// callers counts the calls from outside that may use the engine.
	callers atomic.Int64
	closed  atomic.Bool
	tasks   sync.WaitGroup
}

// Open starts the replicas that the engine holds.
func Open(cfg Config) (*Store, error) {
	if err := CheckFormat(cfg.Engine); err != nil {
		return nil, err
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.OutcomeTime = cmp.Or(cfg.OutcomeTime, time.Hour)
	cfg.Reactor = cmp.Or(cfg.Reactor, reactor.New())
	if cfg.DiskFull == nil {
		cfg.DiskFull = func(wire.StoreID) bool { return false }
	}
	s := &Store{cfg: cfg, cutting: make(chan struct{}, 1), heldReads: make(chan struct{}, mostHeldReads)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.stopping, s.beginStop = context.WithCancel(s.ctx)
	s.beat.store, s.beat.task = s, cfg.Reactor.NewTask(reactor.Replication, s.beat.run)
	s.lobby.task = cfg.Reactor.NewTask(reactor.Replication, s.serveLobby)
	s.news.init(cfg.Reactor)
	s.early.claimed = make(chan struct{}, 1)
	s.index.init(cfg.ID, func(peers []wire.StoreID, solo bool) {
		cfg.Log.SetSole(solo)
		cfg.Liveness.Want(peers, solo)
	})
	s.env = replica.Env{Log: cfg.Log, Liveness: cfg.Liveness, Host: host{s}, LonelyAudits: rate.NewLimiter(1, 8), CatchUps: replica.NewCatchUps(), Env: holder.Env{
		Store: cfg.ID, Engine: cfg.Engine, Clock: cfg.Clock, Mono: cfg.Liveness.Mono, Heard: s.prompt, DiskFull: cfg.DiskFull, TakeRoom: cfg.TakeRoom, Horizon: &s.horizon.at,
		AwaitedImports: make(chan uint64, 16), Reached: cfg.Liveness.Reached, Has: cfg.Has, Writable: cfg.Writable,
		LostUntil: cfg.LostUntil, Past: cfg.Past, PageBytes: cmp.Or(cfg.PageBytes, 1<<20), PageScanned: cmp.Or(cfg.PageScanned, 50_000),
	}}
	s.env.ShortHistory = func() bool { return cfg.History != nil && cfg.History() < cfg.OutcomeTime }
	s.env.Recovery = cfg.Recovery
	s.env.Burdened = s.env.CatchUps.Burdened
	s.env.Disagreeing = cfg.Liveness.Disagreeing
	s.env.Odd = s.env.OddKeys.Overlaps
	s.env.Seals = seal.NewBook(cfg.ID, cfg.Liveness, cfg.Neighbours, s)
	s.openPermits()
	s.env.Shuns, s.env.Zones = s.env.Seals.Shuns, cfg.Zones
	s.env.Leftover, s.env.LeftoverAudits = s.leftover, rate.NewLimiter(200, 512)
	s.crew.init(s)
	for range min(max(cores.Available()/4, 1), maxLoops) {
		s.loops = append(s.loops, newLoop(s))
	}
	if err := s.load(); err != nil {
		s.cancel()
		return nil, err
	}
	for _, l := range s.loops {
		s.tasks.Go(l.live)
	}
	s.tasks.Go(s.maintain)
	return s, nil
}

// Close stops the store, and answers the calls that wait in it.
func (s *Store) Close() {
	if !s.closed.Swap(true) {
		s.saveAppliedBriefly()
	}
	s.cancel()
	s.env.Permits.Close()
	for s.callers.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	s.tasks.Wait()
	s.cfg.Log.Checkpoint()
	for _, r := range s.index.all() {
		r.Close()
	}
}

// enter reports whether the store is open, and if so keeps it open until leave is called.
func (s *Store) enter() bool {
	s.callers.Add(1)
	if s.closed.Load() {
		s.leave()
		return false
	}
	return true
}

func (s *Store) leave() { s.callers.Add(-1) }

// AwaitedImports names a promised import again and again, for as long as requests wait for it here.
func (s *Store) AwaitedImports() <-chan uint64 { return s.env.AwaitedImports }

// Heard reports whether a store has missed at most one heartbeat.
func (s *Store) Heard(store wire.StoreID) bool {
	live := s.cfg.Liveness
	return live.Peer(store).Grant().Until > live.Mono()+liveness.Period-3*liveness.Tick
}

func (s *Store) fatal(err error) {
	if s.ctx.Err() != nil {
		return
	}
	s.closed.Store(true)
	s.cancel()
	if s.cfg.Fatal == nil {
		panic(err)
	}
	s.cfg.Fatal(err)
}

// fewRequests is more than the nodes of an idle cluster read from its own tables in a second.
const fewRequests = 16

// Stirred reports whether the replicas have done more than a few reads since the last call.
func (s *Store) Stirred() bool { return s.stirs.Swap(0) >= fewRequests }

func (s *Store) stir() { s.stirBy(1) }

// stirBy only reads once the count is full, so that cores do not fight over it.
func (s *Store) stirBy(requests int64) {
	if s.stirs.Load() < fewRequests {
		s.stirs.Add(requests)
	}
}

// Sample is [replica.Replica.Sample] for the replica here that holds key, if there is one.
func (s *Store) Sample(key []byte, oneIn uint64, keys chan<- []byte) (stop func()) {
	if r := s.index.find(key, false); r != nil {
		return r.Sample(oneIn, keys)
	}
	return func() {}
}

// Lookup returns what a replica here knows of the range that holds key or, if reverse, the keys just
// below it. It returns nil if there is none.
func (s *Store) Lookup(key []byte, reverse bool) *wire.Route {
	if r := s.index.find(key, reverse); r != nil {
		return r.Route()
	}
	return nil
}
