package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

var (
	voteWithheld    = probe.New("vote_withheld_while_backing")
	successorLacked = probe.New("successor_lacked_entries")
	campaigned      = probe.New("campaign_without_handoff")
)

const (
	// firstCampaign leaves time for the other followers' support to lapse too.
	firstCampaign = 30 * time.Millisecond
	// campaignGap separates the replicas' first campaigns, so that they seldom split the vote.
	campaignGap = 120 * time.Millisecond
	// electionTime is how long a replica that has given its vote leaves the candidate to use it.
	electionTime = 3 * campaignGap
	// longestBackoff should exceed the time that a slow disk takes over a vote.
	longestBackoff = 3 * time.Second
	// fateTime is how long a deposed holder's commits wait to learn whether they applied.
	fateTime = 500 * time.Millisecond
	// publishTime is how long a live holder may take to put a new range in the directory.
	publishTime = 20 * time.Second
)

// election paces the campaigns of a replica that backs nobody.
type election struct {
	// due is when to campaign next, or zero if that has not been decided.
	due     time.Duration
	backoff time.Duration
	// settled is when a voter that had just restarted at the first of these campaigns may vote (L3).
	settled time.Duration
	// ledTerm is the last term that this replica led, and resigned is when that ended.
	ledTerm  uint64
	resigned time.Duration
	// leaving says that it ended in a handoff, and that requests cannot yet be sent on.
	leaving bool
	// orderedTerm is the last term that a holder ordered this replica to lead, orderedBy is its store, and ordered is when.
	orderedTerm uint64
	orderedBy   wire.StoreID
	ordered     time.Duration
	// successor has been given this replica's vote unasked, while it supported this store under successorEpoch.
	successor      wire.StoreID
	successorEpoch uint64
	// releases paces the release of that term.
	releases repeat
	// releasedBy, if not zero, is when that must have had its effect.
	releasedBy time.Duration
	// backed is the leader that was backed last.
	backed *wire.Replica
	// auditDue is when to doubt that the replica is still a member, or zero.
	auditDue time.Duration
}

func (e *election) postpone(now, least time.Duration) {
	if e.backoff == 0 {
		e.settled = now + liveness.Period
	}
	e.backoff = max(min(e.backoff*3/2, longestBackoff), least)
	e.due = now + e.backoff + rand.N(e.backoff/2)
	if now < e.settled {
		e.due = min(e.due, max(e.settled, now+least)+rand.N(least))
	}
}

// awaitSuccessor leaves the range to the replica that this one has handed it off to.
func (e *election) awaitSuccessor(now time.Duration) {
	e.due, e.releases.due = now+handoffTime, now+handoffTime
}

// giveSuccessorUp has the replica take the range back.
func (e *election) giveSuccessorUp(now time.Duration) {
	e.successor, e.due, e.releases.due = 0, now, now
}

// giveWay puts off a campaign that is planned, which would only depose the candidate.
// Two candidates that split the vote give way to each other at the same moment, so the time must vary.
func (e *election) giveWay(now, least time.Duration) {
	if e.due != 0 {
		e.due = max(e.due, now+least+rand.N(least/2))
	}
}

// mayVote reports whether the store has outlived whatever it promised before a restart (L3), and waits for no voucher (R6).
func (r *Replica) mayVote() bool {
	return (r.newborn || r.env.Liveness.Settled()) && !r.awaitsVoucher()
}

// admits decides whether Raft may see a message. This is where backing keeps a lease safe (L2).
func (r *Replica) admits(sender lease.ID, m *wire.RangeMessage) bool {
	switch consensus.PurposeOf(m) {
	case consensus.Replication:
		return r.follows(m.Term)
	case consensus.HandoffOrder:
		r.unpublished = r.unpublished && r.env.Mono() < r.opened+publishTime
		r.election.takeOrder(sender, r.env.Mono())
		if m.Term >= r.hint.Term {
			r.ousting.lookAfter(sender.Holder, r.env.Mono()) // Its vote is still to come.
		}
		return r.joinHandoff(lease.ID{Holder: r.env.Store, Term: m.Term + 1})
	case consensus.HandoffBallot:
		joins := r.joinHandoff(sender)
		if e := &r.election; e.successor == sender.Holder && consensus.AsksForVote(m) && r.compareLog(m) > 0 {
			successorLacked.Hit()
			e.giveSuccessorUp(r.env.Mono())
		}
		return joins
	}
	r.noteRole()
	if r.lead != nil {
		// The sender may just have missed the claim.
		r.lead.claims.due = 0
		return !consensus.AsksForVote(m)
	}
	// A store that asks for votes leads no earlier term. It may have restarted, and forgotten to say so (L10).
	if consensus.AsksForVote(m) {
		r.backing.Released(lease.ID{Holder: sender.Holder, Term: m.Term - 1})
	}
	if consensus.IsPoll(m) {
		r.heedOrder(m)
	}
	if consensus.IsPoll(m) && m.PriorHolder != 0 && !r.joinsOusting(sender.Holder, m) {
		return false
	}
	if consensus.PromisesVote(m) {
		r.revokeIfAgreed(m)
	}
	if id, bound := r.backing.Bound(); bound {
		voteWithheld.Hit()
		if leader := r.election.backed; leader.GetStore() == id.Holder && consensus.AsksForVote(m) {
			r.tell(leader, &wire.RangeMessage{Kind: wire.RangeMessage_DOUBT, Term: id.Term})
		}
		return false
	}
	// Of five voters, one that gives way could still get the promises of two others, and split the vote.
	if consensus.IsPoll(m) && wide(r.desc()) && (m.PriorHolder != 0 || !r.precedes(m)) {
		r.ballot.withdrawn = m.Term
	}
	return !consensus.AsksForVote(m) || r.mayVote()
}

// joinHandoff takes part in an election that the last holder ordered. That holder has stopped, so no
// promise stands in the way, not even one forgotten in a restart.
func (r *Replica) joinHandoff(target lease.ID) bool {
	r.backing.Superseded(target.Term)
	if target.Term > r.hint.Term {
		r.election.due = r.env.Mono() + handoffTime
		r.setHint(target)
	}
	return r.sure()
}

// claimed answers a leader that asks for backing.
func (r *Replica) claimed(leader *wire.Replica, m *wire.RangeMessage) {
	r.heedVoucher(leader, m)
	if !r.follows(m.Term) {
		return
	}
	if m.Handoff {
		r.backing.Superseded(m.Term)
	}
	if status := r.group.Status(); status.Term != m.Term || status.Leader != leader.Serial {
		r.group.Follow(leader.Serial, m.Term)
		r.noteRole()
	}
	if m.Hedged {
		r.hedges.term = max(r.hedges.term, m.Term)
	}
	if m.Permits && r.group.Status().Term == m.Term {
		r.backing.Permits(lease.ID{Holder: leader.Store, Term: m.Term}, m.Ceiling)
	}
	r.back(leader, m.Term, lease.ID{Holder: m.PriorHolder, Term: m.PriorTerm})
}

// back promises backing to the leader of a term, unless this replica has moved on to a later one, and
// reports on an earlier lease if one is named.
func (r *Replica) back(leader *wire.Replica, term uint64, prior lease.ID) {
	if status := r.group.Status(); status.Term != term || status.Leader != leader.Serial {
		return
	}
	id := lease.ID{Holder: leader.Store, Term: term}
	epoch := r.promise(id)
	if epoch == 0 {
		return
	}
	r.election.due, r.election.backoff, r.election.auditDue, r.election.backed = 0, 0, 0, leader
	r.election.successor, r.election.releasedBy, r.ousting.candidate = 0, 0, 0
	r.turn.end()
	r.setHint(id)
	if r.Unsound() {
		r.askForCopy() // Or the leader's first act may be to hand the lease back.
	}
	answer := &wire.RangeMessage{Kind: wire.RangeMessage_BACKING, Term: term, Epoch: epoch, Generation: r.Route().Range.Generation, Doubtful: !r.Vouched()}
	answer.RejectHint = r.group.LastIndex()
	answer.Index = r.finished()
	answer.Odd = r.Odd()
	answer.Hedged, answer.Permits = r.hedges.term == term, r.backing.Revocable(id)
	if prior.Term == 0 {
		r.tell(leader, answer)
		return
	}
	// A report is final only if no crash can take this replica back to the earlier term, in which it might
	// back the old holder again under a higher ceiling.
	report := r.backing.Report(prior)
	answer.PriorHolder, answer.PriorTerm, answer.Ceiling, answer.Exact = prior.Holder, prior.Term, report.Ceiling, report.Exact
	answer.Range, answer.From, answer.To = r.id.Range, r.id.Serial, leader.Serial
	r.reports = append(r.reports, answer)
}

// promise is [lease.Backing.Back].
func (r *Replica) promise(id lease.ID) (epoch uint64) {
	if r.Vouched() {
		r.backing.SkipTo(id.Term)
	}
	return r.backing.Back(id)
}

// backAgain tells the leader that this replica has applied a new descriptor.
func (r *Replica) backAgain() {
	if id, bound := r.backing.Bound(); bound && r.lead == nil {
		if leader := r.desc().ReplicaOn(id.Holder); leader != nil {
			r.back(leader, id.Term, lease.ID{})
		}
	}
}

func (r *Replica) released(by *wire.Replica, m *wire.RangeMessage) {
	r.backing.Released(lease.ID{Holder: by.Store, Term: m.Term})
	r.backing.Summarised(lease.ID{Holder: m.PriorHolder, Term: m.PriorTerm}, m.Ceiling)
	if now := r.env.Mono(); r.ousting.term == m.Term+1 && now < r.ousting.next+campaignGap {
		r.election.due = now // The holder woke between the voter's revocation and this replica's, and the voter waits for this one.
	}
}

// release frees the followers of the last term that this replica led, and passes on its high-water mark
// so that the next holder need not wait out a ceiling (L10).
func (r *Replica) release() {
	summary := r.backing.Summary()
	for _, to := range r.desc().Replicas {
		if to.Store != r.env.Store {
			r.tell(to, &wire.RangeMessage{
				Kind: wire.RangeMessage_RELEASE, Term: r.election.ledTerm,
				PriorHolder: summary.Lease.Holder, PriorTerm: summary.Lease.Term, Ceiling: summary.Ceiling,
			})
		}
	}
}

// LastReleases is for a replica that has been closed. It returns the messages that release the last term it led, unless it knows
// of a successor.
func (r *Replica) LastReleases() []Envelope {
	if r.group == nil || r.election.ledTerm == 0 || r.hint.Holder != 0 {
		return nil
	}
	r.mail = nil
	r.release()
	return r.mail
}

func (r *Replica) followTick(now time.Duration) (due time.Duration) {
	e := &r.election
	// A replica that is cut off will learn nothing, and its callers had better ask the new holder.
	if r.holder != nil && (now >= e.resigned+fateTime || !r.holder.Waiting() || !lease.Majority(r.desc(), r.inTouch) || r.staysCutOff(r.desc())) {
		r.dropHolder(false)
	}
	due = Never
	if r.holder != nil {
		due = now
		r.watchOthers()
	}
	if _, bound := r.backing.Bound(); bound {
		return due
	}
	if e.successor != 0 && r.peer(e.successor).Grant().Epoch != e.successorEpoch {
		// It has restarted or been out of touch, and so has probably missed the order.
		e.giveSuccessorUp(now)
	}
	if e.backoff > campaignGap && r.ballotOutdated() {
		e.due, e.backoff = 0, 0
	}
	if e.due == 0 {
		e.due = now + firstCampaign + time.Duration(r.rank())*campaignGap
		r.setHint(lease.ID{})
	}
	if e.ledTerm != 0 {
		if now >= e.releases.due+max(r.othersBacklog(), r.slowPace()) || e.releases.due == 0 {
			e.releases.sent(now)
			r.release()
		}
		due = min(due, e.releases.due, r.enforceRelease(now))
	}
	r.auditIfLonely(now)
	if due = min(due, e.auditDue, r.checkCandidate(now)); now < e.due {
		return min(due, e.due)
	}
	if e.backoff != 0 && r.awaitsAnswers(now) {
		return min(due, now+retryTime)
	}
	r.setHint(lease.ID{})
	if !r.mayVote() || !r.env.Liveness.ClockOK() || !r.couldWin() {
		// The store wakes all its replicas when any of these changes.
		e.due, e.backoff = 0, 0
		return due
	}
	gotTurn := r.mayCampaign(now)
	if !gotTurn {
		return due
	}
	r.campaign(now)
	return now
}

func (r *Replica) campaign(now time.Duration) {
	campaigned.Hit()
	r.ousting.term = 0
	r.election.postpone(now, r.stretched(campaignGap))
	if pace := r.slowPace(); pace != 0 {
		// A new poll would throw away the vote that is on its way.
		r.election.due += 2 * pace
		r.ousting.next = max(r.ousting.next, now+2*pace)
	}
	r.openBallot()
	if absent := r.onlyAbsent(); absent != 0 && r.election.backoff < pairedBackoff {
		r.group.CampaignWithout(absent)
	} else {
		r.group.Campaign()
	}
}

// inTouch reports whether this store and another support each other, and may work together in this range.
func (r *Replica) inTouch(store wire.StoreID) bool {
	return r.env.Liveness.InTouch(store) && (store == r.env.Store || !r.shuns(store))
}

// rank is this replica's place in the order of campaigns. The order differs from range to range, which
// spreads a lost node's leases. A leader that gave up comes last, as does a slow node beside one that is not.
// Nobody waits for those, or for a silent store. One with a backlog comes after them, though the others cannot know that.
func (r *Replica) rank() (rank int) {
	replicas := r.desc().Replicas
	standing, _ := lease.Condition{Odd: r.Odd(), Damaged: r.Unsound(), Backlogged: r.backlogged()}.Standing()
	if standing == lease.Unfit && r.Shared() {
		// It would only yield again, and two such would take turns ahead of the sound one. Nor may they split the vote.
		return 2*len(replicas) + slices.IndexFunc(replicas, func(m *wire.Replica) bool { return m.Store == r.env.Store })
	}
	if e := r.election; e.ledTerm != 0 && e.ledTerm+1 >= r.group.Status().Term {
		return len(replicas)
	}
	slow, ahead, behindAll := r.env.Liveness.Slow(), true, 0
	for i := range replicas {
		switch other := replicas[(uint64(i)+r.id.Range)%uint64(len(replicas))]; {
		case other.Store == r.env.Store:
			ahead = false
		case other.Role == wire.Replica_LEARNER || other.Store == r.hint.Holder || !r.env.Heard(other.Store):
		case r.env.Liveness.Peer(other.Store).Slow() == slow:
			if ahead {
				rank++
			}
		case slow:
			behindAll = len(replicas) + 1 // That one may be the last leader, and equal ranks split the vote.
		}
	}
	if r.Shared() && standing == lease.LastResort {
		behindAll = len(replicas) + 2
	}
	return behindAll + rank
}
