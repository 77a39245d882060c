package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// A flush waits to grow until narrowHold after the last, or wideHold if that went to wideFlush nodes or
	// more. Each of those gets a packet, however few calls it carries.
	narrowHold = 2 * time.Millisecond
	wideHold   = 4 * time.Millisecond
	wideFlush  = 8
	// After a flush of so many cheap calls, a client leaves a gap unasked. Fewer are often callers that wait for each other, and lose by it.
	busyFlush = 100
	// A program that has time to spare sees its timers only this often. Calls that those begin look so much earlier than they are.
	timerGrain = time.Millisecond
)

// batcher sends what a router's sessions have queued.
//
// They all send together, since only the router as a whole can tell that it is busy: among a hundred
// nodes none ever has a crowd of its own, and callers that come straight back go to other nodes than before.
// A busy node with many routers also asks for a gap between flushes, since only it can see them all.
type batcher struct {
	pacer  *pace.Pacer
	relays *relays
	queued atomic.Int64 // calls since the last flush
	// lastAdded is when the last one came.
	lastAdded atomic.Int64
	// steady says that another flush will follow within a few milliseconds.
	steady atomic.Bool

	mu  sync.Mutex
	due []*session
}

// add counts a call that s has queued, and that is its first since it last sent if first is set.
func (r *batcher) add(s *session, first bool, now time.Duration) {
	if first {
		r.mu.Lock()
		r.due = append(r.due, s)
		r.mu.Unlock()
	}
	r.lastAdded.Store(int64(now))
	r.pacer.Added(int(r.queued.Add(1)))
}

func (r *batcher) run(ctx context.Context) {
	var due []*session
	var gaps pace.Gaps
	// idleGap is the gap that crowded nodes asked for, if the last one left nothing to do.
	var idleGap time.Duration
	for last := 0; r.pacer.Wait(ctx.Done()); {
		// A slow handle has no calls to put together. But its packet can come with all the others', and so wake no thread.
		if idleGap > 0 {
			time.Sleep(time.Until(time.Now().Truncate(idleGap).Add(idleGap)))
		}
		// A node with time to spare answers so quickly that the pacer alone would never see a crowd.
		if s := r.first(); last < pace.Crowd && !r.steady.Load() && s != nil && s.unanswered() >= pace.Crowd {
			r.pacer.Hold(s.answered)
		}
		r.pacer.Taken(int(r.queued.Load()))
		last = int(r.queued.Swap(0))
		r.mu.Lock()
		due, r.due = r.due, due[:0]
		r.mu.Unlock()
		hold, wide := narrowHold, len(due) >= wideFlush
		if wide {
			hold = wideHold
		}
		var gap, now time.Duration
		for _, s := range due {
			gap, now = max(gap, time.Duration(s.gap.Load())), s.link.router.mono()
		}
		if last >= busyFlush && len(due) > 0 && due[0].link.router.cheap.Load() {
			gap = max(gap, narrowHold)
		}
		if !gaps.Worthwhile(now) {
			gap = 0
		}
		r.relays.noteRound(now, last, gaps.Worthwhile(now))
		r.steady.Store(wide || gap > 0)
		for _, s := range due {
			// So many writes in a row would make the last ones late.
			if wide {
				s.flushSoon()
			} else {
				s.flush()
			}
		}
		r.pacer.Share(len(due), hold)
		if idleGap = 0; gap > 0 {
			if idle := r.leaveGap(&gaps, now, gap, due); idle && due[0].crowded.Load() {
				idleGap = gap
			}
		}
		clear(due)
	}
}

// leaveGap waits after a flush, and reports whether a client that mostly reads was then left with nothing to do.
// Writers get no benefit of the doubt, since those that wait for each other's locks come late in a gap too.
func (r *batcher) leaveGap(gaps *pace.Gaps, began, gap time.Duration, flushed []*session) (idle bool) {
	router := flushed[0].link.router
	filled := r.pacer.Pause(gap)
	calls, reading := r.underWay(router, flushed), router.reading.Load()
	if filled {
		lastAdded, ended := time.Duration(r.lastAdded.Load()), router.mono()
		if reading {
			lastAdded = min(lastAdded+min(timerGrain, gap/3), ended)
		}
		gaps.Left(began, lastAdded, ended, calls)
	} else if idle = calls == 0 && reading; idle {
		gaps.Idle()
	}
	return idle
}

// underWay counts the calls that are queued or unanswered. Among many nodes, it asks only those of the last flush.
func (r *batcher) underWay(router *Router, flushed []*session) int {
	calls, links := int(r.queued.Load()), *router.links.Load()
	if len(links) >= wideFlush {
		for _, s := range flushed {
			calls += s.unanswered()
		}
		return calls
	}
	for _, l := range links {
		if s := l.up(); s != nil {
			calls += s.unanswered()
		}
	}
	return calls
}

func (r *batcher) first() *session {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.due) == 0 {
		return nil
	}
	return r.due[0]
}
