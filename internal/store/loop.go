package store

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/mvcc"
	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/replica"
)

var inboxFull = probe.New("raft_message_dropped_at_inbox")

const (
	tickTime = 25 * time.Millisecond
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
	wake  chan struct{}

	mu         sync.Mutex
	inbox      []event
	inboxBytes int

	// dirty replicas are polled in this turn, and awake ones get the next tick.
	dirty, awake replicaSet
	round        replica.Round
}

// replicaSet keeps the order in which replicas were added.
type replicaSet struct {
	list  []*replica.Replica
	has   map[*replica.Replica]struct{}
	spare []*replica.Replica
}

func (s *replicaSet) add(r *replica.Replica) {
	if _, ok := s.has[r]; !ok {
		s.has[r] = struct{}{}
		s.list = append(s.list, r)
	}
}

// take empties the set, and returns what it held. That is good until the next take.
func (s *replicaSet) take() []*replica.Replica {
	taken := s.list
	for _, r := range taken {
		delete(s.has, r)
	}
	clear(s.spare)
	s.list, s.spare = s.spare[:0], taken
	return taken
}

func newLoop(s *Store) *loop {
	l := &loop{store: s, wake: make(chan struct{}, 1)}
	l.dirty.has, l.awake.has = map[*replica.Replica]struct{}{}, map[*replica.Replica]struct{}{}
	return l
}

func (s *Store) loopOf(r *replica.Replica) *loop { return s.loops[r.ID().Range%uint64(len(s.loops))] }

func (l *loop) post(events ...event) {
	l.mu.Lock()
	idle := len(l.inbox) == 0
	for _, e := range events {
		if e.message != nil {
			if l.inboxBytes > maxInboxBytes {
				inboxFull.Hit()
				continue
			}
			l.inboxBytes += e.message.SizeVT()
		}
		l.inbox = append(l.inbox, e)
	}
	l.mu.Unlock()
	if idle {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

func (l *loop) run() {
	batch := l.store.cfg.Engine.NewBatch()
	defer batch.Close()
	// The timer runs only while a replica is awake.
	timer, ticking := time.NewTimer(tickTime), true
	defer timer.Stop()
	var events []event
	for l.store.ctx.Err() == nil {
		select {
		case <-l.wake:
		case <-timer.C:
			ticking = false
			l.tick()
		case <-l.store.ctx.Done():
			return
		}
		l.mu.Lock()
		events, l.inbox, l.inboxBytes = l.inbox, events[:0], 0
		l.mu.Unlock()
		l.handle(events)
		clear(events)
		for len(l.dirty.list) > 0 && l.store.ctx.Err() == nil {
			l.turn(batch)
		}
		if !ticking && len(l.awake.list) > 0 {
			timer.Reset(tickTime)
			ticking = true
		}
	}
}

func (l *loop) touch(r *replica.Replica) {
	l.dirty.add(r)
	l.awake.add(r)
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
	for _, r := range l.awake.take() {
		if r.Tick(now) {
			l.touch(r)
		}
	}
}

// turn polls the dirty replicas, hands their entries to the log, and applies what they have committed.
func (l *loop) turn(batch *mvcc.Batch) {
	replicas, round := l.dirty.take(), &l.round
	for _, r := range replicas {
		r.Poll(round)
	}
	if receipts := round.Receipts; len(receipts) > 0 {
		l.store.cfg.Log.Append(round.Writes, func() { l.post(event{receipts: receipts}) })
	} else if len(round.Writes) > 0 {
		l.store.cfg.Log.Append(round.Writes, nil)
	}
	clear(round.Writes)
	round.Writes, round.Receipts = round.Writes[:0], nil

	for _, r := range replicas {
		r.Stage(batch)
	}
	if !batch.Empty() {
		if err := batch.Commit(); err != nil {
			l.store.fatal(err)
			return
		}
	}
	for _, r := range replicas {
		if r.Applied() {
			l.dirty.add(r)
		}
	}
}
