package admission

import (
	"context"
	"runtime"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// MaxStarted bounds a Starter's goroutines. Those that wait for a failover leave room for a while to those that need not.
	MaxStarted = 16 << 10
	// Once startsPerLap for each core have yet to run, it waits until all have had a turn. So many fit in one processor's own run queue.
	startsPerLap = 64
)

// Starter starts goroutines no faster than the process runs them, and no more than MaxStarted at once. So what
// a program is offered beyond that waits before it has cost a stack. It is safe for concurrent use.
type Starter struct {
	running chan struct{}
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
		turn: make(chan struct{}, 1), drained: make(chan struct{}, 1),
	}
}

// Go waits for room, and runs fn on a new goroutine with a context that IsPaced. It reports false if ctx ended first.
func (s *Starter) Go(ctx context.Context, fn func(context.Context)) bool {
	if !acquire(ctx, s.running) {
		return false
	}
	if !s.draining.Load() && s.unstarted.Load() < s.limit {
		s.unstarted.Add(1)
	} else if !s.awaitLap(ctx) {
		<-s.running
		return false
	}
	go s.run(context.WithValue(ctx, pacedKey{}, true), fn)
	return true
}

// awaitLap counts one more unstarted goroutine once there is room for it, unless ctx ends first.
func (s *Starter) awaitLap(ctx context.Context) bool {
	if !acquire(ctx, s.turn) {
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

func (s *Starter) run(ctx context.Context, fn func(context.Context)) {
	defer func() { <-s.running }()
	if left := s.unstarted.Add(-1); left == 0 && s.draining.Load() {
		pace.Signal(s.drained)
	}
	fn(ctx)
}

func acquire(ctx context.Context, places chan<- struct{}) bool {
	if ctx.Err() != nil {
		return false
	}
	// Most calls find room, and need not have their context make its channel.
	select {
	case places <- struct{}{}:
		return true
	default:
	}
	select {
	case places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

type pacedKey struct{}

// IsPaced reports whether ctx is, or comes from, that of a Starter's goroutine.
func IsPaced(ctx context.Context) bool { return ctx.Value(pacedKey{}) != nil }
