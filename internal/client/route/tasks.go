package route

import (
	"context"
	"sync"
)

// Tasks is a set of goroutines that end together. Unlike a bare sync.WaitGroup, it lets Go race
// with Close.
type Tasks struct {
	ctx     context.Context
	cancel  context.CancelFunc
	mu      sync.RWMutex
	running sync.WaitGroup
}

// NewTasks returns an empty set.
func NewTasks() *Tasks {
	ctx, cancel := context.WithCancel(context.Background())
	return &Tasks{ctx: ctx, cancel: cancel}
}

// Context ends at Close.
func (t *Tasks) Context() context.Context { return t.ctx }

// Go starts a task, whose context ends at Close. After Close it does nothing and returns false.
func (t *Tasks) Go(task func(context.Context)) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Go(func() { task(t.ctx) })
	return true
}

// Close ends the tasks and waits for them.
func (t *Tasks) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.running.Wait()
}
