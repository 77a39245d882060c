package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// slowestBeside reads from the ranges of all nodes, and harms the paths of the last. It returns the slowest read of another node's range.
func (s stage) slowestBeside(harm func([]path) (heal func()), start func(func(context.Context)), read func(ctx context.Context, key []byte) error) time.Duration {
	// The reads end before the failover, whose backlog those of the next holder share.
	const perMillisecond, lasting = 6, time.Second
	keys := numbered(len(s.machines))
	s.spread(keys...)
	for _, key := range keys {
		require.NoError(s.t, s.put(key))
	}
	// Many senders leave each little credit.
	for _, db := range s.handles(200) {
		for _, key := range keys {
			require.NoError(s.t, scanOne(db)(s.within(patience), []byte(key)))
		}
	}
	var mu sync.Mutex
	var waits []time.Duration
	var calls sync.WaitGroup
	defer harm(s.pathsOf(s.node(len(keys))))()
	for began, due := time.Now(), time.Duration(0); due < lasting; due += time.Millisecond {
		time.Sleep(due - time.Since(began))
		for range perMillisecond {
			calls.Add(1)
			start(func(ctx context.Context) {
				defer calls.Done()
				i := rand.N(len(keys))
				assert.NoError(s.t, read(ctx, []byte(keys[i])))
				mu.Lock()
				defer mu.Unlock()
				if i < len(keys)-1 {
					waits = append(waits, time.Since(began)-due)
				}
			})
		}
	}
	calls.Wait()
	s.t.Log("the slowest took", slices.Max(waits))
	return slices.Max(waits)
}

func scanOne(db *waybill.DB) func(context.Context, []byte) error {
	return func(ctx context.Context, key []byte) error {
		for _, err := range db.Scan(ctx, waybill.Prefix(key), waybill.Limit(1)) {
			return err
		}
		return waybill.ErrNotFound
	}
}

func (s stage) getOne(ctx context.Context, key []byte) error {
	_, err := s.db.Get(ctx, key)
	return err
}

// A node takes 0.4 s to find another silent.
func TestCallsForAPausedNodeLeaveTheOthersTheirCredit(t *testing.T) {
	onStage(t, 3, func(s stage) {
		ctx := s.within(2 * patience)
		require.Less(s.t, s.slowestBeside(s.network.block, func(call func(context.Context)) { go call(ctx) }, scanOne(s.db)), 250*time.Millisecond)
	})
}

// nearlyFullGo returns DB.Go, with so few places left that a stalled node's calls would take them all.
func (s stage) nearlyFullGo() func(func(context.Context)) {
	const left = 1000
	ctx := s.within(2 * patience)
	start := func(call func(context.Context)) { require.NoError(s.t, s.db.Go(ctx, call)) }
	for range admission.MaxStarted - left {
		start(func(ctx context.Context) { <-ctx.Done() })
	}
	return start
}

func TestGetsForAPausedNodeTakeNeitherTheOthersPlacesNorTheirTime(t *testing.T) {
	onStage(t, 3, func(s stage) {
		before := probe.Count("request_forwarded")
		require.Less(s.t, s.slowestBeside(s.network.block, s.nearlyFullGo(), s.getOne), 250*time.Millisecond)
		require.Less(s.t, probe.Count("request_forwarded")-before, uint64(200), "of 2,000 gets")
	})
}

func TestGetsForASlowNodeLeaveTheOthersTheirPlaces(t *testing.T) {
	onStage(t, 3, func(s stage) {
		delay := func(paths []path) func() {
			return s.network.alter(paths, func(p path, sign int) { s.network.distances[p] += time.Duration(sign) * 125 * time.Millisecond })
		}
		require.Less(s.t, s.slowestBeside(delay, s.nearlyFullGo(), s.getOne), 250*time.Millisecond)
	})
}
