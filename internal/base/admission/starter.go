package admission

import (
	"context"
	"runtime"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// MaxStarted bounds a Starter's goroutines, but for up to MaxStalled that wait for a few nodes while the others keep up.
	MaxStarted = 16 << 10
	// MaxStalled is what 20,000 calls a second leave during a failover.
	MaxStalled = 64 << 10
	// A Tick keeps this share of the spare places at least, since a stalled call is not counted while it goes from node to node.
	sparesKept = 0.95
	// Once startsPerLap for each core have yet to run, it waits until all have had a turn. So many fit in one processor's own run queue.
	startsPerLap = 64
)

// Starter starts goroutines no faster than the process runs them, and only so many at once. So what
// a program is offered beyond that waits before it has cost a stack. It is safe for concurrent use.
type Starter struct {
	running chan struct{}
	// Once running is full, goroutines take spare places. One that ends offers its own to a caller that waits, through passed.
	spare, spareTaken atomic.Int64
	passed            chan struct{}
	// full says that a caller has found no place since the last Tick.
	full atomic.Bool
	// blocked counts the callers that wait for one.
	blocked atomic.Int64
	// unstarted may pass limit by one for each caller that is running at that moment.
	unstarted atomic.Int64
	limit     int64
	// Callers queue for turn only at the limit. Its holder sets draining while it waits for a token in drained.
	turn, drained chan struct{}
	draining      atomic.Bool
}

// NewStarter returns a Starter with no goroutines.
func NewStarter() *Starter {
	return &Starter{
		running: make(chan struct{}, MaxStarted), limit: int64(startsPerLap * runtime.GOMAXPROCS(0)),
		turn: make(chan struct{}, 1), drained: make(chan struct{}, 1), passed: make(chan struct{}),
	}
}

// Go waits for room, and runs fn on a new goroutine with a context that IsPaced. It reports false if ctx ended first.
func (s *Starter) Go(ctx context.Context, fn func(context.Context)) bool {
	spare, ok := s.takePlace(ctx)
	if !ok {
		return false
	}
	if !s.draining.Load() && s.unstarted.Load() < s.limit {
		s.unstarted.Add(1)
	} else if !s.awaitLap(ctx) {
		s.leavePlace(spare)
		return false
	}
	go s.run(context.WithValue(ctx, pacedKey{}, true), fn, spare)
	return true
}

// Tick gives each stalled call a spare place. Call it about ten times a second.
//
// Those places only keep callers from having to wait, so none is added while they wait all the same. Calls then come faster than
// they are served, and would gather at whichever node is the slowest, however many places there were.
func (s *Starter) Tick(stall Stall) {
	had, most := s.spare.Load(), int64(MaxStalled)
	if full := s.full.Swap(false); full || !stall.isPartial() {
		most = had
	}
	s.spare.Store(min(max(int64(stall.calls), int64(float64(had)*sparesKept)), most))
}

// Crowded reports whether a caller waits for a place, or has since the last Tick.
func (s *Starter) Crowded() bool { return s.full.Load() || s.blocked.Load() > 0 }

func (s *Starter) takePlace(ctx context.Context) (spare, ok bool) {
	if ctx.Err() != nil {
		return false, false
	}
	// Most calls find room, and need not have their context make its channel.
	select {
	case s.running <- struct{}{}:
		return false, true
	default:
	}
	if taken := s.spareTaken.Add(1); taken <= s.spare.Load() {
		return true, true
	}
	s.spareTaken.Add(-1)
	s.full.Store(true)
	s.blocked.Add(1)
	defer s.blocked.Add(-1)
	select {
	case s.running <- struct{}{}:
		return false, true
	case <-s.passed:
		return true, true
	case <-ctx.Done():
		return false, false
	}
}

func (s *Starter) leavePlace(spare bool) {
	if !spare {
		<-s.running
		return
	}
	if s.spareTaken.Load() <= s.spare.Load() {
		select {
		case s.passed <- struct{}{}:
			return
		default:
		}
	}
	s.spareTaken.Add(-1)
}

// awaitLap counts one more unstarted goroutine once there is room for it, unless ctx ends first.
func (s *Starter) awaitLap(ctx context.Context) bool {
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	defer func() { <-s.turn }()
	if s.unstarted.Load() >= s.limit {
		s.draining.Store(true)
		for s.unstarted.Load() > 0 {
			<-s.drained
		}
		s.draining.Store(false)
	}
	s.unstarted.Add(1)
	return true
}

func (s *Starter) run(ctx context.Context, fn func(context.Context), spare bool) {
	defer s.leavePlace(spare)
	if left := s.unstarted.Add(-1); left == 0 && s.draining.Load() {
		pace.Signal(s.drained)
	}
	fn(ctx)
}

type pacedKey struct{}

// IsPaced reports whether ctx is, or comes from, that of a Starter's goroutine.
func IsPaced(ctx context.Context) bool { return ctx.Value(pacedKey{}) != nil }
