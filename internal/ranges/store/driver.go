package store

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

const (
	stepEvents = 32
	// So many outgoing messages are sent without waiting for more.
	maxOutgoing = 1024
)

// driver is a goroutine's means of running loops.
type driver struct {
	store    *Store
	events   []event
	polled   []*replica.Replica
	outgoing replica.Outgoing
	packet   []*wire.RangeMessage
	batch    *mvcc.Batch
}

func newDriver(s *Store) *driver { return &driver{store: s, batch: s.cfg.Engine.NewBatch()} }

func (d *driver) close() { d.batch.Close() }

// drive handles the urgent and admitted events of loops that the caller has taken, and releases them.
//
// It works in short steps, so that an urgent event is never behind much else. What the steps leave for the
// network and the log still goes out together, unless it is urgent.
func (d *driver) drive(loops ...*loop) {
	for more := true; more && d.store.ctx.Err() == nil; {
		more = false
		for _, l := range loops {
			d.step(l, 0, false)
		}
		for i, l := range loops {
			more = d.step(l, stepEvents, !more && i == len(loops)-1) || more
		}
	}
	d.flush()
	for _, l := range loops {
		l.release()
	}
}

// step handles a loop's urgent events and up to limit others, and brings their replicas to rest. It reports
// whether the loop has more. The iteration's last step need not keep anything back.
func (d *driver) step(l *loop, limit int, last bool) (more bool) {
	var urgent bool
	d.events, urgent, more = l.inbox.take(d.events, limit)
	l.handle(d.events)
	clear(d.events)
	for len(l.dirty) > 0 && d.store.ctx.Err() == nil {
		d.polled, l.dirty = l.dirty, d.polled[:0]
		now := d.poll()
		if urgent || last && !more || len(d.outgoing.Mail) >= maxOutgoing {
			d.flush()
		}
		if err := d.apply(l, now); err != nil {
			l.failed = true
			d.store.fatal(err)
		}
		clear(d.polled)
	}
	return more
}

// poll adds the replicas' messages to the outgoing ones.
func (d *driver) poll() (now time.Duration) {
	d.store.stir()
	now = d.store.env.Mono()
	for _, r := range d.polled {
		r.Schedule.Dirty = false
		r.Poll(&d.outgoing, now)
	}
	return now
}

// flush sends the outgoing messages, and has the log sync its writes.
func (d *driver) flush() {
	s, outgoing := d.store, &d.outgoing
	d.send(outgoing.Mail)
	if receipts := outgoing.Receipts; len(receipts) > 0 {
		s.cfg.Log.Append(nil, func() { s.postReceipts(receipts) })
		s.beat.entries.Add(int64(outgoing.Entries))
		outgoing.Receipts, outgoing.Entries = make([]replica.Receipt, 0, len(receipts)), 0
	}
	outgoing.Mail = outgoing.Mail[:0]
}

// send gives the network each peer's mail at once, so that it makes one packet. It spoils the slice.
func (d *driver) send(mail []replica.Envelope) {
	for len(mail) > 0 {
		to := mail[0].To
		mail = slices.DeleteFunc(mail, func(l replica.Envelope) bool {
			if l.To == to {
				d.packet = append(d.packet, l.Message)
			}
			return l.To == to
		})
		d.store.cfg.Network.Send(to, d.packet...)
		clear(d.packet)
		d.packet = d.packet[:0]
	}
}

func (s *Store) postReceipts(receipts []replica.Receipt) {
	events := make([]event, len(receipts))
	for i := range receipts {
		events[i] = event{replica: receipts[i].Replica, receipt: &receipts[i]}
	}
	s.post(events)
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
