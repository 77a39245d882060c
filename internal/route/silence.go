package route

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/probe"
)

// Silence is counted in ticks, not read off a clock, so that a router which was itself paused does
// not blame its nodes.
const (
	tickEvery = 100 * time.Millisecond
	// After silentTicks without an answer to a ping, a node gets no new calls and loses those it has.
	silentTicks = 4
	// After deadTicks, its connection is replaced.
	deadTicks = 60
	// A link with no calls is pinged this often.
	idleTicks = 20
	// A request may take a tick for this many bytes to cross the network.
	bytesPerTick = 1 << 20
)

var probeSilent = probe.New("node_fell_silent")

// patience is how many ticks of silence a call bears. It grows each time that the call gives up on a
// node, so a network that is merely slow cannot keep it from ever finishing.
func patience(size, silences int) int { return silentTicks<<min(silences, 4) + size/bytesPerTick }

// watchLinks is the router's one timer. Calls have none of their own.
func (r *Router) watchLinks(ctx context.Context) {
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	var offsets []int64
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		offsets = offsets[:0]
		for _, l := range *r.links.Load() {
			if s := l.session.Load(); s != nil {
				if s.tick() {
					_ = s.conn.Close() // ends the stream, and with it the session
				}
				offsets = append(offsets, l.clockOffset.Load())
			}
		}
		if len(offsets) > 0 {
			slices.Sort(offsets) // the median, so that one bad clock does not lead
			r.clockOffset.Store(offsets[len(offsets)/2])
		}
	}
}

// tick pings a node that has gone quiet, and takes calls away from one that stays so. It reports
// whether the connection should be given up.
func (s *session) tick() (dead bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.heard.Swap(false):
		s.quiet, s.idle = 0, 0
		s.silent.Store(false)
	case s.quiet > 0:
		if s.quiet++; s.quiet >= silentTicks {
			s.giveUp()
		}
	case len(s.waiters) > 0 || len(s.watchers) > 0 || s.idle >= idleTicks:
		s.quiet = 1
		b := s.openBatch()
		b.data = appendPing(b.data)
		signal(s.queued)
	default:
		s.idle++
	}
	return s.quiet >= deadTicks && len(s.waiters) == 0
}

func (s *session) giveUp() {
	if !s.silent.Swap(true) {
		probeSilent.Hit()
	}
	for id, w := range s.waiters {
		if s.quiet >= w.patience {
			delete(s.waiters, id)
			w.replies <- reply{err: s.link.errorf("does not answer"), sent: true, silent: true}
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
	return ctx, func() {
		cancel()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watchers, id)
	}
}
