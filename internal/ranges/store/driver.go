package store

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

const (
	stepEvents = 32
	// So many outgoing messages are sent without waiting for more.
	maxOutgoing = 1024
	// stepBytes bounds the entries that are read or staged together, but for the last replica's. Each range has its own bound,
	// but a store that catches up, or helps another to, has a backlog in all of them at once.
	stepBytes = 8 << 20
)

// driver is a goroutine's means of running loops.
type driver struct {
	store    *Store
	events   []event
	polled   []*replica.Replica
	outgoing replica.Outgoing
	batch    *mvcc.Batch
	// A patient driver's ordinary mail waits for its sync, to share a packet with the acknowledgements.
	patient bool
	// lastSync is the one that it asked for last, and queued has the stores whose mail waits for that.
	lastSync *replica.Sync
	queued   []wire.StoreID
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
	if d.patient {
		// Nothing has left yet, so the votes that have just become durable need not wait for the next beat.
		d.outgoing.Mail = d.store.courier.takeMail(d.outgoing.Mail)
	}
	d.flush(d.patient)
	for _, l := range loops {
		l.release()
	}
}

// step handles a loop's urgent events and up to limit others, and brings their replicas to rest. It reports
// whether the loop has more. The iteration's last step need not keep anything back.
func (d *driver) step(l *loop, limit int, last bool) (more bool) {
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
	d.settle(l, urgent || last && !more && !d.patient)
	return more
}

// settle brings a loop's dirty replicas to rest. Unless prompt, their mail may wait for more.
func (d *driver) settle(l *loop, prompt bool) {
	for len(l.dirty) > 0 && d.store.ctx.Err() == nil {
		now := d.poll(l)
		if prompt || len(d.outgoing.Mail) >= maxOutgoing {
			d.flush(false)
		}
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

// flush has the log sync its writes, and sends the outgoing messages: at once, or if patient, after that sync.
func (d *driver) flush(patient bool) {
	s, mail, sync := d.store, d.outgoing.Mail, d.outgoing.Sync
	d.outgoing.Mail, d.outgoing.Sync = mail[:0], nil
	queued := s.queue(mail, nil)
	if sync == nil || !patient {
		s.sendQueued(queued)
		queued = nil
	}
	if sync == nil {
		return
	}
	d.lastSync, d.queued = sync, append(d.queued, queued...)
	s.beat.entries.Add(int64(sync.Entries))
	s.cfg.Log.Append(nil, func() {
		acks, receipts := sync.Finish()
		s.sendQueued(s.queue(acks, queued))
		s.postReceipts(receipts)
	})
}

// awaited reports whether the last sync is over. If it is not, the mail stops waiting for it.
func (d *driver) awaited() bool {
	over := d.lastSync == nil || d.lastSync.Done()
	if !over {
		d.store.sendQueued(d.queued)
	}
	d.queued = d.queued[:0]
	return over
}

// queue gives the network mail, which it spoils, and adds the stores that it is for to a set.
func (s *Store) queue(mail []replica.Envelope, stores []wire.StoreID) []wire.StoreID {
	packet := make([]*wire.RangeMessage, 0, len(mail))
	for len(mail) > 0 {
		to := mail[0].To
		mail = slices.DeleteFunc(mail, func(l replica.Envelope) bool {
			if l.To == to {
				packet = append(packet, l.Message)
			}
			return l.To == to
		})
		s.cfg.Network.Queue(to, packet...)
		if packet = packet[:0]; !slices.Contains(stores, to) {
			stores = append(stores, to)
		}
	}
	return stores
}

func (s *Store) sendQueued(stores []wire.StoreID) {
	for _, to := range stores {
		s.cfg.Network.Send(to)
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
