package ledger

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"
)

// RunCallers is a closed loop: each of so many callers sends its next request once it has the answer to its last.
// A request's latency counts from when it was sent, so a slow store shows in the rate.
func (l *Ledger) RunCallers(ctx context.Context, callers int, duration time.Duration) Result {
	t := &Traffic{ledger: l, started: time.Now()}
	t.stoppedAt.Store(int64(duration))
	// Tallies are large, so callers share them.
	for range min(callers, runtime.GOMAXPROCS(0)) {
		t.lanes = append(t.lanes, &lane{Traffic: t, result: newResult()})
	}
	var running sync.WaitGroup
	for i := range callers {
		random := rand.New(rand.NewPCG(l.seed, uint64(l.share.Index)<<32+l.runs.Add(1)))
		ln, c := t.lanes[i%len(t.lanes)], client{Ledger: l, store: l.clients[i%len(l.clients)]}
		running.Go(func() {
			for now := time.Now(); now.Sub(t.started) < duration && ctx.Err() == nil; now = time.Now() {
				r := l.draw(random, now)
				ended := ln.outcomeOf(r, c.do(ctx, r))
				ln.mu.Lock()
				ln.count(ended)
				ln.mu.Unlock()
			}
		})
	}
	running.Wait()
	var results []Result
	for _, ln := range t.lanes {
		ln.result.Duration = duration
		results = append(results, ln.result)
	}
	return Merge(results...)
}
