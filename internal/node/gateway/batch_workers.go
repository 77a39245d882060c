package gateway

import (
	"context"
	"sync"
	"time"
)

// workerIdle is how long a goroutine waits for more work, at least.
const workerIdle = time.Second

// workers runs a stream's calls on goroutines that keep their stacks. Growing a new one costs more than a small call.
type workers struct {
	ctx  context.Context
	work chan func()

	mu      sync.Mutex // orders the start of a goroutine before stop
	running sync.WaitGroup
}

func newWorkers(ctx context.Context) *workers { return &workers{ctx: ctx, work: make(chan func())} }

// run does not wait, unless the stream has ended. Then work ends at once.
func (w *workers) run(work func()) {
	select {
	case w.work <- work:
		return
	default:
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() != nil {
		work()
		return
	}
	w.running.Go(func() {
		work()
		w.serve()
	})
}

func (w *workers) serve() {
	idle := time.NewTicker(workerIdle)
	defer idle.Stop()
	for used := true; ; {
		select {
		case work := <-w.work:
			work()
			used = true
		case <-idle.C:
			if !used {
				return
			}
			used = false
		case <-w.ctx.Done():
			return
		}
	}
}

// stop waits for all work. The stream must have ended.
func (w *workers) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running.Wait()
}
