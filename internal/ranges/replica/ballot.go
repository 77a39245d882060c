package replica

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

var electedInDoubt = probe.New("votes_in_doubt_were_decisive")

// ballot keeps the votes of one campaign from Raft until they are decisive (R6). Raft would take any majority.
type ballot struct {
	// epochs are those under which this store supported the others when the campaign began. A vote in doubt counts only
	// under the same one: the other votes must all be later than the start at which its sender may have forgotten something.
	epochs map[wire.StoreID]uint64
	votes  []vote
	// withdrawn is a term in which this replica has given its poll up for another's.
	withdrawn uint64
	// partner is the store whose vote in sealedTerm was decisive under a seal.
	partner    wire.StoreID
	sealedTerm uint64
}

type vote struct {
	store   wire.StoreID
	message *wire.RangeMessage
	held    bool
}

func (r *Replica) openBallot() {
	r.ballot = ballot{epochs: map[wire.StoreID]uint64{}}
	for _, other := range r.desc().Replicas {
		r.ballot.epochs[other.Store] = r.peer(other.Store).Supported()
	}
}

// fresh reports whether a store has been in touch, in one incarnation, since the campaign began.
func (r *Replica) fresh(store wire.StoreID) bool {
	epoch := r.ballot.epochs[store]
	return epoch != 0 && epoch == r.peer(store).Supported()
}

// wide reports whether a range may have five voters. Its holder can then keep the lease without a candidate and one voter, and so
// vouch for that voter after an old disk has forgotten the vote. So a vote counts only while its sender remembers it. In a handoff the holder has stopped.
func wide(d *wire.Descriptor) bool { return len(d.Replicas) >= 5 }

// remembers reports whether no later run of a store than the one that has voted can have been vouched for, or have voted.
// Both wait until the support of the earlier one has run out.
func (r *Replica) remembers(store wire.StoreID) bool {
	return r.env.Liveness.InTouch(store) && r.fresh(store)
}

// ballotOutdated reports whether a store has come back since the last campaign, which may have failed only for want of it.
func (r *Replica) ballotOutdated() bool {
	return slices.ContainsFunc(r.desc().Replicas, func(other *wire.Replica) bool {
		return r.peer(other.Store).Supported() != 0 && !r.fresh(other.Store)
	})
}

// electedBy reports whether a store has voted, in doubt, for the term that this replica leads.
func (r *Replica) electedBy(store wire.StoreID) bool {
	return r.fresh(store) && slices.ContainsFunc(r.ballot.votes, func(v vote) bool {
		return v.store == store && v.message.Doubtful && v.message.Term == r.lead.Term
	})
}

// countVote takes a vote, or the promise of one.
func (r *Replica) countVote(store wire.StoreID, m *wire.RangeMessage) {
	b, perishable := &r.ballot, wide(r.desc()) && m.Term != r.election.orderedTerm
	if consensus.PromisesVote(m) && m.Term == b.withdrawn {
		return
	}
	held := m.Doubtful || !r.sure() || perishable
	if !held {
		r.group.Step(m)
	}
	if b.epochs == nil || m.Doubtful && !r.fresh(store) {
		return
	}
	b.votes = append(b.votes, vote{store, m, held})
	alike := func(v vote) bool {
		return v.message.Type == m.Type && v.message.Term == m.Term && (!perishable || r.remembers(v.store))
	}
	decisive := lease.Decisive(r.desc(), r.env.Zones, func(store wire.StoreID) lease.Weight {
		if store == r.env.Store {
			return r.weigh(store, true, !r.Vouched())
		}
		i := slices.IndexFunc(b.votes, func(v vote) bool { return v.store == store && alike(v) })
		return r.weigh(store, i >= 0, i >= 0 && b.votes[i].message.Doubtful)
	})
	if !decisive && r.sealedWith(store, m) {
		decisive, b.partner, b.sealedTerm = true, store, m.Term
	}
	doubted := !r.Vouched() || slices.ContainsFunc(b.votes, func(v vote) bool { return v.message.Doubtful && alike(v) })
	r.trust.heldUp.Store(doubted && !decisive && r.hint.Holder == 0)
	for i, v := range b.votes {
		if decisive && v.held && alike(v) {
			if doubted {
				electedInDoubt.Hit()
			}
			b.votes[i].held = false
			r.group.Step(v.message)
		}
	}
}

// weigh returns what a voter adds to an election.
func (r *Replica) weigh(store wire.StoreID, heard, doubtful bool) lease.Weight {
	weight := lease.WeightOf(r.peer(store), heard, doubtful)
	if weight == lease.Lost && !r.excused(r.desc(), store) {
		return lease.Silent
	}
	return weight
}

// excused reports whether a store is lost, and the range's other voters may be taken at their word for that. It may be called on any goroutine.
func (r *Replica) excused(d *wire.Descriptor, store wire.StoreID) bool {
	lost := r.env.Liveness.Peer(store)
	return lost.Lost() && !slices.ContainsFunc(d.Replicas, func(other *wire.Replica) bool {
		peer := r.env.Liveness.Peer(other.Store)
		// One that is taking the lost store's place is never counted beside it.
		replaces := other.Role == wire.Replica_INCOMING && d.ReplicaOn(store).GetRole() == wire.Replica_OUTGOING
		return other.Role != wire.Replica_LEARNER && !peer.Lost() && (!lost.Excuses(peer) || lost.Missed(other.Store) && !replaces)
	})
}

// couldWin reports whether the votes of the stores that are in touch might be decisive.
func (r *Replica) couldWin() bool {
	d, doubtful := r.desc(), !r.sure()
	// An only voter asks nobody for a vote, but its disk may date from before a learner, or any other node, became the second.
	if doubtful && onlyVoter(d) && (slices.ContainsFunc(d.Replicas, r.unchecked) || r.Unvouched() && r.env.Liveness.Inquiring()) {
		return false
	}
	if by := r.sealing.endorsedBy; by != 0 && r.inTouch(by) {
		return true
	}
	return lease.Decisive(d, r.env.Zones, func(store wire.StoreID) lease.Weight {
		return r.weigh(store, r.inTouch(store), doubtful && store == r.env.Store)
	})
}

// onlyVoter reports whether one replica is a majority.
func onlyVoter(d *wire.Descriptor) bool {
	return slices.ContainsFunc(d.Replicas, func(r *wire.Replica) bool {
		return lease.Majority(d, func(store wire.StoreID) bool { return store == r.Store })
	})
}

// rememberOnlyVoter puts the position of a store that is a majority by itself into the log, ahead of whatever its message
// makes this replica write. A copy of that store's disk asks for no vote, so only the position can find it out (R4).
func (r *Replica) rememberOnlyVoter(sender wire.StoreID) {
	switch s := r.currentShape(); {
	case !s.settled && lease.Majority(s.desc, func(store wire.StoreID) bool { return store == sender }):
		r.trust.onlyVoter = sender
	case r.trust.onlyVoter == sender: // The change may have come by a copy, and not by a message.
		r.trust.onlyVoter = 0
	default:
		return
	}
	r.env.Liveness.StorePositions()
}
