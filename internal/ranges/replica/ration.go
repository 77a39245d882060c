package replica

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// A slow store that is sent more than it can take has seconds of messages waiting, in sockets and queues that nothing can pass.
// That costs nothing until another store fails. Each step of an election or a commit then waits behind them all.
// So such a store is rationed: the ranges that have a majority without it leave it aside, and send it their entries in portions,
// no faster than it answers. The ranges that need it go on as usual, and find its queues short (R11).

var (
	portionSent    = probe.New("rationed_follower_got_a_portion")
	rationedNeeded = probe.New("rationed_follower_was_needed")
)

const (
	// A slow store is rationed once it has left an entry unanswered for rationFrom.
	rationFrom = 400 * time.Millisecond
	// portionGap lets a range's entries gather, since they cost far less in one message. It is well below lagTime.
	portionGap = 500 * time.Millisecond
	// A portion that is unanswered after portionPatience may be lost or refused, which a recall finds out.
	portionPatience = 3 * time.Second
	// A range cannot count on a follower that has left an entry unanswered for answerPatience, or for silentPatience if its store
	// is silent. A busy follower gets the longer time, since the slow one would be no quicker once all ranges turned to it.
	answerPatience, silentPatience = time.Second, 50 * time.Millisecond
	// nudgeTime is how long no follower is rationed after a request has waited for them to be ready.
	nudgeTime = time.Second
)

// rationing is a leader's account of the follower that it rations.
type rationing struct {
	// serial is zero if there is none.
	serial uint32
	intake *intake
	// The last portion left at sent, and reaches upTo. It is awaited until it has been answered.
	sent    time.Duration
	upTo    uint64
	awaited bool
	// next is the earliest time for another.
	next time.Duration
}

// rationFollower reports whether a follower is rationed now, and whether the group should be polled.
func (r *Replica) rationFollower(now time.Duration) (rationed, poll bool) {
	lead, h := r.lead, r.Holder()
	if h != nil && h.TakeNudge() {
		lead.nudgedUntil = now + nudgeTime
	}
	slow, in := r.laggard(now)
	needed := slow.Serial != 0 && (now < lead.nudgedUntil || !r.commitsWithout(slow.Serial, now))
	if slow.Serial == 0 || needed {
		aside, _ := r.group.Aside()
		recalls := needed && aside == slow.Serial
		r.endRationing()
		if recalls {
			rationedNeeded.Hit()
			r.group.SendPortion() // That leaves a recall few enough entries for the group to stay steady.
			r.group.Recall()
		}
		return false, recalls
	}
	r.group.Withhold(slow.Serial)
	if !r.group.Steady() {
		r.endRationing()
		return true, false
	}
	if lead.rationing.serial != slow.Serial {
		r.endRationing()
		r.recall.end()
		lead.rationing, lead.recalled = rationing{serial: slow.Serial, intake: in, next: now + portionGap}, 0
	}
	return true, r.sendPortion(slow.Match, now)
}

// laggard returns a follower that is on a rationed store and lacks nothing but entries, if there is one.
func (r *Replica) laggard(now time.Duration) (slow consensus.Follower, in *intake) {
	lead, state := r.lead, r.machine.State
	if r.Holder() == nil || !state.Range.Settled() || state.Merge != nil || state.FrozenFor != 0 {
		return slow, nil
	}
	aside, _ := r.group.Aside()
	r.group.Followers(func(f consensus.Follower) {
		store := r.member(f.Serial).Store
		if !r.env.Liveness.Peer(store).Slow() || !r.inTouch(store) {
			return
		}
		known := lead.follower(f.Serial)
		late := f.Streaming && known.overdue(f.Match, now) >= rationFrom
		its := r.env.Intakes.rationed(store, late, now)
		// Portions cannot find out where two logs part, so the follower must have an entry of this term.
		follows := lead.Backs(store, now) && !known.doubtful && known.generation >= state.Range.Generation && f.Match >= lead.first
		mending := r.copies[f.Serial] == copyUnderWay || now < max(known.damagedUntil, known.oddUntil)
		if its != nil && follows && !mending && (f.Serial == aside || f.Streaming && aside == 0) {
			slow, in = f, its
		}
	})
	return slow, in
}

// commitsWithout reports whether the other voters are a majority that keeps up, and none of them has to be set aside instead.
func (r *Replica) commitsWithout(serial uint32, now time.Duration) bool {
	prompt, absent := make([]wire.StoreID, 0, 4), false
	r.group.Followers(func(f consensus.Follower) {
		store := r.member(f.Serial).Store
		absent = absent || !r.inTouch(store)
		if f.Serial != serial && f.Streaming && r.answersPromptly(f, store, now) {
			prompt = append(prompt, store)
		}
	})
	return !absent && lease.Majority(r.desc(), func(store wire.StoreID) bool { return store == r.env.Store || slices.Contains(prompt, store) })
}

func (r *Replica) answersPromptly(f consensus.Follower, store wire.StoreID, now time.Duration) bool {
	switch overdue := r.lead.follower(f.Serial).overdue(f.Match, now); {
	case overdue >= answerPatience || r.env.Liveness.Peer(store).Slow():
		return false
	case overdue < silentPatience:
		return true
	case r.env.Permits.Unheard(store):
		return false
	}
	if !r.env.Permits.HeardSince(store, now-silentPatience) {
		r.env.Permits.Watch(store, nil, func(bool) {})
	}
	return true
}

// sendPortion reports whether the rationed follower, whose log ends at match, has been sent anything.
func (r *Replica) sendPortion(match uint64, now time.Duration) (sent bool) {
	p := &r.lead.rationing
	r.notePortion(match, now)
	switch {
	case p.awaited && now < p.sent+portionPatience:
		return false
	case p.awaited:
		p.intake.note(now-p.sent, now)
		r.endRationing()
		r.group.Recall()
		return true
	case now < p.next || !r.owesPortion():
		return false
	}
	if gotTurn := r.takeTurn(&r.portion, p.intake, nil); !gotTurn {
		return false
	}
	upTo, ok := r.group.SendPortion()
	if !ok {
		r.endRationing()
		r.group.Recall()
		return true
	}
	portionSent.Hit()
	p.sent, p.upTo, p.awaited = now, upTo, match < upTo
	if upTo == r.group.Status().Commit {
		p.next = now + portionGap
	}
	if !p.awaited {
		r.portion.end()
	}
	return true
}

func (r *Replica) owesPortion() bool { return r.lead.rationing.upTo < r.group.Status().Commit }

// notePortion ends a portion's turn if the rationed follower has answered it.
func (r *Replica) notePortion(match uint64, now time.Duration) {
	if p := &r.lead.rationing; p.awaited && match >= p.upTo {
		p.awaited = false
		p.intake.note(now-p.sent, now)
		r.portion.end()
	}
}

// heedPortion is told of each of Raft's messages, so that the next range's turn does not wait for a tick of this one.
func (r *Replica) heedPortion(from uint32) {
	if r.lead == nil || !r.lead.rationing.awaited || from != r.lead.rationing.serial {
		return
	}
	r.group.Followers(func(f consensus.Follower) {
		if f.Serial == from {
			r.notePortion(f.Match, r.env.Mono())
		}
	})
}

// portionDue returns when a leader needs a tick for a rationed follower. One that waits has some too, which find out that it lags.
func (r *Replica) portionDue(now time.Duration) time.Duration {
	switch p := &r.lead.rationing; {
	case p.serial == 0 || !p.awaited && !r.owesPortion():
		return Never
	case p.awaited || r.portion.queued:
		return now + portionGap
	default:
		return max(p.next, now)
	}
}

func (r *Replica) endRationing() {
	if r.lead.rationing.serial != 0 {
		r.lead.rationing = rationing{}
		r.portion.end()
	}
}
