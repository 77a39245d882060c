package store

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/mvcc"
	"github.com/tallowmere/waybill/internal/replica"
)

// driver is a goroutine's means of running loops.
type driver struct {
	store  *Store
	polled []*replica.Replica
	round  replica.Round
	packet []*wire.RangeMessage
	batch  *mvcc.Batch
}

func newDriver(s *Store) *driver { return &driver{store: s, batch: s.cfg.Engine.NewBatch()} }

func (d *driver) close() { d.batch.Close() }

// drive runs loops that the caller has taken until their replicas are at rest, and releases them.
func (d *driver) drive(loops ...*loop) {
	for _, l := range loops {
		l.handleInbox()
	}
	for d.store.ctx.Err() == nil && d.takeDirty(loops) {
		d.poll()
		if err := d.apply(); err != nil {
			for _, l := range loops {
				l.failed = true
			}
			d.store.fatal(err)
		}
	}
	for _, l := range loops {
		l.release()
	}
}

func (d *driver) takeDirty(loops []*loop) bool {
	clear(d.polled)
	d.polled = d.polled[:0]
	for _, l := range loops {
		d.polled, l.dirty = append(d.polled, l.dirty...), l.dirty[:0]
	}
	return len(d.polled) > 0
}

// poll hands the replicas' messages to the network and their entries to the log.
func (d *driver) poll() {
	s, round := d.store, &d.round
	s.stir()
	now := s.env.Mono()
	for _, r := range d.polled {
		r.Schedule.Dirty = false
		r.Poll(round, now)
	}
	d.send(round.Mail)
	entries := 0
	for i := range round.Writes {
		entries += len(round.Writes[i].Entries)
	}
	s.beat.entries.Add(int64(entries))
	if receipts := round.Receipts; len(receipts) > 0 {
		s.cfg.Log.Append(round.Writes, func() { s.postReceipts(receipts) })
	} else if len(round.Writes) > 0 {
		s.cfg.Log.Append(round.Writes, nil)
	}
	clear(round.Mail)
	clear(round.Writes)
	round.Mail, round.Writes, round.Receipts = round.Mail[:0], round.Writes[:0], nil
}

// send gives the network each peer's mail at once, so that it makes one packet. It spoils the slice.
func (d *driver) send(mail []replica.Letter) {
	for len(mail) > 0 {
		to := mail[0].To
		mail = slices.DeleteFunc(mail, func(l replica.Letter) bool {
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
func (d *driver) apply() error {
	for _, r := range d.polled {
		r.Stage(d.batch)
	}
	if err := d.batch.Commit(); err != nil {
		return err
	}
	for _, r := range d.polled {
		if r.Applied() || r.HasMail() {
			d.store.loopOf(r).soil(r)
		}
	}
	return nil
}
