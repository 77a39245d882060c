package route

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// Silence is counted in ticks, not read off a clock, so that a router which was itself paused does
// not blame its nodes.
const (
	tickEvery = 100 * time.Millisecond
	// After silentTicks without an answer to a ping, a node gets no new calls and loses those it has.
	silentTicks = 4
	// After deadTicks, its connection is replaced.
	deadTicks = 60
	// A link with no calls is pinged every idleTicks, and more rarely once it has had none for unusedTicks.
	idleTicks   = 20
	unusedTicks = 300
	rareTicks   = 200
	// A node whose disk hangs still answers pings, so a request is also sent again once it is overdue.
	overdueTicks = 25
	importTicks  = 600
	sweepTicks   = 5
	// A node whose links all have nothing to wait for takes this many ticks as one.
	restTicks = 10
	// A request may take a tick for this many bytes to cross the network.
	bytesPerTick = 1 << 20
)

var (
	probeSilent  = probe.New("node_fell_silent")
	probeOverdue = probe.New("request_overdue")
)

// patience is how many ticks a call waits for one copy of its request.
type patience struct {
	silence int // while the node says nothing
	answer  int // in any case
}

// patienceFor doubles each time that the call has given up on a node, so a network or a disk that is
// merely slow cannot keep it from ever finishing.
func patienceFor(req *wire.Request, size, silences int) patience {
	answer := overdueTicks
	if req.ImportStep != nil {
		answer = importTicks
	}
	doublings, transfer := min(silences, 4), size/bytesPerTick
	return patience{silence: silentTicks<<doublings + transfer, answer: answer<<doublings + 10*transfer}
}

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
		resting = r.node != nil
		offsets = offsets[:0]
		late := 0
		for _, l := range *r.links.Load() {
			if s := l.session.Load(); s != nil {
				waiting, dead := s.tick(passed)
				if dead {
					s.stream.Close() // and with it the session
				}
				resting = resting && !waiting
				offsets, late = append(offsets, l.clockOffset.Load()), late+s.late()
			}
		}
		if r.node == nil {
			r.overload.tick(late)
		}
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
	calls := len(s.sent) > 0 || len(s.watchers) > 0
	if s.ticks++; s.ticks%sweepTicks == 0 {
		s.sweep()
	}
	switch {
	case s.heard.Swap(false):
		s.quiet, s.idle = 0, 0
		s.silent.Store(false)
	case s.quiet > 0:
		if s.quiet++; s.quiet >= silentTicks {
			s.giveUp()
		}
	case calls || s.idle >= s.pingEvery():
		s.quiet = 1
		s.ping.Store(true)
		s.flush()
	default:
		s.idle += passed
	}
	return calls || s.quiet > 0, s.quiet >= deadTicks && len(s.sent) == 0
}

func (s *session) pingEvery() int {
	if s.unused > unusedTicks {
		return rareTicks
	}
	return idleTicks
}

// use notes a call on the session's gRPC connection.
func (s *session) use() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unused = 0
}

func (s *session) sweep() {
	for id, w := range s.sent {
		if s.ticks-w.sentAt > w.patience.answer {
			probeOverdue.Hit()
			delete(s.sent, id)
			w.replies <- reply{err: s.link.errorf("has not answered"), sent: true, silent: true}
		}
	}
}

func (s *session) giveUp() {
	if !s.silent.Swap(true) {
		probeSilent.Hit()
	}
	err := s.link.errorf("does not answer")
	s.failQueue(err)
	for id, w := range s.sent {
		if s.quiet >= w.patience.silence {
			delete(s.sent, id)
			w.replies <- reply{err: err, sent: true, silent: true}
		}
	}
	for _, cancel := range s.watchers {
		cancel()
	}
}

// watch returns a context, for a plain gRPC call, that ends if the node falls silent.
func (s *session) watch(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastID++
	id := s.lastID
	s.watchers[id] = cancel
	pace.Signal(s.link.router.used)
	return ctx, func() {
		cancel()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watchers, id)
	}
}
