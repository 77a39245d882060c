// Package liveness keeps track of which stores support one another, so that leases need no
// messages of their own.
//
// A store asks its peers for support after each write to its disk (L2). Support lasts one Period on
// monotonic clocks, and runs under an epoch that a lapse or a restart ends for good (L3). Each grant
// carries a timestamp ceiling that the supporter will still know after a crash (L4). The same
// heartbeats catch a store that returns with an old disk (R4) and one whose wall clock is wrong (T1).
// They also let one peer vouch for a store that was stopped cleanly (R6), and carry the vitals by which a store finds that it is slow.
// Package clustertime decides what the clocks allow.
//
// All decisions are made by machine, which does no I/O. Table drives it, and publishes its results
// for lock-free reading. All methods are safe for concurrent use.
package liveness

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/uptime"
)

// Disk is where a store keeps its note. *raftlog.Log implements it.
type Disk interface {
	// Position counts syncs, and never falls on an intact disk.
	Position() uint64
	// SetNote stores a value, and later calls done from another goroutine once it is durable.
	SetNote(name string, value []byte, done func())
	Note(name string) []byte
}

// Config describes a store to its table.
type Config struct {
	Self  wire.StoreID
	Clock *hlc.Clock
	// Disk must not have been written to since it was opened.
	Disk Disk
	// Send queues a heartbeat, or drops it. It must neither block nor call the table.
	Send func(to wire.StoreID, h *wire.Heartbeat)
	// Stale is called once, on a goroutine of its own, if a peer proves that this disk has lost data.
	// By then the table grants and admits nothing.
	Stale func()
	// Inquiring keeps the ranges that have no other voter from being served until EndInquiry.
	Inquiring bool
	Logger    *slog.Logger
}

// Table is one store's view of support, in both directions.
type Table struct {
	cfg     Config
	mono    *uptime.Clock
	changed chan struct{}
	synced  chan struct{}
	closing chan struct{}
	stopped chan struct{}
	stop    func()

	peers            atomic.Pointer[map[wire.StoreID]*Peer] // replaced, never modified
	settled, clockOK atomic.Bool
	voucher          atomic.Uint32
	resumed          atomic.Bool
	inquiring        atomic.Bool
	slow             atomic.Bool
	promised         atomic.Bool
	onPermit         atomic.Pointer[func(wire.StoreID, *wire.PermitNote)]

	mu      sync.Mutex
	machine *machine
}

const startTimeout = time.Minute

// Start takes a new incarnation, and returns once that is durable.
func Start(cfg Config) (*Table, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	m, err := newMachine(cfg.Self, cfg.Disk.Note, cfg.Disk.Position(), rand.Uint32())
	if err != nil {
		return nil, err
	}
	t := &Table{
		cfg:     cfg,
		mono:    uptime.Start(),
		changed: make(chan struct{}, 1),
		synced:  make(chan struct{}, 1),
		closing: make(chan struct{}),
		stopped: make(chan struct{}),
		machine: m,
	}
	t.stop = sync.OnceFunc(func() { close(t.closing) })
	t.peers.Store(&map[wire.StoreID]*Peer{})
	t.clockOK.Store(true)
	t.inquiring.Store(cfg.Inquiring)
	for _, p := range m.peers {
		t.Peer(p.id) // Echo must know those that the disk remembers.
	}
	t.step(m.advance)
	select {
	case <-t.synced:
	case <-time.After(startTimeout):
		return nil, api.Errorf(api.Code_UNAVAILABLE, "the disk has not finished a write in %v: check it and start again", startTimeout)
	}
	t.step(m.synced)
	go t.run()
	return t, nil
}

// Close stops the heartbeats. Peers' support then lapses.
func (t *Table) Close() {
	t.stop()
	<-t.stopped
}

func (t *Table) run() {
	defer close(t.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-t.closing:
			return
		case <-t.synced:
			t.step(t.machine.synced)
		case <-timer.C:
			// Other inputs set deadlines more than a Tick away, so they need not move the timer.
			var next time.Duration
			t.step(func(now instant) {
				t.machine.advance(now)
				next = t.machine.deadline(now)
			})
			timer.Reset(next - t.Mono())
		}
	}
}

// step gives the machine one input and carries out what it decides.
func (t *Table) step(input func(instant)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-t.closing:
		return
	default:
	}
	input(t.now())
	out := t.machine.takeOutput()

	t.promised.Store(t.machine.promised > 0)
	// A promise is published before it is sent. A completed check is published after, so that the
	// answer which completes it at the other end travels ahead of the first range messages.
	for _, p := range out.touched {
		t.handle(p.id).publish(p)
	}
	for _, e := range out.messages {
		t.cfg.Send(e.to, e.heartbeat)
	}
	for _, p := range out.touched {
		t.handle(p.id).checked.Store(p.checked())
	}
	if out.starts != nil {
		t.cfg.Disk.SetNote(startsNote, out.starts, nil)
	}
	for i, n := range out.notes {
		var done func()
		if i == len(out.notes)-1 {
			done = func() { pace.Signal(t.synced) }
		}
		t.cfg.Disk.SetNote(n.name, n.value, done)
	}
	t.announce(out)
}

func (t *Table) announce(out output) {
	t.cfg.Clock.Agree(t.machine.time.Agreement(t.Mono()))
	t.settled.Store(t.machine.settled)
	t.resumed.Store(t.machine.vouching.resumed)
	t.voucher.Store(t.machine.vouching.voucherID())
	ok := t.machine.time.ClockOK()
	wasOK := t.clockOK.Swap(ok)
	if wasOK != ok {
		if ok {
			t.cfg.Logger.Info("the clock agrees with other nodes again")
		} else {
			t.cfg.Logger.Error("the clock disagrees with most other nodes; not serving until it is corrected", "limit", hlc.MaxOffset)
		}
	}
	if out.changed {
		pace.Signal(t.changed)
	}
	if out.staleBy != nil {
		t.cfg.Logger.Error("this disk has lost writes that another node remembers", "node", wire.NodeOf(out.staleBy.id))
		go t.cfg.Stale()
	}
}

func (t *Table) now() instant {
	return instant{mono: t.Mono(), wall: t.cfg.Clock.Wall(), clock: t.cfg.Clock.Now(), position: t.cfg.Disk.Position()}
}

// handle returns the published side of a peer. The caller holds t.mu.
func (t *Table) handle(id wire.StoreID) *Peer {
	peers := *t.peers.Load()
	if p := peers[id]; p != nil {
		return p
	}
	p := &Peer{}
	p.publish(t.machine.peer(id))
	grown := maps.Clone(peers)
	grown[id] = p
	t.peers.Store(&grown)
	return p
}

// Peer returns the lasting handle for a store, which may be this one.
func (t *Table) Peer(id wire.StoreID) *Peer {
	if p := (*t.peers.Load())[id]; p != nil {
		return p
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.handle(id)
}

// Incarnation names this run of the store. It is never zero.
func (t *Table) Incarnation() uint64 { return t.machine.incarnation }

// Receive handles a heartbeat from another store.
func (t *Table) Receive(from wire.StoreID, h *wire.Heartbeat) {
	if h.Permit != nil {
		t.receivePermit(from, h)
		return
	}
	t.step(func(now instant) { t.machine.receive(now, from, h) })
}

// Echo returns the furthest that a peer's log is known to have reached, or nil. It takes no lock.
func (t *Table) Echo(of wire.StoreID) *wire.LogPosition {
	if p := (*t.peers.Load())[of]; p != nil {
		return p.view.Load().seen.echo()
	}
	return nil
}

// HeedEcho takes a peer's Echo of this store.
func (t *Table) HeedEcho(from wire.StoreID, echo *wire.LogPosition) {
	t.step(func(now instant) { t.machine.heedEcho(now, t.machine.peer(from), echo) })
}

// Want names the stores that share ranges with this one, replacing the last list. solo says that this store is the
// only voter of some range.
func (t *Table) Want(peers []wire.StoreID, solo bool) {
	t.step(func(now instant) {
		t.machine.solo = solo
		t.machine.want(now, peers)
	})
}

// Admit notes the log position that came with a batch, and reports whether the batch's range
// messages may be used: only if the two stores have checked each other's incarnations. It takes no lock.
func (t *Table) Admit(from wire.StoreID, incarnation, position uint64) bool {
	p := (*t.peers.Load())[from]
	if p == nil {
		return false
	}
	v := p.view.Load()
	return v.seen.note(incarnation, position) && v.admitted
}

// Accepted reports whether some peer has checked this store's disk (R4), or the store has no peers.
func (t *Table) Accepted() (accepted bool) {
	t.step(func(instant) { accepted = t.machine.accepted() && !t.machine.stale })
	return accepted
}

// FoundOld says that a peer has proved in another way that this disk has lost writes.
func (t *Table) FoundOld(by wire.StoreID) {
	t.step(func(instant) {
		if !t.machine.stale {
			t.machine.becomeStale(t.machine.peer(by))
		}
	})
}

// Mono reads the monotonic clock on which Grant.Until is counted.
func (t *Table) Mono() time.Duration { return t.mono.Now() }

// Settled reports whether all support promised before this store's last restart has run out (L3).
func (t *Table) Settled() bool { return t.settled.Load() }

// ClockOK is false while the wall clock surely differs by more than hlc.MaxOffset from a majority
// of the group made of this store and the peers and referees that it has heard lately (T1).
func (t *Table) ClockOK() bool { return t.clockOK.Load() }

// Offsets estimates how far ahead of this store's wall clock each lately heard peer's or referee's is.
func (t *Table) Offsets() map[wire.StoreID]time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.machine.time.Offsets(t.now().clocks())
}

// Disagreeing returns the lately heard stores whose wall clocks surely differ from this store's by more than hlc.MaxOffset.
func (t *Table) Disagreeing() []wire.StoreID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.machine.time.Disagreeing(t.now().clocks())
}

// FutureBound returns the highest ceiling that this store may have granted, if that lies far beyond its wall clock, or else zero.
func (t *Table) FutureBound() hlc.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.machine.time.FutureBound(t.cfg.Clock.Wall())
}

// Changed is signalled when an epoch starts or ends in either direction, when a grant runs out or
// resumes, and when Checked, Lost, Promise, Voucher, Inquiring, Settled or ClockOK changes. It is meant for one receiver.
func (t *Table) Changed() <-chan struct{} { return t.changed }
