package route

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// Silence is counted in ticks, not read off a clock, so that a router which was itself paused does
// not blame its nodes.
const (
	tickEvery = 100 * time.Millisecond
	// After silentTicks without an answer to a ping, a node gets no new calls and loses those it has.
	silentTicks = 4
	// A client gives a node that is far away up to mostLag more. Nodes give each other none, since a call's hops would add up.
	mostLag = 10
	// It may only have been paused, so it is pinged again after recheckTicks.
	recheckTicks = mostLag + silentTicks
	// After deadTicks, its connection is replaced.
	deadTicks = 60
	// A link with no calls is pinged every idleTicks, and more rarely once it has had none for unusedTicks.
	idleTicks   = 20
	unusedTicks = 30
	rareTicks   = 200
	// A node closes one that has had none for retireTicks, so that asking every node once costs nothing for long.
	retireTicks = 600
	sweepTicks  = 5
	// A read that has waited for a lock for lockTicks costs its node nothing, and gives its credit back.
	lockTicks = 2
	// So does any call after parkedTicks. Credit keeps queues shorter than that, so it waits for something else, such
	// as a failover, and must not hold up the calls that need not.
	parkedTicks = 4
	// A node whose links all have nothing to wait for takes this many ticks as one.
	restTicks = 10
	// A request may take a tick for this many bytes to cross the network.
	bytesPerTick = 1 << 20
)

var probeSilent = probe.New("node_fell_silent")

// patienceFor returns how many ticks a request waits for a node that says nothing. That doubles each time
// that the call has given up on a node, so a network that is merely slow cannot keep it from ever finishing.
func patienceFor(size, silences int) int { return silentTicks<<min(silences, 4) + size/bytesPerTick }

// watchLinks is the router's one timer. Calls have none of their own.
func (r *Router) watchLinks(ctx context.Context) {
	var offsets []int64
	for resting := false; ; {
		passed := 1
		if resting && r.rest(ctx) {
			passed = restTicks
		} else if !pace.Sleep(ctx, tickEvery) {
			return
		}
		if resting = r.node != nil; !resting {
			process.Check() // Answers that have come are also taken in first, so that no node is blamed for the client's own delay.
		}
		offsets = offsets[:0]
		var stall admission.Stall
		stall.Add(int(r.strays.came.Swap(0)), int(r.strays.waiting.Load()))
		for _, l := range *r.links.Load() {
			if s := l.session.Load(); s != nil {
				waiting, dead := s.tick(passed)
				if r.node != nil && !waiting && s.retire() {
					r.forget(l)
					dead = true
				}
				if dead {
					s.stream.Close() // and with it the session
				}
				resting = resting && !waiting
				offsets = append(offsets, l.clockOffset.Load())
				s.tickCredit(&stall)
			}
		}
		if n := r.local.Load(); n != nil {
			n.tick()
		}
		resting = r.backlog.tick(r.mono()) && resting
		if r.starter.Crowded() {
			r.searches.evictFromLost()
		}
		r.starter.Tick(stall)
		if len(offsets) > 0 {
			slices.Sort(offsets) // the median, so that one bad clock does not lead
			r.clockOffset.Store(offsets[len(offsets)/2])
		}
	}
}

// rest lets restTicks pass, or reports false as soon as a link is used.
func (r *Router) rest(ctx context.Context) bool {
	select {
	case <-time.After(pace.Coarse(restTicks * tickEvery)):
		return true
	case <-r.used:
	case <-ctx.Done():
	}
	return false
}

// tick pings a node that has gone quiet, and takes calls away from one that stays so. It reports whether an
// answer is awaited, and whether the connection should be given up. Ticks that passed in a rest
// bring the next ping nearer, but count against no node.
func (s *session) tick(passed int) (waiting, dead bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unused += passed
	calls := s.sent.count() > 0 || len(s.watchers) > 0 || s.stalled()
	s.ticks++
	if s.ticks%sweepTicks == 0 {
		s.sweep()
	}
	if calls && s.link.router.FoundSilent(s.link.store) {
		s.leaveFollower()
	}
	switch {
	case s.heard.Swap(false):
		// Only once all else has landed is what comes first sure to answer the ping.
		if s.link.router.node == nil && (s.quiet > 0 && s.idle >= recheckTicks || s.overdue() >= silentTicks) {
			s.lag = min(s.quiet-1, mostLag)
		}
		s.quiet, s.idle = 0, 0
		s.silent.Store(false)
	case s.quiet > 0:
		s.quiet++
		if s.overdue() >= silentTicks {
			s.giveUp()
		}
	case calls || s.idle >= s.pingEvery():
		s.quiet = 1
		s.ping.Store(true)
		s.flushSoon()
	default:
		s.idle += passed
	}
	return calls || s.quiet > 0, s.quiet >= deadTicks && s.sent.count() == 0
}

// leaveFollower gives back the brief requests that went to the node though it was not taken for their holder. No look
// covers those, and their range's other replicas can say as much.
func (s *session) leaveFollower() {
	s.failSent(reply{err: s.link.errorf("does not answer"), sent: true, outdated: true}, func(w *waiter) bool {
		return w.brief && w.to.route != nil && !w.to.isHolder()
	})
}

// overdue is for how many ticks the answer to a ping has been due.
func (s *session) overdue() int { return s.quiet - s.lag }

func (s *session) pingEvery() int {
	switch {
	case s.lag > 0:
		return recheckTicks
	case s.unused > unusedTicks:
		return rareTicks
	}
	return idleTicks
}

// retire reports whether the session has gone unused for so long that it is to be closed.
func (s *session) retire() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unused > retireTicks && s.conn.idle() {
		s.link.retired.Store(true)
	}
	return s.link.retired.Load()
}

// use notes a call on the session's gRPC connection, and reports false if it is too late for that.
func (s *session) use() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unused = 0
	return !s.link.retired.Load()
}

func (s *session) tickCredit(stall *admission.Stall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueMu.Lock()
	waiting := s.credit.tick()
	s.queueMu.Unlock()
	var parked admission.Weights
	for _, w := range s.sent.all {
		if w.reads {
			waiting[admission.Reads]++
		} else {
			waiting[admission.Writes]++
		}
		if age := s.ticks - w.sentAt; age >= parkedTicks || w.locks && age >= lockTicks {
			parked, w.weight = parked.Plus(w.weight), admission.Weights{}
		}
	}
	// Commits that lag would otherwise take all the places of the node's reads.
	for l, came := range s.callers.sinceLastTick() {
		stall.Add(came, waiting[l])
	}
	s.release(parked)
}

func (s *session) giveUp() {
	if !s.silent.Swap(true) {
		probeSilent.Hit()
	}
	err := s.link.errorf("does not answer")
	s.failQueue(err)
	s.failSent(reply{err: err, sent: true, silent: true}, func(w *waiter) bool { return s.overdue() >= w.patience })
	for _, cancel := range s.watchers {
		cancel()
	}
}

// watch returns a context, for a plain gRPC call, that ends if the node falls silent.
func (s *session) watch(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastWatcher++
	id := s.lastWatcher
	s.watchers[id] = cancel
	pace.Signal(s.link.router.used)
	return ctx, func() {
		cancel()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watchers, id)
	}
}
