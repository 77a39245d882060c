package store

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

const (
	stepEvents = 32
	// A long iteration does not keep its writes and messages for more than so many steps.
	stepsPerSync = 32
	// While events are left, urgent ones get a sync and packets of their own only once in promptGap. In a failover nearly every
	// step has one, and a loop that paid for each would fall behind, which makes yet more ranges urgent.
	promptGap = time.Millisecond
	// stepBytes bounds the entries that are read or staged together, but for the last replica's. Each range has its own bound,
	// but a store that catches up, or helps another to, has a backlog in all of them at once.
	stepBytes = 8 << 20
)

// driver is the memory that an iteration works with.
type driver struct {
	store    *Store
	loops    []*loop
	events   []event
	polled   []*replica.Replica
	outgoing replica.Outgoing
	batch    *mvcc.Batch
	// prompted is when the outgoing last went at once. crowded says that events are left after this step.
	prompted time.Duration
	crowded  bool
}

func newDriver(s *Store) *driver { return &driver{store: s, batch: s.cfg.Engine.NewBatch()} }

func (d *driver) close() { d.batch.Close() }

// drive handles the events that some loops have now, and any urgent ones that come meanwhile.
// It works in short steps, so that those are never behind much else.
func (d *driver) drive(loops ...*loop) {
	d.loops = append(d.loops[:0], loops...)
	for _, l := range loops {
		l.inbox.admit()
	}
	for steps, more := 1, true; more; steps++ {
		d.step(0, false)
		more = d.step(stepEvents, steps%stepsPerSync == 0)
	}
}

// step handles the urgent events and up to limit others, and brings their replicas to rest. It reports whether there are more.
func (d *driver) step(limit int, prompt bool) (more bool) {
	if d.store.ctx.Err() != nil {
		return false // If a write failed, the replicas are ahead of their groups and of the engine.
	}
	defer d.stopAtDamage()
	d.events = d.events[:0]
	for _, l := range d.loops {
		var urgent, left bool
		d.events, urgent, left = l.inbox.take(d.events, max(limit-len(d.events), 0))
		prompt, more = prompt || urgent, more || left
	}
	d.crowded = more
	for rest := d.handle(d.events); len(rest) > 0 && d.store.ctx.Err() == nil; {
		d.settle(true)
		if d.store.ctx.Err() == nil {
			rest = d.handle(rest)
		}
	}
	clear(d.events)
	d.settle(prompt)
	return more
}

// handle stops once stepBytes have been read from the log, as for followers that lag, and returns the events that are left.
func (d *driver) handle(events []event) (rest []event) {
	prefetchEvents(events)
	log := d.store.cfg.Log
	limit := log.BytesRead() + stepBytes
	for i, e := range events {
		if i > 0 && log.BytesRead() >= limit {
			return events[i:]
		}
		switch {
		case e.message != nil:
			e.replica.Receive(e.from, e.message)
		case e.deferral != nil:
			e.deferral.Deliver()
		case e.run != nil:
			e.run()
		}
		if e.replica != nil {
			l := d.store.loopOf(e.replica)
			l.setDirty(e.replica)
			e.replica.Schedule.Stirred = true
			if e.run != nil {
				l.scheduleTick(e.replica, 0)
			}
		}
	}
	return nil
}

// settle brings the dirty replicas to rest. Unless prompt, their mail may wait for more.
func (d *driver) settle(prompt bool) {
	for slices.ContainsFunc(d.loops, func(l *loop) bool { return len(l.dirty) > 0 }) && d.store.ctx.Err() == nil {
		now := d.poll()
		atOnce := (prompt || d.outgoing.Urgent) && (!d.crowded || now >= d.prompted+promptGap)
		if atOnce {
			d.prompted = now
		}
		d.store.beat.add(&d.outgoing, atOnce)
		if err := d.apply(now); err != nil {
			d.fail(err)
		}
		clear(d.polled)
	}
}

func (d *driver) fail(err error) {
	for _, l := range d.loops {
		l.failed = true
	}
	d.store.fatal(err)
}

// stopAtDamage stops the store if its log cannot give Raft an entry, which Raft can say only by a panic. Any other panic goes on.
func (d *driver) stopAtDamage() {
	cause := recover()
	if err, ok := cause.(*raftlog.Damage); ok {
		d.fail(err)
	} else if cause != nil {
		panic(cause)
	}
}

// poll takes the dirty replicas, or the first that have stepBytes to apply, and adds their messages to the outgoing ones.
func (d *driver) poll() (now time.Duration) {
	d.store.stirBy(fewRequests)
	now, d.polled = d.store.env.Mono(), d.polled[:0]
	for _, l := range d.loops {
		l.stepped.Store(int64(now))
		d.polled, l.dirty = append(d.polled, l.dirty...), slices.Delete(l.dirty, 0, len(l.dirty))
	}
	room := stepBytes
	for i, r := range d.polled {
		if room <= 0 {
			for _, r := range d.polled[i:] {
				l := d.store.loopOf(r)
				l.dirty = append(l.dirty, r)
			}
			d.polled = slices.Delete(d.polled, i, len(d.polled))
			break
		}
		r.Schedule.Dirty = false
		r.Poll(&d.outgoing, now)
		room -= r.UnappliedBytes()
	}
	return now
}

// apply writes what the replicas have committed.
func (d *driver) apply(now time.Duration) error {
	for _, r := range d.polled {
		r.PrefetchStage()
	}
	for _, r := range d.polled {
		r.Stage(d.batch)
	}
	if err := d.batch.Commit(); err != nil {
		return err
	}
	for _, r := range d.polled {
		l := d.store.loopOf(r)
		more := r.Applied()
		if r.TendHedges() || more || r.HasMail() {
			l.setDirty(r)
		} else if r.Schedule.Stirred {
			r.Schedule.Stirred = false
			l.scheduleTick(r, r.NextTick(now))
		}
	}
	return nil
}
