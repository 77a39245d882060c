package liveness

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api/wire"
)

// Departure is what a clean stop leaves for the next start.
type Departure struct {
	// Voucher, unless zero, is from CallRoll. All the store's replicas must then have been vouched for.
	// The next run may so be out of doubt with no holder's word, and needs Duties (R15).
	Voucher wire.StoreID
	Duties  []*wire.Seal
	// Replicas has each range's, for the voucher.
	Replicas map[uint64]*wire.StoppedReplica
	// Promise, unless nil, replaces the store's own (R16).
	Promise *wire.Promise
}

// departTime is how long a stop waits for its last write.
const departTime = Period

// depart is the machine's last input.
func (m *machine) depart(d Departure) {
	if m.stale {
		return
	}
	n := m.promises()
	if d.Voucher != 0 {
		n.Voucher, n.Stopped, n.Duties, n.Replicas = d.Voucher, m.incarnation, d.Duties, d.Replicas
	}
	if d.Promise != nil {
		n.Promise = d.Promise
	}
	m.writeNote(promisesNote, n)
}

// Depart closes the table, stores d, and reports whether that is known to be durable. The store's replicas must have stopped.
func (t *Table) Depart(d Departure) (durable bool) {
	t.Close()
	t.mu.Lock()
	t.machine.depart(d)
	notes := t.machine.takeOutput().notes
	t.mu.Unlock()
	if len(notes) == 0 {
		return false
	}
	synced := make(chan struct{})
	t.cfg.Disk.SetNote(notes[0].name, notes[0].value, func() { close(synced) })
	select {
	case <-synced:
		return true
	case <-time.After(departTime):
		return false
	}
}

// SavedDuties returns those of the Departure that this run started from.
func (t *Table) SavedDuties() []*wire.Seal { return t.machine.vouching.duties }

func (m *machine) notePromise(p *peer, promise *wire.Promise) {
	if promise == p.promise || proto.Equal(promise, p.promise) {
		return
	}
	if p.promise == nil {
		m.promised++
	} else if promise == nil {
		m.promised--
	}
	p.promise = promise
	m.touch(p, true)
}

// EasePromise replaces this store's promise with what is left of it, which may be nil, and tells its peers at once.
func (t *Table) EasePromise(left *wire.Promise) {
	t.step(func(now instant) {
		m := t.machine
		m.notePromise(m.self, left)
		m.callRoll(now)
	})
}

// Promised reports whether any store is known to have a Promise. It takes no lock.
func (t *Table) Promised() bool { return t.promised.Load() }

// Promise returns what is left of the one that the store made at a clean stop, or nil. It is known before any range message
// of that store is admitted.
func (p *Peer) Promise() *wire.Promise { return p.view.Load().promise }

// Incarnation returns the latest of the peer's that this store has heard, or zero.
func (p *Peer) Incarnation() uint64 {
	if seen := p.view.Load().seen; seen != nil {
		return seen.incarnation
	}
	return 0
}

// InTouch reports whether this store and another support each other.
func (t *Table) InTouch(store wire.StoreID) bool {
	v := t.Peer(store).view.Load()
	return v.support.epoch != 0 && t.Mono() < v.grant.Until
}
