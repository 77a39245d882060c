package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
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
	// WantsSync says that something waits for the log, to which so many Entries were added. Acks are to be sent
	// after its next sync, and Deferrals delivered on the loop.
	WantsSync bool
	Entries   int
	Acks      []Envelope
	Deferrals []*Deferral
	// Urgent says that none of this should wait for the beat.
	Urgent bool
	// UrgentEntries counts those of the entries whose replicas are urgent.
	UrgentEntries int

	output consensus.Output
}

// Reset empties o, and keeps its memory.
func (o *Outgoing) Reset() {
	clear(o.Mail)
	clear(o.Acks)
	clear(o.Deferrals)
	o.Urgent, o.UrgentEntries = false, 0
	o.Mail, o.Acks, o.Deferrals, o.WantsSync, o.Entries = o.Mail[:0], o.Acks[:0], o.Deferrals[:0], false, 0
}

func (o *Outgoing) addDeferral(r Deferral) { o.WantsSync, o.Deferrals = true, append(o.Deferrals, &r) }

// Poll takes new proposals to Raft, and adds the replica's messages and deferrals to outgoing.
func (r *Replica) Poll(outgoing *Outgoing, now time.Duration) {
	if r.group != nil {
		r.noticeSync()
		r.proposeQueued(now)
		r.hurryFollowers()
		r.pollGroup(outgoing, now)
		r.hurrySync(outgoing)
		if len(r.reports) > 0 {
			outgoing.addDeferral(Deferral{Replica: r, Sync: r.env.Syncs.next(), group: r.group, reports: r.reports})
			r.reports = nil
		}
	}
	r.tendBacklog()
	if r.hedges.hurry {
		outgoing.Urgent, r.hedges.hurry = true, false
	}
	outgoing.Mail = append(outgoing.Mail, r.mail...)
	clear(r.room.mail[:])
	r.mail = r.room.mail[:0]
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
		if out.Held.Entries > 0 {
			r.hedges.received = now
		}
		r.awaitSync(outgoing, &out.Held)
		r.noteCommitted(out.Committed)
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
		m.Doubtful = !r.Vouched()
		r.election.giveWay(r.env.Mono(), r.stretched(electionTime))
	}
	if to := r.storeOf(m.To); consensus.IsHandoffVote(m) && to != 0 && m.Term > r.hint.Term {
		// The successor has had the order for as long as the vote took to sync, and now holds requests itself.
		r.setHint(lease.ID{Holder: to, Term: m.Term})
	}
	if consensus.IsPoll(m) {
		r.ousting.mark(m)
		if r.env.Has == nil || r.env.Has(protocol.PollsNameOrders) {
			r.election.tellOfOrder(m)
		}
	}
	m.Awaited = r.lead != nil && r.lead.stall.awaits(m)
	r.mail = r.address(r.mail, m)
}

// address adds a message to mail, unless its receiver's store is unknown.
func (r *Replica) address(mail []Envelope, m *wire.RangeMessage) []Envelope {
	m.Urgent = r.Urgent()
	if to := r.storeOf(m.To); to != 0 {
		return r.enclose(mail, to, m)
	}
	if store, ok := r.strangers[m.To]; ok {
		return r.enclose(mail, store, m)
	}
	return mail
}

// enclose adds nothing for a replica that is out of its group, as one may be by the time that a posted function runs.
func (r *Replica) enclose(mail []Envelope, to wire.StoreID, m *wire.RangeMessage) []Envelope {
	if r.group == nil || r.shuns(to) {
		return mail
	}
	r.carrySeal(to, m)
	return append(mail, Envelope{to, m})
}

func (r *Replica) tell(to *wire.Replica, m *wire.RangeMessage) {
	m.Range, m.From, m.To = r.id.Range, r.id.Serial, to.Serial
	r.mail = r.enclose(r.mail, to.Store, m)
}

// Receive takes a message from another store's replica.
func (r *Replica) Receive(store wire.StoreID, m *wire.RangeMessage) {
	if m.To > r.id.Serial && r.removed && m.Kind == wire.RangeMessage_CLAIM {
		// This replica is slow to go, and may never. The copies that it keeps out tell the leader when to give up.
		r.mail = append(r.mail, Envelope{store, &wire.RangeMessage{Range: m.Range, From: m.To, To: m.From, Kind: wire.RangeMessage_MISSING}})
	}
	if m.To > r.id.Serial || m.To == r.id.Serial && m.Kind == wire.RangeMessage_REMOVED {
		r.Remove()
	}
	if r.group == nil || m.To != r.id.Serial || r.shuns(store) {
		return
	}
	if m.Seal != nil {
		r.heedSeal(store, m.Seal)
	}
	r.noticeSync()
	r.rememberOnlyVoter(store)
	var from *wire.Replica
	if r.storeOf(m.From) == 0 {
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
	} else if m.Kind != wire.RangeMessage_RAFT {
		from = r.member(m.From)
	}
	if m.Telling != nil {
		r.receiveTelling(from, m)
		return
	}
	r.unusual = r.unusual || m.Kind != wire.RangeMessage_RAFT || m.Term != r.hint.Term || m.Handoff
	switch m.Kind {
	case wire.RangeMessage_RAFT:
		if r.lead == nil && (m.Urgent || len(m.Entries) > 0) {
			r.urgent.Store(m.Urgent)
		}
		switch {
		case !r.admits(lease.ID{Holder: store, Term: m.Term}, m):
		case consensus.GrantsVote(m):
			r.countVote(store, m)
		default:
			r.group.Step(m)
			r.heedPortion(m.From)
		}
	case wire.RangeMessage_CLAIM:
		r.claimed(from, m)
	case wire.RangeMessage_BACKING:
		r.backed(from, m)
	case wire.RangeMessage_RELEASE:
		r.released(from, m)
	case wire.RangeMessage_MISSING:
		r.noteDamaged(m)
		r.missing(from, m.Doubtful)
	case wire.RangeMessage_WANTED:
		r.suspect(m.PriorHolder, lease.LastResort)
	case wire.RangeMessage_SEAL:
		r.acceptSeal(from, m)
	case wire.RangeMessage_SEALED:
		r.sealAccepted(m)
	}
}
