package kvservice

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Workers that have taken nothing from their queue for this long are stuck on the disk.
const stuckAfter = 500 * time.Millisecond

// workers runs admitted work that may wait for the disk. Admission bounds its queues.
type workers struct {
	// allowed, if set, returns how many may work at once. It is at least one.
	allowed func() int

	queued    atomic.Int64
	lastTaken atomic.Int64 // when work was last taken, or none was waiting
	mono      func() time.Duration

	mu             sync.Mutex
	wanted         sync.Cond
	first, rest    []func()
	count, working int
	closed         bool
}

func (w *workers) start(s *Server, count int) {
	w.wanted.L, w.mono, w.count = &w.mu, s.mono, count
	context.AfterFunc(s.tasks.Context(), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.closed = true
		w.wanted.Broadcast()
	})
	for range count {
		s.tasks.Go(func(context.Context) {
			for work := w.next(false); work != nil; work = w.next(true) {
				work()
			}
		})
	}
}

// add queues work. What is to go first passes the rest.
func (w *workers) add(work func(), first bool) {
	w.mu.Lock()
	if w.queued.Add(1) == 1 {
		w.lastTaken.Store(int64(w.mono()))
	}
	if first {
		w.first = append(w.first, work)
	} else {
		w.rest = append(w.rest, work)
	}
	w.mu.Unlock()
	w.wanted.Signal()
}

func (w *workers) busy() bool { return w.queued.Load() > 0 }

// full reports whether work waits for more than a worker's waking.
func (w *workers) full() bool {
	if !w.busy() {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return int(w.queued.Load()) > w.count-w.working
}

func (w *workers) stuck() bool {
	return w.busy() && w.mono()-time.Duration(w.lastTaken.Load()) > stuckAfter
}

// next waits for work, and returns nil once the server is closed.
func (w *workers) next(finished bool) (work func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if finished {
		w.working--
	}
	for !w.closed && !w.mayTake() {
		w.wanted.Wait()
	}
	if w.closed {
		return nil
	}
	queue := &w.rest
	if len(w.first) > 0 {
		queue = &w.first
	}
	work, (*queue)[0] = (*queue)[0], nil
	if len(*queue) == 1 {
		*queue = (*queue)[:0] // keeps its room
	} else {
		*queue = (*queue)[1:]
	}
	w.working++
	if w.queued.Add(-1) > 0 {
		w.lastTaken.Store(int64(w.mono()))
	}
	if w.allowed != nil && w.mayTake() {
		w.wanted.Signal() // more may have been allowed
	}
	return work
}

func (w *workers) mayTake() bool { return w.busy() && (w.allowed == nil || w.working < w.allowed()) }
