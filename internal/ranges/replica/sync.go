package replica

import (
	"sync/atomic"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
)

// Sync is what waits for the log to make durable all that one iteration's replicas have written.
//
// Most of them need not be told. A follower's acknowledgement is ready to go, and a leader's own copy matters only
// once a follower has answered. Those look at the Sync when something else next brings them to the loop.
type Sync struct {
	// Acks are to be sent then, and Receipts delivered on the loop.
	Acks     []Envelope
	Receipts []Receipt
	// Entries counts those that the replicas have added to the log.
	Entries int
	done    atomic.Bool
}

// Finish says that the writes are durable. The Sync's lists are the caller's from then on.
func (s *Sync) Finish() (acks []Envelope, receipts []Receipt) {
	acks, receipts, s.Acks, s.Receipts = s.Acks, s.Receipts, nil, nil
	s.done.Store(true)
	return acks, receipts
}

// Done reports whether Finish has been called.
func (s *Sync) Done() bool { return s.done.Load() }

// Receipt holds a replica's messages that wait for the log.
type Receipt struct {
	Replica *Replica
	group   *consensus.Group
	held    consensus.Held
	reports []*wire.RangeMessage
}

// Deliver releases the messages.
func (rc *Receipt) Deliver() {
	r := rc.Replica
	if r.group != rc.group {
		return
	}
	if !rc.held.Empty() {
		r.group.Stored(&rc.held, r.send)
	}
	for _, m := range rc.reports {
		r.send(m)
	}
}

// unnoticed is a replica's only unsynced write, if no receipt is on its way for it.
type unnoticed struct {
	sync    *Sync
	receipt Receipt
}

// noticeSync delivers that write's receipt if it is due.
func (r *Replica) noticeSync() {
	if u := &r.unnoticed; u.sync != nil && u.sync.Done() {
		u.receipt.Deliver()
		*u = unnoticed{}
	}
}

// awaitSync sees to a group's latest write, which may be empty, and to an unnoticed one before it.
func (r *Replica) awaitSync(outgoing *Outgoing, held *consensus.Held) {
	stalled := r.group.AwaitsStored()
	if u := &r.unnoticed; u.sync != nil && (stalled || !held.Empty()) {
		outgoing.addReceipt(u.receipt)
		*u = unnoticed{}
	}
	if held.Empty() {
		return
	}
	sync := outgoing.sync()
	sync.Entries += held.Entries
	if ack := held.TakeAck(); ack != nil {
		sync.Acks = r.address(sync.Acks, ack)
	}
	if receipt := (Receipt{Replica: r, group: r.group, held: *held}); stalled || held.HasMessages() {
		outgoing.addReceipt(receipt)
	} else {
		r.unnoticed = unnoticed{sync, receipt}
	}
}
