package route

import "time"

// A session has one timer for all its reads that may be hedged, and tells the callers of those that are late.

const (
	// A read is late after lateFactor times what most answers take, but never before soonestLate.
	soonestLate = 2 * time.Millisecond
	lateFactor  = 2
	// What most take rises by a part in usualRise with each answer that is slower, and falls by one in usualFall otherwise. So
	// about one answer in seventeen is slower, by however much.
	usualRise, usualFall = 16, 256
)

// lateness is guarded by its session's mu.
type lateness struct {
	// usual last rose at rose.
	usual, rose time.Duration
	// heard is when the node's last batch came.
	heard time.Duration
	timer *time.Timer
	// due is when the timer fires, or zero.
	due time.Duration
}

func (l *lateness) limit() time.Duration { return max(soonestLate, lateFactor*l.usual) }

func (l *lateness) note(left, now time.Duration) {
	switch took := now - left; {
	case l.usual == 0:
		l.usual = max(took, soonestLate/lateFactor)
	case took <= l.usual:
		l.usual = max(l.usual-l.usual/usualFall, soonestLate/lateFactor)
	case left >= l.rose: // All the answers that one freeze has held up count as one.
		l.usual, l.rose = l.usual+l.usual/usualRise, now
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
