package mvcc

import (
	"sync"
	"sync/atomic"
	"time"
)

// A flush of scattered writes, however few, makes a file across the whole key space, and every few
// of those make Pebble rewrite the level below. So the flushes that files need are shared and paced.
const (
	// scatteredVersions is how many unflushed versions make a flush worth pacing.
	scatteredVersions = 64
	// pausePerMiB is about what compacting takes, which keeps that to a quarter of a core.
	pausePerMiB  = 10 * time.Millisecond
	longestPause = 500 * time.Millisecond
)

type flushes struct {
	// versions counts those that batches have written since the last call of Flush.
	versions atomic.Int64
	// failure is completed, and replaced, each time a flush fails.
	failure atomic.Pointer[result]

	mu sync.Mutex
	// next is the shared flush that has not begun yet, if any, and last is when the one before began.
	next *result
	last time.Time
}

type result struct {
	done chan struct{}
	err  error
}

func newResult() *result { return &result{done: make(chan struct{})} }

func (r *result) complete(err error) {
	r.err = err
	close(r.done)
}

func (f *flushes) failed(err error) { f.failure.Swap(newResult()).complete(err) }

// Flush makes everything committed before the call durable.
func (e *Engine) Flush() error {
	e.flushes.versions.Store(0)
	failure := e.flushes.failure.Load()
	flushed, err := e.db.AsyncFlush()
	if err == nil {
		// Pebble retries a failed flush for ever, so waiting for it alone could hang.
		select {
		case <-flushed:
		case <-failure.done:
			err = failure.err
		}
	}
	return diskError("flushing the store", err)
}

// sharedFlush is Flush, after some pauses in which other callers can join it.
func (e *Engine) sharedFlush(pauses int) error {
	f := &e.flushes
	f.mu.Lock()
	flush, last := f.next, f.last
	if flush != nil {
		f.mu.Unlock()
		<-flush.done
		return flush.err
	}
	flush = newResult()
	f.next = flush
	f.mu.Unlock()

	if f.versions.Load() >= scatteredVersions {
		time.Sleep(time.Until(last.Add(min(time.Duration(pauses)*e.flushPause(), longestPause))))
	}
	f.mu.Lock()
	f.next, f.last = nil, time.Now()
	f.mu.Unlock()
	flush.complete(e.Flush())
	return flush.err
}

// flushPause grows with what a compaction out of level 0 would rewrite.
func (e *Engine) flushPause() time.Duration {
	var size int64
	for i, level := range e.db.Metrics().Levels {
		if size += level.TablesSize; i > 0 && level.TablesSize > 0 {
			break
		}
	}
	return time.Duration(size>>20) * pausePerMiB
}
