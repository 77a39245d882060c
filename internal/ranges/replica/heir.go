package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// An heir is elected by its own vote and that of the holder which ordered it to succeed. A slow store sheds all its leases
// at once, and those votes can then take seconds. It is not silent, so nobody ousts it, and the third replica has heard of
// no handoff. So the heir's polls say that the order came, which frees that replica (L2), and the two elect by themselves.

var voteCameLate = probe.New("heir_gave_up_late_vote")

const (
	// votePatience is several times what a busy store takes over a vote.
	votePatience = 100 * time.Millisecond
	// syncsOfPatience is the same in the heir's own syncs.
	syncsOfPatience = 4
)

// takeOrder notes that a holder has ended its lease, and wants this replica to lead the next term.
func (e *election) takeOrder(by lease.ID, now time.Duration) {
	if by.Term >= e.orderedTerm {
		e.orderedTerm, e.orderedBy, e.ordered = by.Term+1, by.Holder, now
	}
}

// tellOfOrder names the last term that an order has ended, unless the poll is against a silent store.
func (e *election) tellOfOrder(poll *wire.RangeMessage) {
	if e.orderedTerm != 0 && poll.PriorHolder == 0 {
		poll.Handoff, poll.PriorTerm = true, e.orderedTerm-1
	}
}

// heedOrder ends the backing of a holder that has ordered a poll's sender to succeed it, and leaves that one time to win.
func (r *Replica) heedOrder(poll *wire.RangeMessage) {
	if id, bound := r.backing.Bound(); poll.Handoff && bound && id.Term <= poll.PriorTerm {
		r.backing.Superseded(poll.PriorTerm + 1)
		r.election.due = r.env.Mono() + electionTime
	}
}

// giveLateVoteUp has an heir campaign, if a request waits and the others are quick enough to elect it without the last holder.
// Otherwise that would only add to the work, since the holder's vote then counts for nothing.
func (r *Replica) giveLateVoteUp(now time.Duration) {
	e := &r.election
	awaitsVote := e.orderedTerm == r.group.Status().Term && r.ousting.candidate == e.orderedBy && e.backoff == 0
	if !awaitsVote || now < e.ordered+votePatience || int64(now) >= r.wantedUntil.Load() {
		return
	}
	// A campaign takes two more syncs. If they are slow here, they likely are at the holder too, whose vote is then the quickest way.
	if now < e.ordered+syncsOfPatience*r.env.Syncs.length(now) {
		return
	}
	quick := func(store wire.StoreID) bool {
		return store != e.orderedBy && r.inTouch(store) && r.env.Permits.Backlog(store) < votePatience/2 && !r.env.Permits.Unheard(store)
	}
	if lease.Majority(r.desc(), quick) {
		voteCameLate.Hit()
		e.due = now
	}
}
