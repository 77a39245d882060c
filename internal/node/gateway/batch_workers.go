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
	ctx  context.Context
	work chan func()

	mu      sync.Mutex // orders the start of a goroutine before stop
	running sync.WaitGroup
	// count is how many goroutines there are. While there are some, dismissing is set.
	count      int
	dismissing *time.Timer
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
	w.count++
	if w.dismissing == nil {
		w.dismissing = time.AfterFunc(dismissEvery, w.dismiss)
	}
	w.running.Go(func() {
		for work != nil {
			work()
			select {
			case work = <-w.work:
			case <-w.ctx.Done():
				return
			}
		}
	})
}

func (w *workers) dismiss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; w.count > 0 && w.ctx.Err() == nil; w.count-- {
		select {
		case w.work <- nil:
		default:
			w.dismissing.Reset(dismissEvery)
			return
		}
	}
	w.dismissing = nil
}

// stop waits for all work. The stream must have ended.
func (w *workers) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running.Wait()
}
