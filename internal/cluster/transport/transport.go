// Package transport carries range messages, heartbeats, snapshots and imports' rows between stores.
//
// A store has two lanes to each peer, each a stream on its own connection: one for the messages of all
// ranges and one for heartbeats. A lane sends whatever has queued as one batch. Sending never blocks. A
// message may be lost or delayed. A range's messages arrive in order, except around a reconnection, and
// except that the others pass its large appends.
//
// Nothing large goes by a lane, or goes unasked. Its receiver is told of it, makes room, and then fetches
// it on another connection. So a slow node gets what it can take, once, and its senders keep nothing for it.
//
// A stream is addressed to one life of one node in one cluster, and any other listener refuses it. Whether the
// sender may go on is said on that same stream, since two processes may run one store, and its address leads to only one.
package transport

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// Members finds other stores.
type Members interface {
	Address(wire.StoreID) (string, bool)
	Superseded(wire.StoreID) bool
}

// Liveness takes heartbeats, and decides whose range messages count.
type Liveness interface {
	Incarnation() uint64
	Admit(from wire.StoreID, incarnation, position uint64) bool
	Receive(from wire.StoreID, h *wire.Heartbeat)
	// Echo returns how far a peer's log is known to have reached, and HeedEcho takes what a peer knows of this store's (R4).
	Echo(of wire.StoreID) *wire.LogPosition
	HeedEcho(from wire.StoreID, echo *wire.LogPosition)
}

// Store takes range messages and snapshots.
type Store interface {
	Deliver(from wire.StoreID, messages []*wire.RangeMessage)
	// Entries returns those that were withheld from an append which this store sent.
	Entries(*wire.RangeMessage) ([]*wire.Entry, error)
	// Substitute returns what to deliver instead of an append whose withheld entries are of no use, or else nil.
	Substitute(context.Context, *wire.RangeMessage) *wire.RangeMessage
	// AwaitLogged returns once the appends that were delivered for a range are on disk.
	AwaitLogged(ctx context.Context, rangeID uint64)
	ReceiveSnapshot(ctx context.Context, from wire.StoreID, h *wire.SnapshotHeader, body io.Reader) error
}

// Limits bound memory and bandwidth. A zero field takes its default.
type Limits struct {
	// QueueBytes bounds the range messages that wait to be sent to one peer, and those from it that wait
	// behind a fetch. The default is 32 MiB.
	QueueBytes int
	// BatchBytes is the size at which a batch is full. The default is 1 MiB.
	BatchBytes int
	// ChunkBytes is the size of a snapshot's pieces. The default is 256 KiB.
	ChunkBytes int
	// Snapshots bounds the snapshots being sent to one peer. The default is 4. Twice as many may be sent in
	// all, and apart from them received, so that a peer that falls silent cannot keep every turn.
	Snapshots int
	// SnapshotBytesPerSecond paces all outgoing snapshots together. The default is 256 MiB. They get
	// an eighth of it while the node is busy.
	SnapshotBytesPerSecond int
}

func (l Limits) withDefaults() Limits {
	return Limits{
		QueueBytes:             cmp.Or(l.QueueBytes, 32<<20),
		BatchBytes:             cmp.Or(l.BatchBytes, 1<<20),
		ChunkBytes:             cmp.Or(l.ChunkBytes, 256<<10),
		Snapshots:              cmp.Or(l.Snapshots, 4),
		SnapshotBytesPerSecond: cmp.Or(l.SnapshotBytesPerSecond, 256<<20),
	}
}

// Config is what a transport needs.
type Config struct {
	Cluster uint64
	Self    wire.StoreID
	Members Members
	Clock   *hlc.Clock
	// Position returns the synced position of the store's log.
	Position func() uint64
	RPC      rpc.Options
	// Reactor takes in range messages. The default is one of the transport's own.
	Reactor *reactor.Reactor
	// Superseded is called, perhaps more than once, when a peer knows a later life of this node.
	Superseded func()
	// Admission and Disk give the room for whatever the store fetches.
	Admission *admission.Controller
	Disk      *diskspace.Disk
	// FlushTrouble says why the store can make nothing durable at present, or is nil.
	FlushTrouble func() error
	Limits       Limits
	Logger       *slog.Logger
}

// Transport is one store's end of all its streams. It is safe for concurrent use.
type Transport struct {
	cfg    Config
	ctx    context.Context
	cancel context.CancelFunc

	// started is closed once liveness, store and busy are set.
	started  chan struct{}
	liveness Liveness
	store    Store
	busy     func() bool

	links sync.Map   // wire.StoreID to *link
	mu    sync.Mutex // orders the start of goroutines before Close
	wg    sync.WaitGroup

	sending, receiving chan struct{} // a token for each snapshot under way
	arrivals           arrivals
	pace               *rate.Limiter

	fetchSlots fetchSlots
	crossing   sync.Map // a range's ID to the last index that is being fetched for it
	sources    sources
	// anyDiskFull spares every write a look at its peers, until one of them has had a full disk.
	anyDiskFull atomic.Bool
}

// link is the lanes to one peer.
type link struct {
	ranges, heartbeats *lane
	snapshots          chan struct{} // a token for each snapshot that has a connection
	fetches            fetchPool
	backlog            backlog
	slow               atomic.Bool // the last fetch of entries was
	saidDiskFull       atomic.Pointer[time.Time]
}

// New returns a transport that only queues until it is started, since liveness and the store need it
// before they exist.
func New(cfg Config) *Transport {
	cfg.Limits, cfg.Reactor = cfg.Limits.withDefaults(), cmp.Or(cfg.Reactor, reactor.New())
	t := &Transport{
		cfg:        cfg,
		started:    make(chan struct{}),
		fetchSlots: newFetchSlots(fetchesAtOnce),
		arrivals:   arrivals{all: map[*chunkReader]bool{}},
		sending:    make(chan struct{}, 2*cfg.Limits.Snapshots),
		receiving:  make(chan struct{}, 2*cfg.Limits.Snapshots),
		pace:       rate.NewLimiter(rate.Limit(cfg.Limits.SnapshotBytesPerSecond), cfg.Limits.ChunkBytes),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Start begins sending, and registers the receiving end on a server that is not yet serving. busy
// reports whether clients' requests are having to wait.
func (t *Transport) Start(server *rpc.Server, liveness Liveness, store Store, busy func() bool) {
	t.liveness, t.store, t.busy = liveness, store, busy
	server.Handle(rpc.PeerMessages, receivePatience, t.receiveMessages)
	server.Handle(rpc.PeerSnapshot, snapshotPatience, t.receiveSnapshot)
	server.Handle(rpc.PeerFetch, askerPatience, t.serveFetches)
	close(t.started)
}

// Close ends all outgoing streams. Incoming ones end with their server.
func (t *Transport) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.wg.Wait()
}

// Send queues messages, which it may change but does not keep. They leave at once, together with any that are queued.
func (t *Transport) Send(to wire.StoreID, messages ...*wire.RangeMessage) {
	l := t.link(to).ranges
	l.queue.addMessages(messages)
	l.flush()
}

// Queue is Send, except that the messages wait for the next Send.
func (t *Transport) Queue(to wire.StoreID, messages ...*wire.RangeMessage) {
	t.link(to).ranges.queue.addMessages(messages)
}

// Connected reports whether heartbeats have a connection to a store. A process that dies loses those at once.
func (t *Transport) Connected(to wire.StoreID) bool {
	l, known := t.links.Load(to)
	if !known {
		return false
	}
	s := l.(*link).heartbeats.current.Load()
	return s != nil && s.ctx.Err() == nil
}

// SendHeartbeat queues a heartbeat, which must not be changed afterwards.
func (t *Transport) SendHeartbeat(to wire.StoreID, h *wire.Heartbeat) {
	t.link(to).heartbeats.queue.addHeartbeat(h)
}

func (t *Transport) link(to wire.StoreID) *link {
	if l, ok := t.links.Load(to); ok {
		return l.(*link)
	}
	l := &link{ranges: t.newLane(to, rangePatience), heartbeats: t.newLane(to, heartbeatPatience)}
	l.ranges.direct = true
	l.snapshots = make(chan struct{}, t.cfg.Limits.Snapshots)
	l.fetches.slots, l.fetches.busy = newFetchSlots(fetchesPerPeer), map[*fetchConn]bool{}
	l.backlog.byRange = map[uint64][]*wire.RangeMessage{}
	// Only the idle lane can tell a dead path from a busy one quickly.
	l.heartbeats.onSilence = func() {
		if s := l.ranges.current.Load(); s != nil {
			s.cancel(errSilent)
		}
		l.fetches.dropStalled()
	}
	if first, raced := t.links.LoadOrStore(to, l); raced {
		return first.(*link)
	}
	t.background(l.ranges.run)
	t.background(l.heartbeats.run)
	return l
}

// background runs a task that Close waits for, unless that has been called.
func (t *Transport) background(task func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil {
		t.wg.Go(task)
	}
}

// stamp says who sends a batch, and how far its disk had got (R4).
func (t *Transport) stamp(b *wire.PeerBatch) *wire.PeerBatch {
	b.Incarnation, b.Position, b.Clock = t.liveness.Incarnation(), t.cfg.Position(), t.cfg.Clock.Now()
	return b
}
