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
	// Callers that send their own calls leave one to the batcher after so many, for it to see whether they still should.
	ownSends = 32
)

// batcher sends what a router's sessions have queued.
//
// They all send together, since only the router as a whole can tell that it is busy: among a hundred
// nodes none ever has a crowd of its own, and callers that come straight back go to other nodes than before.
// A busy node with many routers also asks for a gap between flushes, since only it can see them all.
// Once its callers have proved to wait for their answers, a router holds nothing back. If they are too few to share
// packets they send their calls themselves, which spares each the wait for a goroutine.
type batcher struct {
	pacer  *pace.Pacer
	relays *relays
	queued atomic.Int64 // calls since the last flush
	// lastAdded is when the last one came.
	lastAdded atomic.Int64
	// steady says that another flush will follow within a few milliseconds.
	steady atomic.Bool
	// ownLeft is how many more calls their callers may send. It can fall below zero.
	ownLeft atomic.Int64

	mu  sync.Mutex
	due []*session
}

// add counts a call that s has queued, and that is its first since it last sent if first is set. The caller holds none of s's locks.
func (r *batcher) add(s *session, first bool, now time.Duration) {
	if r.ownLeft.Load() > 0 && r.ownLeft.Add(-1) >= 0 {
		s.flush()
		return
	}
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
	var company company
	// Each kind of wait has its own trial, so that a router which wrongly gives up its gaps still batches.
	var gaps pace.Gaps
	var holds pace.Holds
	for last, allowed := 0, 0; r.pacer.Wait(ctx.Done()); {
		// A node with time to spare answers so quickly that a crowd would never form.
		if s := r.first(); holds.Worthwhile() && last < pace.Crowd && !r.steady.Load() && s != nil && s.unanswered() >= pace.Crowd {
			holds.Held(r.pacer.Hold(s.answered))
		}
		r.pacer.Taken(int(r.queued.Load()))
		last = int(r.queued.Swap(0))
		r.mu.Lock()
		due, r.due = r.due, due[:0]
		r.mu.Unlock()
		if len(due) == 0 {
			continue
		}
		router := due[0].link.router
		now, hold, wide := router.mono(), narrowHold, len(due) >= wideFlush
		if wide {
			hold = wideHold
		}
		calls := last + allowed - int(max(r.ownLeft.Swap(0), 0))
		company.count(now, calls)
		gap, nodes := wantedGap(router, due, last), len(*router.links.Load())
		if !gaps.Worthwhile(now) || !company.expected(gap, 2*min(nodes, wideFlush)) {
			gap = 0
		}
		// A node's calls are the steps of many clients' requests, and come in the bursts of its rounds.
		if router.node == nil && gap == 0 {
			holds.Sent(now, calls)
		} else {
			holds = pace.Holds{}
		}
		r.relays.noteRound(now, last, !holds.CallersWait() && gaps.Worthwhile(now))
		r.steady.Store(wide && holds.Worthwhile() || gap > 0)
		if allowed = 0; holds.CallersWait() && !holds.Worthwhile() && due[0].unanswered() < pace.Crowd {
			allowed = ownSends
			r.ownLeft.Store(ownSends)
		}
		for _, s := range due {
			// So many writes in a row would make the last ones late.
			if wide {
				s.flushSoon()
			} else {
				s.flush()
			}
		}
		r.pacer.Share(len(due), hold)
		switch {
		case gap > 0:
			// Small batches share a node's waking if all routers send together. Crowds would only queue behind each other.
			if apart := company.expected(gap, pace.Crowd*nodes); r.pacer.Pause(gap, apart) {
				r.judge(&gaps, router, due, now, gap)
			}
		case holds.Worthwhile() && last >= pace.Crowd:
			holds.Held(r.pacer.Hold(nil))
		}
		clear(due)
	}
}

// wantedGap returns the gap that should follow a flush of some calls to the sessions, if the callers lose nothing by it.
func wantedGap(router *Router, flushed []*session, calls int) (gap time.Duration) {
	for _, s := range flushed {
		gap = max(gap, time.Duration(s.gap.Load()))
	}
	if calls >= busyFlush && router.cheap.Load() {
		gap = max(gap, narrowHold)
	}
	return gap
}

// judge tells the trial of a gap that has just taken its whole length.
func (r *batcher) judge(trial *pace.Gaps, router *Router, flushed []*session, began, length time.Duration) {
	lastAdded, ended := time.Duration(r.lastAdded.Load()), router.mono()
	// Writers get no benefit of the doubt, since those that wait for each other's locks come late in a gap too.
	if router.cheap.Load() {
		lastAdded = min(lastAdded+min(timerGrain, length/3), ended)
	}
	trial.Left(began, lastAdded, ended, r.underWay(router, flushed))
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
