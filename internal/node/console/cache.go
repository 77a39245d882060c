package console

import (
	"cmp"
	"context"
	"sync"
	"time"
)

const (
	// A page waits this long for a load, and then shows the result of the one before as stale.
	pagePatience = 1500 * time.Millisecond
	loadTimeout  = 2 * time.Minute
	// A result is used for restFactor times as long as it took to load, within bounds.
	restFactor = 10
	minRest    = time.Second
	maxRest    = 10 * time.Second
)

// cache holds the results of dear reads, so that open browsers, however many, cause one at a time.
type cache[T any] struct {
	load   func(ctx context.Context, key string) (T, error)
	ctx    context.Context
	cancel context.CancelFunc
	loads  sync.WaitGroup

	mu      sync.Mutex
	entries map[string]*entry[T]
}

type entry[T any] struct {
	result[T]
	due time.Time
	// loading is closed when the load under way ends. It is nil if there is none.
	loading chan struct{}
	began   time.Time
}

// result is one load's. It is zero until the first has ended.
type result[T any] struct {
	Value  T
	Err    error
	loaded time.Time
	// Waited is how long a newer load has been under way, if one is.
	Waited time.Duration
	// worked is when a load last succeeded, and failing when the first of those since began.
	worked, failing time.Time
}

// Failing returns for how long every load has failed.
func (r result[T]) Failing() time.Duration { return time.Since(r.failing) }

// SinceItWorked returns how long ago a load last succeeded, or zero if none has.
func (r result[T]) SinceItWorked() time.Duration {
	if r.worked.IsZero() {
		return 0
	}
	return time.Since(r.worked)
}

// Stale reports whether the result is past its time, and must not be shown as the present.
func (r result[T]) Stale() bool { return r.Waited > 0 }

// Pending reports whether there is nothing to show yet.
func (r result[T]) Pending() bool { return r.loaded.IsZero() }

// Age returns how long ago the load ended.
func (r result[T]) Age() time.Duration { return time.Since(r.loaded) }

func newCache[T any](load func(context.Context, string) (T, error)) *cache[T] {
	c := &cache[T]{load: load, entries: map[string]*entry[T]{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *cache[T]) get(ctx context.Context, key string) result[T] {
	e, loading := c.refresh(key)
	if loading != nil {
		select {
		case <-loading:
		case <-time.After(pagePatience):
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	shown := e.result
	if loading != nil && e.loading == loading {
		shown.Waited = max(time.Since(e.began), 1)
	}
	return shown
}

// refresh starts a load if one is due.
func (c *cache[T]) refresh(key string) (*entry[T], <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil {
		e = &entry[T]{}
		c.entries[key] = e
	}
	if e.loading == nil && !time.Now().Before(e.due) && c.ctx.Err() == nil {
		e.loading, e.began = make(chan struct{}), time.Now()
		c.loads.Go(func() { c.fill(e, key) })
	}
	return e, e.loading
}

func (c *cache[T]) fill(e *entry[T], key string) {
	ctx, cancel := context.WithTimeout(c.ctx, loadTimeout)
	defer cancel()
	began := time.Now()
	value, err := c.load(ctx, key)
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	close(e.loading)
	latest := result[T]{Value: value, Err: err, loaded: now, worked: now}
	if err != nil {
		latest.worked, latest.failing = e.worked, cmp.Or(e.failing, began)
	}
	*e = entry[T]{result: latest, due: now.Add(min(max(restFactor*now.Sub(began), minRest), maxRest))}
}

func (c *cache[T]) close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.loads.Wait()
}
