package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	// fewFollowers is how many followers of one program each read for themselves.
	fewFollowers = 3
	// lightPages is the most pages in the period of a follower that asks the pool. One with more would hold up the others.
	lightPages = 8
	// checksAtOnce bounds a program's feeds that are asking stores. Thousands that resume together would use up the
	// nodes' calls, and then take the stores for silent.
	checksAtOnce = 64
	// nowPatience ends a shared call that nobody may be waiting for any more.
	nowPatience = 30 * time.Second
)

// A Pool lets the followers of one program share their requests. Its zero value is ready.
//
// A follower of a few quiet keys asks the pool for its next period, and waits. Twice a second the pool reads the keys of all
// who wait, and hands each its versions. It keeps nothing for anybody between two such rounds, so a slow consumer only misses some.
// The pool may also hand back nothing, for any reason, and the follower then reads that period by itself. So
// every error, and every wait for a range, stays with the followers that it concerns.
type Pool struct {
	// Waits is for the program's waits for single keys, which take no part in the rounds.
	Waits Waits

	followers atomic.Int64
	// askingNow is the call for the present that is under way, and askedNow counts those that have begun.
	askingNow singleflight.Group
	askedNow  atomic.Uint64

	mu      sync.Mutex
	waiting []*turn
	running bool
	checks  *semaphore.Weighted
}

// A turn is one follower's place in a round. Its reader belongs to the pool until done is signalled.
type turn struct {
	*reader
	done chan struct{}
	// until is the end of the period that versions are of, or zero if the follower must read for itself.
	until    hlc.Timestamp
	versions []rows.Entry
}

func (p *Pool) crowded() bool { return p != nil && p.followers.Load() > fewFollowers }

// now is Router.Now for followers that start together. A node may hold each such call for the bound on clock offsets.
// Only a call that began after this one will do, since the present is after every commit that the caller knows of.
func (p *Pool) now(ctx context.Context, router *route.Router) (hlc.Timestamp, error) {
	type answer struct{ call, now uint64 }
	ask := func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), nowPatience)
		defer cancel()
		call := p.askedNow.Add(1)
		now, err := router.Now(ctx)
		return answer{call, now}, err
	}
	for earlier := p.askedNow.Load(); ; {
		select {
		case result := <-p.askingNow.DoChan("", ask):
			if a := result.Val.(answer); a.call > earlier {
				return a.now, result.Err
			}
		case <-ctx.Done():
			return 0, route.Ended(ctx, api.AsError(ctx.Err()))
		}
	}
}

// awaitCheck waits until one more feed may ask stores. A nil pool has no limit.
func (p *Pool) awaitCheck(ctx context.Context) (release func()) {
	if p == nil {
		return func() {}
	}
	p.mu.Lock()
	if p.checks == nil {
		p.checks = semaphore.NewWeighted(checksAtOnce)
	}
	p.mu.Unlock()
	if err := p.checks.Acquire(ctx, 1); err != nil {
		return func() {} // The questions fail too.
	}
	return func() { p.checks.Release(1) }
}

// followInPool gives periods for as long as the pool reads them.
func (f *reader) followInPool(ctx context.Context, yield func(Batch) bool) error {
	done := make(chan struct{}, 1)
	for f.Pool.crowded() && f.light && !f.logs.partial {
		t := &turn{reader: f, done: done}
		f.Pool.enter(t)
		select {
		case <-done:
		case <-ctx.Done():
			return route.Ended(ctx, api.AsError(ctx.Err()))
		}
		if t.until == 0 {
			return nil
		}
		// Other consumers get the same versions, and each may change its own.
		for i, v := range t.versions {
			t.versions[i] = v.Clone()
		}
		if len(t.versions) > 0 && !yield(Batch{Versions: t.versions, Resolving: t.until}) {
			return context.Canceled
		}
		f.at.Until = t.until
		if err := f.resolve(yield); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pool) enter(t *turn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, t)
	if !p.running {
		p.running = t.router.Go(func(ctx context.Context) { p.run(ctx, t.db) })
	}
	if !p.running { // The DB is closed, as the follower will find.
		p.waiting = nil
		t.done <- struct{}{}
	}
}

// run makes rounds until nobody waits for one.
func (p *Pool) run(ctx context.Context, db *kv.DB) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := newRounds(ctx, db)
	for began := time.Now(); ; {
		pace.Sleep(ctx, period-time.Since(began))
		began = time.Now()
		p.mu.Lock()
		turns := p.waiting
		p.waiting, p.running = nil, len(turns) > 0
		p.mu.Unlock()
		if len(turns) == 0 {
			return
		}
		r.serve(ctx, turns)
		for _, t := range turns {
			t.done <- struct{}{}
		}
	}
}
