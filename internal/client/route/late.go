package route

import (
	"math"
	"sync/atomic"
	"time"
)

// A session has one timer for all its requests. It hedges the reads that are late, and inquires after the ranges of whatever
// is overdue, without waking any caller.

const (
	// A read is late after lateFactor times what a usual answer takes, but never before soonestLate.
	soonestLate = 2 * time.Millisecond
	lateFactor  = 3
	// Each answer moves that by a part in usualStep, however far off it is, so it settles at the median.
	// A higher percentile would be the length of the freezes of a node that has many.
	usualStep = 16
	// Looks are at least this far apart for each unanswered request, so that they take little of the time of a router that has many.
	lookTime = time.Microsecond
	// In a process that is behind, they are this far apart for each of its sessions. All its calls are then late, and hundreds of
	// sessions' looks would take the turns in which it ends calls, or refuses them (A1).
	behindLookTime = time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// sessions counts those of all the process's routers.
var sessions atomic.Int64

// usualTime follows the median of how long answers take.
type usualTime struct {
	// moved is when median last did.
	median, moved time.Duration
}

// limit is the time after which an answer is late.
func (u *usualTime) limit() time.Duration { return max(soonestLate, lateFactor*u.median) }

func (u *usualTime) note(left, now time.Duration) {
	if left < u.moved {
		return // One answer counts in each round trip, so all that a freeze has held up count as one.
	}
	u.median, u.moved = max(u.median, soonestLate/lateFactor), now
	if now-left > u.median {
		u.median += u.median / usualStep
	} else {
		u.median -= u.median / usualStep
	}
}

// lateness is guarded by its session's mu.
type lateness struct {
	// reads is for those that may be hedged, and brief for all brief requests.
	reads, brief usualTime
	// pinged is when a look asked for a sign of life that has yet to come, or zero.
	pinged time.Duration
	timer  *time.Timer
	// due is when the timer fires, or zero.
	due time.Duration
}

// watchForLate is told of each copy as it is sent, and returns when that is first to be looked at. The caller holds s.mu.
func (s *session) watchForLate(w *waiter, now time.Duration) time.Duration {
	l := &s.lateness
	w.left, w.hedgeAt, w.inquireAt = now, never, never
	if w.mayHedge {
		if w.hedgeAt = now; !s.stalled() {
			w.hedgeAt += l.reads.limit()
		}
	}
	if w.brief && (w.to.isHolder() || w.to.route != nil) {
		if w.inquireAt = now; !s.isMute(now) {
			w.inquireAt += max(soonestPing, l.brief.limit())
		}
	}
	return min(w.hedgeAt, w.inquireAt)
}

// lookBy sees that the timer fires by a time. The caller holds s.mu.
func (s *session) lookBy(due, now time.Duration) {
	l := &s.lateness
	due = max(due, now+time.Duration(s.sent.count())*lookTime, 1)
	if s.link.router.node == nil && process.Behind() {
		due = max(due, now+time.Duration(sessions.Load())*behindLookTime)
	}
	switch {
	case due == never || l.due != 0 && l.due <= due:
		return
	case l.timer == nil:
		l.timer = time.AfterFunc(due-now, s.look)
	default:
		l.timer.Reset(due - now)
	}
	l.due = due
}

// noteAnswers is told of a batch's waiters, of which some may be nil. The caller holds s.mu.
func (s *session) noteAnswers(waiters []*waiter, now time.Duration) {
	l := &s.lateness
	s.heardAt.Store(int64(now))
	s.trickle.framed(now, l.reads.limit())
	if l.pinged = 0; s.stalled() {
		s.stalledAt.Store(0)
	}
	if len(waiters) > 0 && waiters[0] != nil {
		w := waiters[0]
		if w.mayHedge {
			l.reads.note(w.left, now)
		}
		if w.brief {
			l.brief.note(w.left, now)
		}
	}
	if l.due != 0 && s.sent.count() == 0 {
		l.due = 0
		l.timer.Stop()
	}
}

// stalled reports whether a read has been late, and the node has sent nothing since before that left.
func (s *session) stalled() bool { return s.stalledAt.Load() != 0 }

// pingNow asks for a sign of life, unless one is awaited. The caller holds s.mu.
func (s *session) pingNow(now time.Duration) {
	if s.lateness.pinged == 0 {
		s.lateness.pinged = now
		s.ping.Store(true)
		s.sendSoon()
	}
}

// isMute reports whether the answer to a look's ping is late. The caller holds s.mu.
func (s *session) isMute(now time.Duration) bool {
	l := &s.lateness
	return l.pinged != 0 && now >= l.pinged+l.reads.limit()
}

func (s *session) look() {
	r, l := s.link.router, &s.lateness
	s.stream.Socket.Poll() // Answers may have come while this process had no time for them.
	s.mu.Lock()
	defer s.mu.Unlock()
	now, limit, due := r.mono(), l.reads.limit(), l.due
	if due == 0 || now < due {
		return
	}
	l.due = 0
	// A process that stood still may have kept its requests or their answers itself.
	if now > due+limit || s.trickle.goesOn(now) {
		s.lookBy(now+limit, now)
		return
	}
	next := never
	var overdue []*waiter
	for id, w := range s.sent.all {
		if now >= w.hedgeAt {
			s.hedge(id, w, now)
		}
		if now >= w.inquireAt && s.suspect(w, now) {
			overdue = append(overdue, w)
		}
		next = min(next, w.hedgeAt, w.inquireAt)
	}
	s.inquire(overdue, now)
	s.lookBy(max(next, now+limit/2), now)
}
