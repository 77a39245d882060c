package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// A follower ousts a holder that a request waits for, and that it finds silent. It polls the others while it still backs the holder.
// One that finds the holder silent too revokes its backing and promises its vote, and on that promise so does the candidate.
// The rest is an ordinary election. So nothing ends unless two followers agree.

var (
	polledToOust = probe.New("follower_polled_against_silent_holder")
	revokedLease = probe.New("backing_revoked")
)

const (
	// leastSilence is less than a caller waits before it says that a store is silent. One that was heard since then is not.
	leastSilence = 10 * time.Millisecond
	// pollTime is how long a poll is left to have its effect.
	pollTime = 30 * time.Millisecond
)

type ousting struct {
	// watching says that the store will tell whether the holder is silent. It may be used on any goroutine.
	watching atomic.Bool
	// term is that of this replica's poll, or zero if it has given that up. The term of against is zero if it backed nobody.
	term    uint64
	against lease.ID
	// next is the earliest time for another poll, unless that is against the candidate: the store that has the promise of this
	// replica's vote, or the other party to its handoff. That one is looked after from check on.
	next, check time.Duration
	candidate   wire.StoreID
	// askAgain is the earliest time at which a slow store asks the others to stand once more. Each call that it holds would have it ask.
	askAgain time.Duration
}

func (o *ousting) lookAfter(store wire.StoreID, now time.Duration) {
	o.candidate, o.check = store, now+pollTime
}

func (o *ousting) mark(poll *wire.RangeMessage) {
	if poll.Term == o.term {
		poll.PriorHolder, poll.PriorTerm = o.against.Holder, o.against.Term
	}
}

// holdsAgainst reports whether a call should wait here, since it needs a store that answers neither its sender nor this one.
// That is the holder, or any replica while no other store is known to serve. It may be called on any goroutine.
func (r *Replica) holdsAgainst(route *wire.Route, c *holder.Call) bool {
	store := c.Request.Silent
	if store == 0 || !r.env.Permits.On() || route.Range.ReplicaOn(store) == nil ||
		route.Holder != store && route.Holder != 0 && route.Holder != r.env.Store {
		return false
	}
	if r.env.Permits.HeardSince(store, r.env.Mono()-leastSilence) {
		return false
	}
	r.suspect(store, lease.Fit)
	return true
}

// leftOut reports whether a call has waited for a while at a replica that knows no holder, and hears the store that the call has missed.
// The replica may have only just returned, and the others know better. It may be called on any goroutine.
func (r *Replica) leftOut(route *wire.Route, c *holder.Call) bool {
	now, missed := r.env.Mono(), c.Request.Silent
	return missed != 0 && route.Holder == 0 && c.Began != 0 && now >= c.Began+pollTime && r.env.Permits.On() &&
		r.env.Permits.HeardSince(missed, now-leastSilence)
}

// suspect ousts a store if it turns out to be silent. The replica stands itself if it has a standing, and otherwise asks the others to.
// It may be called on any goroutine.
func (r *Replica) suspect(store wire.StoreID, least lease.Standing) {
	if store == r.env.Store || r.ousting.watching.Swap(true) {
		return
	}
	var others []wire.StoreID
	for _, other := range r.Route().Range.Replicas {
		if other.Store != store && other.Store != r.env.Store {
			others = append(others, other.Store)
		}
	}
	r.env.Permits.Watch(store, others, func(silent bool) {
		if silent {
			r.urgent.Store(true)
		}
		r.ousting.watching.Store(false)
		r.env.Host.Post(r, func() {
			if silent {
				r.oust(store, least)
			} else {
				r.publish() // The calls that are held go back to the holder.
			}
		})
	})
}

// mayOust reports whether the replica may take part in replacing a store. One in doubt leaves that to the end of support.
func (r *Replica) mayOust(store wire.StoreID) bool {
	if r.group == nil || r.lead != nil || !r.sure() || !r.mayVote() || !r.env.Liveness.ClockOK() {
		return false
	}
	id, bound := r.backing.Bound()
	return !bound || id.Holder == store && r.backing.Revocable(id)
}

func (r *Replica) oust(store wire.StoreID, least lease.Standing) {
	o, now := &r.ousting, r.env.Mono()
	silent := r.desc().ReplicaOn(store)
	if silent == nil || now < o.next && store != o.candidate || !r.mayOust(store) {
		return
	}
	against, bound := r.backing.Bound()
	if r.peer(store).Supported() == 0 {
		return // An ordinary campaign needs no revocation now.
	}
	if r.standing() < least {
		if now < o.askAgain {
			return
		}
		if least == lease.Fit && r.env.Liveness.Slow() {
			o.askAgain = now + electionTime
		}
		for _, other := range r.desc().Replicas {
			if other.Store != store && other.Store != r.env.Store && least == lease.Fit {
				r.tell(other, &wire.RangeMessage{Kind: wire.RangeMessage_WANTED, PriorHolder: store, Urgent: true})
			}
		}
		return
	}
	if !bound {
		against = lease.ID{Holder: store}
	}
	polledToOust.Hit()
	r.watchOthers() // It may be this store that is cut off.
	o.candidate = 0
	o.term, o.against, o.next = r.group.Status().Term+1, against, now+pollTime+r.slowPace()
	r.election.giveWay(now, campaignGap+r.slowPace())
	r.openBallot()
	r.group.CampaignWithout(silent.Serial)
}

// standing is this replica's own view of how fit it is to take the lease.
func (r *Replica) standing() lease.Standing {
	standing, _ := lease.Condition{
		Leaving: r.member(r.id.Serial).GetRole() == wire.Replica_LEARNER,
		Odd:     r.Odd(), Damaged: r.Unsound(), Backlogged: r.backlogged() || r.env.Liveness.Slow(),
	}.Standing()
	return standing
}

// joinsOusting reports whether Raft may answer another's poll against a store. The replica then backs nobody.
func (r *Replica) joinsOusting(candidate wire.StoreID, poll *wire.RangeMessage) bool {
	o, against := &r.ousting, lease.ID{Holder: poll.PriorHolder, Term: poll.PriorTerm}
	_, bound := r.backing.Bound()
	switch {
	case !r.mayOust(against.Holder):
		return false
	case against.Term != 0 && !r.backing.Revocable(against) && !r.backing.Disowns(against):
		// It could report only the support's ceiling, which would keep the range waiting even if the holder came back.
		return false
	case !r.env.Permits.Silent(against.Holder):
		r.answerIfSilent(against.Holder, candidate, poll)
		return false
	}
	now := r.env.Mono()
	switch {
	case r.compareLog(poll) > 0 || poll.Term <= r.group.Status().Term:
		r.oust(against.Holder, lease.Unfit)
		return false
	case o.term == poll.Term && now < o.next && r.precedes(poll):
		return false // The two polls have crossed, and the other replica gives way.
	case bound && !r.revoke():
		return false
	}
	o.term, o.next = 0, now+r.stretched(campaignGap)
	o.lookAfter(candidate, now)
	r.unusual = true
	r.election.due = now + electionTime
	return true
}

// compareLog is positive if this replica's log is longer than a candidate's.
func (r *Replica) compareLog(poll *wire.RangeMessage) int {
	term, index := r.logEnd()
	return cmp.Or(cmp.Compare(term, poll.LogTerm), cmp.Compare(index, poll.Index))
}

// precedes reports whether this replica's poll should win against one that it has crossed: by its log, or else by a fixed order.
func (r *Replica) precedes(poll *wire.RangeMessage) bool {
	longer := r.compareLog(poll)
	return longer > 0 || longer == 0 && (r.id.Serial < poll.From) == (r.id.Range%2 == 0)
}

// checkCandidate is for a replica that backs nobody. Where one store stalls, the candidate against it may do so too.
// It returns when it should next be called.
func (r *Replica) checkCandidate(now time.Duration) (due time.Duration) {
	o := &r.ousting
	if o.candidate == 0 || now >= r.election.due {
		o.candidate = 0
		return Never
	}
	if now >= o.check {
		// A poll would end a handoff that is only slow, so there a request must be waiting.
		handoff := r.election.successor != 0 || r.election.orderedTerm == r.group.Status().Term
		if o.check = now + pollTime; !handoff || r.Urgent() {
			r.suspect(o.candidate, lease.LastResort)
		}
		r.giveLateVoteUp(now)
	}
	return o.check
}

// answerIfSilent takes a poll again once the store that it is against has been found silent here too.
func (r *Replica) answerIfSilent(store, candidate wire.StoreID, poll *wire.RangeMessage) {
	epoch := r.peer(candidate).Supported()
	r.env.Permits.Watch(store, nil, func(silent bool) {
		if !silent {
			return
		}
		r.env.Host.Post(r, func() {
			if r.peer(candidate).Supported() == epoch {
				r.Receive(candidate, poll)
			}
		})
	})
}

// revokeIfAgreed is told that a vote has been promised.
func (r *Replica) revokeIfAgreed(promise *wire.RangeMessage) {
	o := &r.ousting
	if _, bound := r.backing.Bound(); promise.Term == o.term && (!bound || r.backing.Revocable(o.against) && r.revoke()) {
		o.next = r.env.Mono() + r.stretched(campaignGap) + 2*r.slowPace()
		r.election.due = o.next
	}
}

func (r *Replica) revoke() (ok bool) {
	id, _ := r.backing.Bound()
	ok = r.backing.Revoke(func(epoch, term uint64) (hlc.Timestamp, bool) {
		return r.env.Permits.With(id.Holder).Revoke(epoch, r.id.Range, term)
	})
	if ok {
		revokedLease.Hit()
		r.unusual = true
		r.setHint(lease.ID{})
	}
	return ok
}
