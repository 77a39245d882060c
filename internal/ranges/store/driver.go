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
	// stepBytes bounds the entries that are read or staged together, but for the last replica's. Each range has its own bound,
	// but a store that catches up, or helps another to, has a backlog in all of them at once.
	stepBytes = 8 << 20
)

// driver is the memory that a loop works with.
type driver struct {
	store    *Store
	events   []event
	polled   []*replica.Replica
	outgoing replica.Outgoing
	batch    *mvcc.Batch
}

func newDriver(s *Store) *driver { return &driver{store: s, batch: s.cfg.Engine.NewBatch()} }

func (d *driver) close() { d.batch.Close() }

// drive handles the events that a loop has now, and any urgent ones that come meanwhile.
// It works in short steps, so that those are never behind much else.
func (d *driver) drive(l *loop) {
	l.inbox.admit()
	for steps, more := 1, true; more; steps++ {
		d.step(l, 0, false)
		more = d.step(l, stepEvents, steps%stepsPerSync == 0)
	}
}

// step handles a loop's urgent events and up to limit others, and brings their replicas to rest. It reports whether the loop has more.
func (d *driver) step(l *loop, limit int, prompt bool) (more bool) {
	if d.store.ctx.Err() != nil {
		return false // If a write failed, the replicas are ahead of their groups and of the engine.
	}
	defer d.stopAtDamage(l)
	var urgent bool
	d.events, urgent, more = l.inbox.take(d.events, limit)
	for rest := l.handle(d.events); len(rest) > 0 && d.store.ctx.Err() == nil; {
		if d.settle(l, true); d.store.ctx.Err() == nil {
			rest = l.handle(rest)
		}
	}
	clear(d.events)
	d.settle(l, urgent || prompt)
	return more
}

// settle brings a loop's dirty replicas to rest. Unless prompt, their mail may wait for more.
func (d *driver) settle(l *loop, prompt bool) {
	for len(l.dirty) > 0 && d.store.ctx.Err() == nil {
		now := d.poll(l)
		d.store.beat.add(&d.outgoing, prompt)
		if err := d.apply(l, now); err != nil {
			l.failed = true
			d.store.fatal(err)
		}
		clear(d.polled)
	}
}

// stopAtDamage stops the store if its log cannot give Raft an entry, which Raft can say only by a panic. Any other panic goes on.
func (d *driver) stopAtDamage(l *loop) {
	cause := recover()
	if err, ok := cause.(*raftlog.Damage); ok {
		l.failed = true
		d.store.fatal(err)
	} else if cause != nil {
		panic(cause)
	}
}

// poll takes the dirty replicas, or the first that have stepBytes to apply, and adds their messages to the outgoing ones.
func (d *driver) poll(l *loop) (now time.Duration) {
	d.store.stirBy(fewRequests)
	now = d.store.env.Mono()
	d.polled, l.dirty = l.dirty, d.polled[:0]
	room := stepBytes
	for i, r := range d.polled {
		if room <= 0 {
			l.dirty = append(l.dirty, d.polled[i:]...)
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
func (d *driver) apply(l *loop, now time.Duration) error {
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
		if r.Applied() || r.HasMail() {
			l.setDirty(r)
		} else if r.Schedule.Stirred {
			r.Schedule.Stirred = false
			l.scheduleTick(r, r.NextTick(now))
		}
	}
	return nil
}
