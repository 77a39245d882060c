package gateway

import (
	"context"
	"sync"
	"time"
)

// dismissEvery is how often the idle goroutines end. A timer for each would cost every call two changes to it.
const dismissEvery = time.Second

// workers runs a stream's calls on goroutines that keep their stacks. Growing a new one costs more than a small call.
type workers struct {
	ctx     context.Context
	running sync.WaitGroup

	mu sync.Mutex // orders the start of a goroutine before stop
	// idle has what each idle goroutine waits on. The last goes first, since the processor's cache may still have its stack.
	idle []chan func()
	// count is how many goroutines there are. While there are some, dismissing is set.
	count      int
	dismissing *time.Timer
}

func newWorkers(ctx context.Context) *workers { return &workers{ctx: ctx} }

// run does not wait, unless the stream has ended. Then work ends at once.
func (w *workers) run(work func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch last := len(w.idle) - 1; {
	case last >= 0:
		w.idle[last] <- work
		w.idle = w.idle[:last]
	case w.ctx.Err() != nil:
		work()
	default:
		w.count++
		if w.dismissing == nil {
			w.dismissing = time.AfterFunc(dismissEvery, w.dismissIdle)
		}
		w.running.Go(func() {
			for next := make(chan func(), 1); work != nil; work = <-next {
				work()
				w.rest(next)
			}
		})
	}
}

// rest has next given more work, or closed.
func (w *workers) rest(next chan func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.idle = append(w.idle, next)
	if w.ctx.Err() != nil {
		w.dismiss()
	}
}

func (w *workers) dismissIdle() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dismiss()
	if w.count > 0 && w.ctx.Err() == nil {
		w.dismissing.Reset(dismissEvery)
	} else {
		w.dismissing = nil
	}
}

// dismiss needs mu.
func (w *workers) dismiss() {
	for _, next := range w.idle {
		close(next)
	}
	w.count, w.idle = w.count-len(w.idle), nil
}

// stop waits for all work. The stream must have ended.
func (w *workers) stop() {
	w.mu.Lock()
	w.dismiss()
	w.mu.Unlock()
	w.running.Wait()
}
