package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// A replica's timers say how long to wait for others before trying again or giving up. When a store is
// short of CPU the answers are late because they stand in its own queue, and each new try would make that
// queue longer. So the time that a loop loses does not count, and repeats grow ever rarer. No lease rests
// on these timers.

const (
	// retryTime separates the first repeats of a claim, a probe or a release, and longestRetry the last.
	retryTime    = 100 * time.Millisecond
	longestRetry = 2 * time.Second
	// steadyTries is how many come at the first pace.
	steadyTries = 5
)

// repeat paces a message that is sent until it has its effect. The zero value is due at once.
type repeat struct {
	due   time.Duration
	tries int
	// deferred, unless zero, is since when the next has been kept back.
	deferred time.Duration
}

func (p *repeat) sent(now time.Duration) {
	p.tries, p.deferred = p.tries+1, 0
	p.due = now + min(retryTime<<min(max(p.tries-steadyTries, 0), 8), longestRetry)
}

// heeded starts afresh, now that nothing is wanted.
func (p *repeat) heeded(now time.Duration) { *p = repeat{due: min(p.due, now+retryTime)} }

// stretched doubles a time, up to half a minute, for each term beyond a few that has passed with no lease. The
// only other voter may be so slow that it answers no election, and no new leader, within the usual time.
func (r *Replica) stretched(usual time.Duration) time.Duration {
	const usualTerms, mostDoublings, longest = 3, 8, 30 * time.Second
	status, last := r.group.Status(), r.machine.Progress.LeaseTerm
	if status.Term > last+usualTerms && r.Unsound() {
		// It may be unable to apply a lease, so only a commit can show it that a term had its answers in time.
		committed, _ := r.env.Log.Group(r.id).Term(status.Commit)
		last = max(last, committed)
	}
	termsWithoutLease := int64(status.Term - last)
	return min(usual<<min(max(termsWithoutLease-usualTerms, 0), mostDoublings), longest)
}

const (
	// mostExcused limits the lost time by which a leader's start is put off. Like the time for that, it grows if all replicas are late.
	mostExcused = startTime
	// startRounds is how many rounds of its loop a leader has however long they take, since a start needs a few. If all stores
	// are late, one that gave way sooner would only make the next leader repeat its work, and each round longer.
	startRounds = 4
)

// Excuse puts the replica's timers off by the time that its loop has lost.
func (r *Replica) Excuse(lost time.Duration) {
	putOff := func(timers ...*time.Duration) {
		for _, t := range timers {
			if *t != 0 {
				*t += lost
			}
		}
	}
	putOff(&r.election.due, &r.election.releases.due, &r.election.releasedBy, &r.election.auditDue)
	if lead := r.lead; lead != nil {
		putOff(&lead.claims.due, &lead.probes.due, &lead.stall.gained)
		// A leader that has yet to serve may be the only late one, and keeps the others from electing (L10).
		if lead.excused += min(lost, mostExcused/startRounds); lead.served || lead.excused <= r.stretched(mostExcused) {
			putOff(&lead.deadline)
		}
	}
}

// othersBacklog returns how long a message waits before enough other voters have seen it. Their lost time is none of this store's,
// but a repeat before then would only make it longer. It may be called on any goroutine.
func (r *Replica) othersBacklog() time.Duration {
	backlog := lease.Needed(r.Route().Range, func(store wire.StoreID) time.Duration {
		switch {
		case store == r.env.Store:
			return 0
		case !r.env.Liveness.InTouch(store):
			return Never
		}
		return r.env.Permits.Backlog(store)
	})
	if backlog == Never {
		return 0
	}
	return backlog
}

// electionsAreLate reports whether this store, or a voter that it needs, has more on hand than fits in a turn. It may be called on any goroutine.
func (r *Replica) electionsAreLate() bool {
	return max(r.othersBacklog(), r.env.Permits.Backlog(r.env.Store)) >= turnTime/2
}

// awaitsAnswers reports whether a campaign that is due to be repeated may only be standing in its voters' queues.
func (r *Replica) awaitsAnswers(now time.Duration) bool {
	for _, other := range r.desc().Replicas {
		if other.Store != r.env.Store && r.inTouch(other.Store) {
			r.env.Permits.AskAfter(other.Store)
		}
	}
	return now < r.election.due+startRounds*r.othersBacklog()
}

// slowPace returns how long an answer may take if a majority needs a slow store, and otherwise zero. A store that stands still
// for most of the time has its messages wait in its sockets, so its backlog alone does not show that.
func (r *Replica) slowPace() time.Duration {
	pace := lease.Needed(r.desc(), func(store wire.StoreID) time.Duration {
		switch pace := r.env.Liveness.Peer(store).Pace(); {
		case store == r.env.Store:
			return 0
		case !r.env.Liveness.InTouch(store):
			return Never
		case pace != 0:
			return pace + r.env.Permits.Backlog(store)
		case r.env.Permits.Unheard(store):
			return Never
		}
		return 0
	})
	if pace == Never {
		return 0
	}
	return pace
}
