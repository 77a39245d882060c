package replica

import "time"

// A leader repeats a claim or an append that goes unanswered. But a store that is slow, or has just returned, is late in all
// its ranges at once, and their repeats would make it later still. So a range that can do without the answer repeats only in a turn,
// which lasts until that comes. It sleeps meanwhile. The first claim to a store that has returned takes a turn too.

// needsAnswers reports whether a leader's range waits for its followers.
func (r *Replica) needsAnswers() bool {
	return r.lead.deadline != 0 || r.group.Status().Commit < r.lead.last || !r.desc().Settled()
}

// mayRepeat is asked when a repeat is due. One turn does for all that are due at the same time.
func (r *Replica) mayRepeat(now time.Duration, p repeat) bool {
	if now < max(p.due, r.lead.began)+max(2*r.othersBacklog(), r.slowPace()) {
		return false
	}
	if r.lead.repeated != now && !r.needsAnswers() {
		if gotTurn := r.takeTurn(&r.repeating, &r.env.Repeats, nil); !gotTurn {
			return false
		}
	}
	r.lead.repeated = now
	return true
}

// nextRepeat returns when a leader needs a tick for a repeat.
func (r *Replica) nextRepeat(p repeat) time.Duration {
	if r.repeating.queued && !r.needsAnswers() {
		return Never
	}
	return p.due
}

// awaitFollowers probes followers that are stuck, and returns when to look at them again.
func (r *Replica) awaitFollowers(now time.Duration) (due time.Duration) {
	lead := r.lead
	behind := r.probe(now)
	if lead.claims.tries == 0 && lead.probes.tries == 0 && !r.repeating.offered {
		r.repeating.end()
	}
	switch aside, _ := r.group.Aside(); {
	case !behind:
		return r.splitDue(now)
	case lead.repeated == now || r.needsAnswers() || aside != 0 && r.recall.giveBack != nil:
		return now
	}
	return r.nextRepeat(lead.probes)
}
