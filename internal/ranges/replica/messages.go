package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// Envelope is a message and the store that it is for.
type Envelope struct {
	To      wire.StoreID
	Message *wire.RangeMessage
}

// Outgoing collects, over all replicas of a loop's iteration, what goes to the network and waits for the log together.
type Outgoing struct {
	Mail []Envelope
	// Receipts are to be delivered on the loop once all that the log has been given is durable.
	Receipts []Receipt
	// Entries counts those that the replicas have added to the log.
	Entries int
	output  consensus.Output
}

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

// Poll takes new proposals to Raft, and adds the replica's messages and receipts to outgoing.
func (r *Replica) Poll(outgoing *Outgoing, now time.Duration) {
	if r.group != nil {
		r.proposeQueued(now)
		r.pollGroup(outgoing, now)
		if len(r.reports) > 0 {
			outgoing.Receipts = append(outgoing.Receipts, Receipt{Replica: r, group: r.group, reports: r.reports})
			r.reports = nil
		}
	}
	outgoing.Mail = append(outgoing.Mail, r.mail...)
	clear(r.mail)
	r.mail = r.mail[:0]
}

// HasMail reports whether messages wait for a poll.
func (r *Replica) HasMail() bool { return len(r.mail) > 0 }

func (r *Replica) pollGroup(outgoing *Outgoing, now time.Duration) {
	for out := &outgoing.output; ; {
		r.group.Poll(out, r.lead == nil || now < r.lead.promptUntil)
		// A holder must stop before any message shows that it has stepped down.
		if out.RoleChanged {
			r.noteRole()
		}
		for _, m := range out.Messages {
			r.send(m)
		}
		if !out.Held.Empty() {
			outgoing.Receipts = append(outgoing.Receipts, Receipt{Replica: r, group: r.group, held: out.Held})
			outgoing.Entries += out.Held.Entries
		}
		r.committed = append(r.committed, out.Committed...)
		for _, serial := range out.Stranded {
			r.strand(serial)
		}
		if !out.RoleChanged {
			return
		}
	}
}

func (r *Replica) member(serial uint32) *wire.Replica {
	for _, m := range r.desc().Replicas {
		if m.Serial == serial {
			return m
		}
	}
	return nil
}

func (r *Replica) send(m *wire.RangeMessage) {
	if consensus.GrantsVote(m) {
		r.election.giveWay(r.env.Mono(), r.stretched(electionTime))
	}
	if to := r.member(m.To); to != nil && consensus.IsHandoffVote(m) && m.Term > r.hint.Term {
		// The successor has had the order for as long as the vote took to sync, and now holds requests itself.
		r.setHint(lease.ID{Holder: to.Store, Term: m.Term})
	}
	m.Urgent = r.Urgent()
	if to := r.member(m.To); to != nil {
		r.mail = append(r.mail, Envelope{to.Store, m})
	} else if store, ok := r.strangers[m.To]; ok {
		r.mail = append(r.mail, Envelope{store, m})
	}
}

func (r *Replica) tell(to *wire.Replica, m *wire.RangeMessage) {
	m.Range, m.From, m.To = r.id.Range, r.id.Serial, to.Serial
	r.mail = append(r.mail, Envelope{to.Store, m})
}

// Receive takes a message from another store's replica.
func (r *Replica) Receive(store wire.StoreID, m *wire.RangeMessage) {
	if m.To > r.id.Serial || m.To == r.id.Serial && m.Kind == wire.RangeMessage_REMOVED {
		r.Remove()
	}
	if r.group == nil || m.To != r.id.Serial {
		return
	}
	from := r.member(m.From)
	if from == nil {
		from = &wire.Replica{Store: store, Serial: m.From}
		if m.From < r.desc().NextSerial {
			if m.Kind == wire.RangeMessage_RELEASE {
				r.released(from, m)
			} else if m.Kind != wire.RangeMessage_MISSING {
				r.tell(from, &wire.RangeMessage{Kind: wire.RangeMessage_REMOVED})
			}
			return
		}
		if r.strangers == nil {
			r.strangers = map[uint32]wire.StoreID{}
		}
		r.strangers[m.From] = store
	}
	r.unusual = r.unusual || m.Kind != wire.RangeMessage_RAFT || m.Term != r.hint.Term || m.Handoff
	switch m.Kind {
	case wire.RangeMessage_RAFT:
		if m.Urgent && r.lead == nil {
			r.urgent.Store(true)
		}
		if r.admits(lease.ID{Holder: store, Term: m.Term}, m) {
			r.group.Step(m)
		}
	case wire.RangeMessage_CLAIM:
		r.claimed(from, m)
	case wire.RangeMessage_BACKING:
		r.backed(from, m)
	case wire.RangeMessage_RELEASE:
		r.released(from, m)
	case wire.RangeMessage_MISSING:
		r.missing(from)
	}
}
