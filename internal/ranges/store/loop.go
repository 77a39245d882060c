package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

const (
	tickTime = 25 * time.Millisecond
	// Of the time between two ticks, what exceeds lateTick is lost to the loop's replicas.
	lateTick = 2 * tickTime
	maxLoops = 4
	// So many events fit on the stack.
	fewEvents = 32
)

// loop is a share of the store's replicas, and the events that wait for them.
type loop struct {
	store *Store
	// task runs this loop alone, while the crew works apart.
	task, ticker *reactor.Task
	// driver is here while the store is open and no task runs the loop.
	driver chan *driver

	inbox inbox
	// oldest is when the first event came that has yet to be handled, or zero. queued is the same for those that are not admitted.
	oldest, queued atomic.Int64
	// stepped is when its replicas were last polled.
	stepped atomic.Int64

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
	round  round
}

func newLoop(s *Store) *loop {
	l := &loop{store: s, driver: make(chan *driver, 1)}
	l.task = s.cfg.Reactor.NewTask(reactor.Replication, func() { s.crew.run(l) })
	tick := event{run: func() {
		l.ticking = false
		l.tick()
	}}
	l.ticker = s.cfg.Reactor.NewTask(reactor.Replication, func() { l.post(tick) })
	return l
}

// live lets the loop run until the store stops. It then leaves that with just the rows of its applied
// indexes, and nothing to apply twice.
func (l *loop) live() {
	d := newDriver(l.store)
	defer d.close()
	l.driver <- d
	l.wake()
	<-l.store.ctx.Done()
	<-l.driver
	l.ticker.StopTimer()
	if l.failed {
		return
	}
	if _, err := l.save(); err != nil {
		l.store.cfg.Logger.Warn("the last entries will be applied again at the next start", "error", err)
	}
}

func (l *loop) wake() {
	if crew := &l.store.crew; crew.apart.Load() {
		l.task.Wake()
	} else {
		crew.task.Wake()
	}
}

// release ends an iteration that began at some time.
func (l *loop) release(d *driver, began time.Duration) {
	if !l.ticking && len(l.awake) > 0 {
		l.ticking = true
		l.ticker.WakeAfter(tickTime)
	}
	l.oldest.Store(0)
	l.driver <- d
	// Another task may have come for new events, and found no driver.
	if l.inbox.waiting() {
		l.oldest.CompareAndSwap(0, max(l.queued.Load(), int64(began)))
		l.wake()
	}
}

func (s *Store) loopOf(r *replica.Replica) *loop { return s.loops[r.ID().Range%uint64(len(s.loops))] }

func (l *loop) post(events ...event) {
	if first := l.inbox.add(events); first {
		now := int64(l.store.env.Mono())
		l.queued.Store(now)
		l.oldest.CompareAndSwap(0, now)
		l.wake()
	}
}

// backlog returns how long the oldest event has waited for its loop or, if that is longer than any sound disk takes, for the log.
func (s *Store) backlog() (longest time.Duration) {
	const lateSync = 100 * time.Millisecond
	now := s.env.Mono()
	if waited := s.env.Syncs.Waited(now); waited >= lateSync {
		longest = waited
	}
	for _, l := range s.loops {
		if oldest := l.oldest.Load(); oldest != 0 {
			longest = max(longest, now-time.Duration(oldest))
		}
	}
	return longest
}

// post gives each of the events, which all have replicas, to its loop. It spoils the slice.
func (s *Store) post(events []event) {
	var few [fewEvents]event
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

// scheduleTick gives a replica the first tick from a time on, if it has none sooner. From zero on, a glance will not do.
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
		prefetch.Struct(&r.Schedule)
	}
	for _, r := range l.awake {
		if r.Schedule.Due <= now {
			r.PrefetchOwn()
			r.Prefetch()
		}
	}
	l.awake = slices.DeleteFunc(l.awake, func(r *replica.Replica) bool {
		if schedule := &r.Schedule; schedule.Due <= now {
			if schedule.Due == 0 {
				schedule.Due = r.Tick(now)
			} else {
				schedule.Due = r.Glance(now)
			}
			if schedule.Due <= now || r.HasMail() {
				l.setDirty(r)
			}
			schedule.Awake = schedule.Due != replica.Never
		}
		return !r.Schedule.Awake
	})
}
