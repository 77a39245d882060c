package retry

import (
	"context"
	"time"
)

// Work that has only just begun gets the least patience, and none gets more than the most.
const leastPatience, mostPatience = time.Minute, 15 * time.Minute

// Watcher is told how long work fares. It must be safe for concurrent use.
type Watcher interface {
	// Failed is told of an attempt that is to be made again, and Recovered that such a one has succeeded.
	Failed(error)
	Recovered()
	// Moved is told that some small part of the work is done.
	Moved()
}

type unwatched struct{}

func (unwatched) Failed(error) {}
func (unwatched) Recovered()   {}
func (unwatched) Moved()       {}

type (
	beganKey   struct{}
	limitKey   struct{}
	watcherKey struct{}
)

// LongWork marks a context as that of work which nobody should have to start again for a passing outage, such as a
// job. It changes nothing in one that is marked already.
func LongWork(ctx context.Context) context.Context {
	if IsLongWork(ctx) {
		return ctx
	}
	return context.WithValue(ctx, beganKey{}, time.Now())
}

// IsLongWork reports whether a context comes from LongWork.
func IsLongWork(ctx context.Context) bool { return ctx.Value(beganKey{}) != nil }

// WithPatience lowers the patience of a part of long work.
func WithPatience(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, limitKey{}, min(limit, limitOf(ctx)))
}

func limitOf(ctx context.Context) time.Duration {
	if limit, lowered := ctx.Value(limitKey{}).(time.Duration); lowered {
		return limit
	}
	return mostPatience
}

// Optional is for a part that long work can do without. It gets none of the work's patience, and its failures are not the work's.
func Optional(ctx context.Context) context.Context { return Watch(WithPatience(ctx, 0), unwatched{}) }

// PatienceOf returns how long an outage that begins now is worth waiting out: a minute, plus a quarter of the time that
// the work has taken, up to its limit. It is zero unless the context comes from LongWork.
func PatienceOf(ctx context.Context) time.Duration {
	began, marked := ctx.Value(beganKey{}).(time.Time)
	if !marked {
		return 0
	}
	return min(leastPatience+time.Since(began)/4, limitOf(ctx))
}

// Watch has a watcher told of the work that is done under the new context.
func Watch(ctx context.Context, w Watcher) context.Context {
	return context.WithValue(ctx, watcherKey{}, w)
}

// WatcherOf returns a context's watcher, or one that does nothing.
func WatcherOf(ctx context.Context) Watcher {
	if w, watched := ctx.Value(watcherKey{}).(Watcher); watched {
		return w
	}
	return unwatched{}
}
