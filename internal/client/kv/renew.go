package kv

import (
	"bytes"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// A run renews its locks after renewAfter conflicts, if an earlier one took longRun. Shorter ones get through
	// because locks last longer with each conflict.
	renewAfter = 3
	longRun    = time.Second
	// renewEvery is a quarter of what a lock lasts by then.
	renewEvery = 100 * time.Millisecond
	// A pass over the keys holds up the next for renewWait at most, since a late answer would let the locks end.
	// No more than renewPasses are under way.
	renewWait   = 400 * time.Millisecond
	renewPasses = 8
)

// renewal keeps the locks of a run that takes longer than any lock lasts (X10). Nil keeps none.
type renewal struct {
	stop context.CancelFunc

	mu    sync.Mutex
	owner uint64
	// added has the keys that have come since the last pass.
	added [][]byte
}

// conflictsFor returns the number of conflicts after which a lock lasts about a quarter of a run, as far as any does. A run
// is long if it keeps its client and its holders busy, and then its renewals are late too.
func conflictsFor(run time.Duration) uint32 {
	return uint32(bits.Len64(uint64(run/4/renewEvery))) + 1
}

// renew begins a renewal. It ends after a time, since the run may hang.
func (db *DB) renew(ctx context.Context, atMost time.Duration) *renewal {
	ctx, stop := context.WithTimeout(ctx, atMost)
	r := &renewal{stop: stop}
	go func() {
		ticker := time.NewTicker(renewEvery)
		defer ticker.Stop()
		var keys [][]byte
		var passes errgroup.Group
		passes.SetLimit(renewPasses)
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			r.mu.Lock()
			owner, added := r.owner, r.added
			r.added = nil
			r.mu.Unlock()
			if len(added) > 0 {
				keys = slices.Concat(keys, added) // Earlier passes may still read theirs.
				slices.SortFunc(keys, bytes.Compare)
			}
			waiting, done := context.WithTimeout(ctx, renewWait)
			sorted := keys
			passes.Go(func() error {
				defer done()
				db.renewLocks(ctx, owner, sorted)
				return nil
			})
			<-waiting.Done()
		}
	}()
	return r
}

// renewLocks sends one request to each range that has some of the keys, which are sorted.
func (db *DB) renewLocks(ctx context.Context, owner uint64, keys [][]byte) {
	keys = db.keepAtNode(ctx, keys, owner, nil)
	groups, _ := db.byRange(ctx, keys) // A lost lock costs a run at most.
	get := &wire.Get{Renews: owner}
	_ = inParallel(ctx, len(groups), fanOut, func(ctx context.Context, i int) error {
		// The range may have split.
		for rest := groups[i]; len(rest) > 0; {
			resp, _ := db.router.Do(ctx, &wire.Request{Key: rest[0], Begun: true, Get: get})
			if len(resp.GetRoutes()) == 0 { // It failed.
				break
			}
			rest = rest[countIn(resp.Routes[0], rest):]
		}
		return nil
	})
}
