package sim

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// Ranges with two of their three replicas away refuse all requests, and the others go on, also through a client that
// keeps calling both.
func TestRangesWithAMajorityFailOverBesideThoseWithout(t *testing.T) {
	onStage(t, 5, func(s stage) {
		keys := numbered(240)
		for _, key := range keys {
			require.NoError(s.t, s.db.Split(s.within(patience), []byte(key)))
		}
		time.Sleep(30 * time.Second)
		var served []bool
		for r, err := range s.db.Ranges(s.within(patience), waybill.Span{From: []byte(keys[0])}) {
			require.NoError(s.t, err)
			served = append(served, slices.Contains(r.Replicas, 1) && slices.Contains(r.Replicas, 2))
		}
		var running sync.WaitGroup
		var mu sync.Mutex
		var longest time.Duration
		calls := 0
		callers := s.crowd(1, func(context.Context, int) error {
			i := calls % len(keys)
			calls++
			running.Go(func() {
				began := time.Now()
				_ = s.put(keys[i]) // One that fails has taken too long.
				mu.Lock()
				defer mu.Unlock()
				if served[i] {
					longest = max(longest, time.Since(began))
				}
			})
			time.Sleep(10 * time.Millisecond)
			return nil
		})
		time.Sleep(3 * time.Second)
		s.node(5).crash()
		s.node(4).crash()
		time.Sleep(12 * time.Second)
		s.node(3).crash()
		time.Sleep(8 * time.Second)
		callers.disperse()
		running.Wait()
		s.t.Log(longest, len(slices.DeleteFunc(served, func(is bool) bool { return !is })))
		assert.Less(s.t, longest, 3*time.Second)
	})
}
