package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/mvcc"
	"github.com/tallowmere/waybill/internal/pace"
	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/replica"
)

var inboxFull = probe.New("raft_message_dropped_at_inbox")

const (
	tickTime = 25 * time.Millisecond
	// Of the time between two ticks, what exceeds lateTick is lost to the loop's replicas.
	lateTick = 2 * tickTime
	// turnTime is how long a busy loop lets events gather. A turn costs a write to the disk and a packet to
	// each peer, however few entries it has.
	turnTime = time.Millisecond
	// maxInboxBytes bounds the entries that wait for a loop. Raft sends again what is dropped.
	maxInboxBytes = 128 << 20
)

// event is something for a loop to do: deliver a message, run a function, or deliver receipts. Its
// replica, if any, is polled afterwards.
type event struct {
	replica  *replica.Replica
	from     wire.StoreID
	message  *wire.RangeMessage
	run      func()
	receipts []replica.Receipt
}

// loop drives a share of the store's replicas on one goroutine.
type loop struct {
	store *Store
	pacer *pace.Pacer

	mu         sync.Mutex
	inbox      []event
	inboxBytes int

	// dirty replicas are polled in the next turn, and awake ones have a tick due.
	dirty, polled, awake []*replica.Replica
	round                replica.Round
	batch                *mvcc.Batch
	// ticked is when the awake replicas last had a tick, or the first of them woke.
	ticked time.Duration
	// waking says that an event is on its way to wake all replicas.
	waking atomic.Bool
}

func newLoop(s *Store) *loop { return &loop{store: s, pacer: pace.New(turnTime)} }

func (s *Store) loopOf(r *replica.Replica) *loop { return s.loops[r.ID().Range%uint64(len(s.loops))] }

func (l *loop) post(events ...event) {
	urgent := false
	l.mu.Lock()
	for _, e := range events {
		if e.message != nil {
			if l.inboxBytes > maxInboxBytes {
				inboxFull.Hit()
				continue
			}
			l.inboxBytes += e.message.SizeVT()
		}
		urgent = urgent || e.urgent()
		l.inbox = append(l.inbox, e)
		l.pacer.Added(len(l.inbox))
	}
	l.mu.Unlock()
	if urgent {
		l.pacer.Hurry()
	}
}

func (e event) urgent() bool {
	return e.message.GetUrgent() || e.replica != nil && e.replica.Urgent() ||
		slices.ContainsFunc(e.receipts, func(r replica.Receipt) bool { return r.Replica.Urgent() })
}

func (l *loop) run() {
	l.batch = l.store.cfg.Engine.NewBatch()
	defer l.batch.Close()
	// The timer runs only while a replica is awake.
	ticking := true
	tick := event{run: func() {
		ticking = false
		l.tick()
	}}
	timer := time.AfterFunc(tickTime, func() { l.post(tick) })
	defer timer.Stop()
	var events []event
	for l.pacer.Wait(l.store.ctx.Done()) && l.store.ctx.Err() == nil {
		l.mu.Lock()
		events, l.inbox, l.inboxBytes = l.inbox, events[:0], 0
		l.pacer.Taken(len(events))
		l.mu.Unlock()
		l.handle(events)
		clear(events)
		for len(l.dirty) > 0 && l.store.ctx.Err() == nil {
			if err := l.turn(); err != nil {
				l.store.fatal(err)
				return
			}
		}
		if !ticking && len(l.awake) > 0 {
			timer.Reset(tickTime)
			ticking = true
		}
	}
	l.saveAll()
}

// saveAll leaves a stopped store with just the rows of its applied indexes, and nothing to apply twice.
func (l *loop) saveAll() {
	for _, r := range l.store.index.all() {
		if l.store.loopOf(r) == l {
			r.Save(l.batch)
		}
	}
	if err := l.batch.Commit(); err != nil {
		l.store.cfg.Logger.Warn("the last entries will be applied again at the next start", "error", err)
	}
}

func (l *loop) touch(r *replica.Replica) {
	l.soil(r)
	l.rouse(r)
}

func (l *loop) soil(r *replica.Replica) {
	if !r.Schedule.Dirty {
		r.Schedule.Dirty, l.dirty = true, append(l.dirty, r)
	}
}

// rouse gives a replica the next tick.
func (l *loop) rouse(r *replica.Replica) {
	r.Schedule.Due = 0
	if !r.Schedule.Awake {
		if len(l.awake) == 0 {
			l.ticked = l.store.env.Mono()
		}
		r.Schedule.Awake, l.awake = true, append(l.awake, r)
	}
}

func (l *loop) handle(events []event) {
	for _, e := range events {
		switch {
		case e.message != nil:
			e.replica.Receive(e.from, e.message)
		case e.run != nil:
			e.run()
		}
		if e.replica != nil {
			l.touch(e.replica)
		}
		for _, receipt := range e.receipts {
			receipt.Deliver()
			l.touch(receipt.Replica)
		}
	}
}

func (l *loop) tick() {
	now := l.store.env.Mono()
	if lost := now - l.ticked - lateTick; lost > 0 && len(l.awake) > 0 {
		l.store.lost.Add(int64(lost))
		for _, r := range l.awake {
			r.Excuse(lost)
		}
	}
	l.ticked = now
	l.awake = slices.DeleteFunc(l.awake, func(r *replica.Replica) bool {
		if schedule := &r.Schedule; schedule.Due <= now {
			if schedule.Due = r.Tick(now); schedule.Due <= now {
				l.soil(r)
			}
			schedule.Awake = schedule.Due != replica.Never
		}
		return !r.Schedule.Awake
	})
}

// turn polls the dirty replicas, hands their entries to the log, and applies what they have committed.
func (l *loop) turn() error {
	l.store.stir()
	l.polled, l.dirty = l.dirty, l.polled[:0]
	replicas, round, now := l.polled, &l.round, l.store.env.Mono()
	for _, r := range replicas {
		r.Schedule.Dirty = false
		r.Poll(round, now)
	}
	if receipts := round.Receipts; len(receipts) > 0 {
		l.store.cfg.Log.Append(round.Writes, func() { l.post(event{receipts: receipts}) })
	} else if len(round.Writes) > 0 {
		l.store.cfg.Log.Append(round.Writes, nil)
	}
	clear(round.Writes)
	round.Writes, round.Receipts = round.Writes[:0], nil

	for _, r := range replicas {
		r.Stage(l.batch)
	}
	if err := l.batch.Commit(); err != nil {
		return err
	}
	for _, r := range replicas {
		if r.Applied() {
			l.soil(r)
		}
	}
	return nil
}
