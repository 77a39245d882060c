package admission

import (
	"context"
	"sync"
)

const (
	// MaxStarted bounds a Starter's goroutines. Those that wait for a failover leave room for a while to those that need not.
	MaxStarted = 16 << 10
	// It starts no more than startsPerLap before all of those have had a turn. So many fit in one processor's own run queue.
	startsPerLap = 64
)

// Starter starts goroutines no faster than the process runs them, and no more than MaxStarted at once. So what
// a program is offered beyond that waits before it has cost a stack. It is safe for concurrent use.
type Starter struct {
	running chan struct{}
	// turn is held while a goroutine is started, and guards starts.
	turn      chan struct{}
	starts    int
	unstarted sync.WaitGroup
}

// NewStarter returns a Starter with no goroutines.
func NewStarter() *Starter {
	return &Starter{running: make(chan struct{}, MaxStarted), turn: make(chan struct{}, 1)}
}

// Go waits for room, and runs fn on a new goroutine with a context that IsPaced. It reports false if ctx ended first.
func (s *Starter) Go(ctx context.Context, fn func(context.Context)) bool {
	if !acquire(ctx, s.turn) {
		return false
	}
	defer func() { <-s.turn }()
	if s.starts++; s.starts%startsPerLap == 0 {
		s.unstarted.Wait()
	}
	if !acquire(ctx, s.running) {
		return false
	}
	s.unstarted.Add(1)
	go s.run(context.WithValue(ctx, pacedKey{}, true), fn)
	return true
}

func (s *Starter) run(ctx context.Context, fn func(context.Context)) {
	defer func() { <-s.running }()
	s.unstarted.Done()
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
