package kv

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// A run renews its locks after renewAfter conflicts, if an earlier one took longRun. Shorter ones get through
	// because locks last longer with each conflict.
	renewAfter = 3
	longRun    = time.Second
	// renewEvery is a quarter of what a lock lasts by then.
	renewEvery = 100 * time.Millisecond
)

// renewal keeps the locks of a run that takes longer than any lock lasts (X10). Nil keeps none.
type renewal struct {
	stop context.CancelFunc

	mu    sync.Mutex
	owner uint64
	keys  [][]byte
}

// renew begins a renewal. It ends after a time, since the run may hang.
func (db *DB) renew(ctx context.Context, atMost time.Duration) *renewal {
	ctx, stop := context.WithTimeout(ctx, atMost)
	r := &renewal{stop: stop}
	go func() {
		ticker := time.NewTicker(renewEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			r.mu.Lock()
			owner, keys := r.owner, r.keys
			r.mu.Unlock()
			db.renewLocks(ctx, owner, keys)
		}
	}()
	return r
}

func (db *DB) renewLocks(ctx context.Context, owner uint64, keys [][]byte) {
	get := &wire.Get{Renews: owner}
	_ = inParallel(ctx, len(keys), fanOut, func(ctx context.Context, i int) error {
		_, _ = db.router.Do(ctx, &wire.Request{Key: keys[i], Begun: true, Get: get}) // A lost lock costs a run at most.
		return nil
	})
}

// add takes a locked key, or one of a locked page.
func (r *renewal) add(owner uint64, key []byte) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.owner, r.keys = owner, append(r.keys, key)
	}
}

func (r *renewal) end() {
	if r != nil {
		r.stop()
	}
}
