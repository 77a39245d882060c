package route

import "time"

// A session has one timer for all its reads that may be hedged, and tells the callers of those that are late.

const (
	// A read is late after lateFactor times what a usual answer takes, but never before soonestLate.
	soonestLate = 2 * time.Millisecond
	lateFactor  = 3
	// Each answer moves that by a part in usualStep, however far off it is, so it settles at the median.
	// A higher percentile would be the length of the freezes of a node that has many.
	usualStep = 16
)

// lateness is guarded by its session's mu.
type lateness struct {
	// moved is when usual last did.
	usual, moved time.Duration
	// heard is when the node's last batch came.
	heard time.Duration
	timer *time.Timer
	// due is when the timer fires, or zero.
	due time.Duration
}

func (l *lateness) limit() time.Duration { return max(soonestLate, lateFactor*l.usual) }

func (l *lateness) note(left, now time.Duration) {
	if left < l.moved {
		return // One answer counts in each round trip, so all that a freeze has held up count as one.
	}
	l.usual, l.moved = max(l.usual, soonestLate/lateFactor), now
	if now-left > l.usual {
		l.usual += l.usual / usualStep
	} else {
		l.usual -= l.usual / usualStep
	}
}

// watchForLate is told of reads that are being sent. The caller holds s.mu.
func (s *session) watchForLate(now time.Duration) {
	if s.lateness.due == 0 {
		s.lookForLateIn(s.lateness.limit(), now)
	}
}

func (s *session) lookForLateIn(wait, now time.Duration) {
	l := &s.lateness
	if l.due = now + wait; l.timer == nil {
		l.timer = time.AfterFunc(wait, s.lookForLate)
	} else {
		l.timer.Reset(wait)
	}
}

// noteAnswers is told of a batch's waiters, of which some may be nil. The caller holds s.mu.
func (s *session) noteAnswers(waiters []*waiter, now time.Duration) {
	l := &s.lateness
	if l.heard = now; s.stalled.Load() {
		s.stalled.Store(false)
	}
	if len(waiters) > 0 && waiters[0] != nil && waiters[0].mayHedge {
		l.note(waiters[0].left, now)
	}
	if l.due != 0 && s.sent.count() == 0 {
		l.due = 0
		l.timer.Stop()
	}
}

func (s *session) lookForLate() {
	r, l := s.link.router, &s.lateness
	s.stream.Socket.Poll() // Answers may have come while this process had no time for them.
	s.mu.Lock()
	defer s.mu.Unlock()
	now, limit := r.mono(), l.limit()
	if l.due == 0 || now < l.due {
		return
	}
	// A process that stood still may have kept its requests or their answers itself.
	if now > l.due+limit {
		s.lookForLateIn(limit, now)
		return
	}
	l.due = 0
	oldest := now + 1
	for _, w := range s.sent.all {
		switch {
		case !w.mayHedge || w.isLate:
		case now < w.left+limit:
			oldest = min(oldest, w.left)
		default:
			w.warn()
			if l.heard < w.left {
				s.stalled.Store(true)
			}
		}
	}
	if oldest <= now {
		s.lookForLateIn(max(oldest+limit-now, limit/2), now)
	}
}

// warnIfStalled is for a copy that is about to be queued.
func (s *session) warnIfStalled(w *waiter) {
	if w.mayHedge && s.stalled.Load() {
		w.warn()
	}
}

// warn tells a copy's caller that it is late. Whoever calls it has the copy, and has not given it its reply.
func (w *waiter) warn() {
	w.isLate = true
	w.ended <- late
}

func (s *session) hearOfHedges(taken bool) {
	if s.takesHedges.Load() != taken {
		s.takesHedges.Store(taken)
		s.link.router.hedger.on.Store(taken)
	}
}
