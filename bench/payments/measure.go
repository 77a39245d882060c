package payments

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// window counts the commits that end within it. Latencies and attempts also cover the calls still open at its end.
type window struct {
	from, until time.Time

	mu                sync.Mutex
	took              []time.Duration
	commits, attempts int
}

func newWindow(after, length time.Duration) *window {
	return &window{from: time.Now().Add(after), until: time.Now().Add(after + length)}
}

func (w *window) time(ctx context.Context, do call, caller int, deadline time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	began := time.Now()
	attempts, err := do(ctx, caller)
	if now := time.Now(); err == nil && now.After(w.from) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.took, w.attempts = append(w.took, now.Sub(began)), w.attempts+attempts
		if now.Before(w.until) {
			w.commits++
		}
	}
	return err
}

func (w *window) rate() float64 { return float64(w.commits) / w.until.Sub(w.from).Seconds() }

func (w *window) String() string {
	if len(w.took) == 0 {
		return "no commits"
	}
	slices.Sort(w.took)
	return fmt.Sprintf("%6.0f commits/s, p99 %7.1f ms, %5.2f attempts each",
		w.rate(), w.took[len(w.took)*99/100].Seconds()*1000, float64(w.attempts)/float64(len(w.took)))
}

func (r *run) measure(ctx context.Context, label string, do call) error {
	var peak float64
	for _, callers := range r.Callers {
		w, err := r.closedLoop(ctx, do, callers)
		if err != nil {
			return err
		}
		fmt.Printf("%s %5d callers   %v\n", label, callers, w)
		peak = max(peak, w.rate())
	}
	if offered := r.Overload * peak; offered > 0 {
		w := r.openLoop(ctx, do, offered)
		fmt.Printf("%s %5.0f/s offered %v, %3.0f%% of its peak\n", label, offered, w, 100*w.rate()/peak)
	}
	return ctx.Err()
}

// closedLoop has each caller make one call after another. None may fail.
func (r *run) closedLoop(ctx context.Context, do call, callers int) (*window, error) {
	w := newWindow(r.Duration/5, r.Duration)
	var group errgroup.Group
	if r.Faults {
		ctx, cancel := context.WithDeadline(ctx, w.until)
		defer cancel()
		group.Go(func() error {
			time.Sleep(time.Until(w.from))
			return r.store.disturb(ctx)
		})
	}
	for caller := range callers {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(w.until) {
				err = w.time(ctx, do, caller, time.Minute)
			}
			return err
		})
	}
	return w, group.Wait()
}

// openLoop begins calls at a rate, however many are open. It counts only once the queues have had time to fill.
func (r *run) openLoop(ctx context.Context, do call, rate float64) *window {
	w := newWindow(r.Deadline*3/2, r.Duration)
	var calls sync.WaitGroup
	for n, began := 0, time.Now(); time.Now().Before(w.until) && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for due := int(rate * time.Since(began).Seconds()); n < due; n++ {
			caller := n
			calls.Go(func() { _ = w.time(ctx, do, caller, r.Deadline) }) // Most are meant to fail.
		}
	}
	calls.Wait()
	return w
}
