package pace

import (
	"context"
	"time"
)

// Places lets a few do something costly at a time. One who is slow is taken to be waiting, and must not hold up
// the others, so its place comes free by itself.
type Places struct {
	queue *Queue
	keep  time.Duration
}

// NewPlaces returns so many places, each of which is kept for a time at most.
func NewPlaces(count int, keep time.Duration) Places { return Places{NewQueue(count), keep} }

// Take waits for a place, in the order of a Queue, or returns ctx's error.
func (p Places) Take(ctx context.Context) (leave func(), err error) {
	if !p.queue.Enter(ctx, nil) {
		return nil, ctx.Err()
	}
	free := func() { p.queue.Leave(ctx.Err() != nil) }
	lapse := time.AfterFunc(p.keep, free)
	return func() {
		if lapse.Stop() {
			free()
		}
	}, nil
}
