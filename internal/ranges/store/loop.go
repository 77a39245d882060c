package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

const (
	tickTime = 25 * time.Millisecond
	// Of the time between two ticks, what exceeds lateTick is lost to the loop's replicas.
	lateTick = 2 * tickTime
)

// loop is a share of the store's replicas, and the events that wait for them. One driver at a time runs it.
type loop struct {
	store *Store
	// free holds a token while no driver has the loop.
	free chan struct{}
	// called has the loop's own driver run it.
	called chan struct{}

	inbox inbox

	// dirty replicas are polled in the next iteration, and awake ones have a tick due.
	dirty, awake []*replica.Replica
	// ticking says that a tick is on its way. None is unless a replica is awake.
	ticking bool
	// failed says that a write was lost, so that the applied indexes must not be saved.
	failed bool
	// ticked is when the awake replicas last had a tick, or the first of them woke.
	ticked time.Duration
	// waking says that an event is on its way to wake all replicas.
	waking atomic.Bool
}

func newLoop(s *Store) *loop {
	l := &loop{store: s, free: make(chan struct{}, 1), called: make(chan struct{}, 1)}
	l.free <- struct{}{}
	return l
}

func (s *Store) loopOf(r *replica.Replica) *loop { return s.loops[r.ID().Range%uint64(len(s.loops))] }

func (l *loop) post(events ...event) {
	urgent, ordinary := l.inbox.add(events)
	if urgent {
		pace.Signal(l.called)
	}
	if ordinary {
		pace.Signal(l.store.beat.due)
	}
}

// post gives each of the events, which all have replicas, to its loop. It spoils the slice.
func (s *Store) post(events []event) {
	var few [64]event
	for len(events) > 0 {
		l, share, others := s.loopOf(events[0].replica), few[:0], events[:0]
		for _, e := range events {
			if s.loopOf(e.replica) == l {
				share = append(share, e)
			} else {
				others = append(others, e)
			}
		}
		l.post(share...)
		events = others
	}
}

// release lets the next driver have the loop.
func (l *loop) release() {
	if !l.ticking && len(l.awake) > 0 {
		l.ticking = true
		time.AfterFunc(tickTime, func() {
			l.post(event{run: func() {
				l.ticking = false
				l.tick()
			}})
		})
	}
	l.free <- struct{}{}
}

// save writes the applied indexes of the loop's replicas to the engine, and returns them.
func (l *loop) save() (map[raftlog.GroupID]uint64, error) {
	batch, applied := l.store.cfg.Engine.NewBatch(), map[raftlog.GroupID]uint64{}
	defer batch.Close()
	for _, r := range l.store.index.all() {
		if l.store.loopOf(r) == l {
			applied[r.ID()] = r.Save(batch)
		}
	}
	return applied, batch.Commit()
}

func (l *loop) setDirty(r *replica.Replica) {
	if !r.Schedule.Dirty {
		r.Schedule.Dirty, l.dirty = true, append(l.dirty, r)
	}
}

// scheduleTick gives a replica the first tick from a time on, if it has none sooner.
func (l *loop) scheduleTick(r *replica.Replica, from time.Duration) {
	if r.Schedule.Awake {
		r.Schedule.Due = min(r.Schedule.Due, from)
	} else if from != replica.Never {
		r.Schedule.Due = from
		if len(l.awake) == 0 {
			l.ticked = l.store.env.Mono()
		}
		r.Schedule.Awake, l.awake = true, append(l.awake, r)
	}
}

// handle stops once stepBytes have been read from the log, as for followers that lag, and returns the events that are left.
func (l *loop) handle(events []event) (rest []event) {
	prefetchEvents(events)
	log := l.store.cfg.Log
	limit := log.BytesRead() + stepBytes
	for i, e := range events {
		if i > 0 && log.BytesRead() >= limit {
			return events[i:]
		}
		switch {
		case e.message != nil:
			e.replica.Receive(e.from, e.message)
		case e.receipt != nil:
			e.receipt.Deliver()
		case e.run != nil:
			e.run()
		}
		if e.replica != nil {
			l.setDirty(e.replica)
			e.replica.Schedule.Stirred = true
			if e.run != nil {
				l.scheduleTick(e.replica, 0)
			}
		}
	}
	return nil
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
	for _, r := range l.awake {
		if r.Schedule.Due <= now {
			r.Prefetch()
		}
	}
	l.awake = slices.DeleteFunc(l.awake, func(r *replica.Replica) bool {
		if schedule := &r.Schedule; schedule.Due <= now {
			if schedule.Due = r.Tick(now); schedule.Due <= now || r.HasMail() {
				l.setDirty(r)
			}
			schedule.Awake = schedule.Due != replica.Never
		}
		return !r.Schedule.Awake
	})
}
