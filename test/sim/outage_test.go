package sim

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stream starts calls with a deadline at a steady rate, whatever becomes of the earlier ones.
func (s stage) stream(perSecond int, deadline time.Duration, call func(context.Context) error) *crowd {
	var running sync.WaitGroup
	var over atomic.Bool
	c := &crowd{disperse: func() { over.Store(true); running.Wait() }}
	running.Go(func() {
		for ; !over.Load(); time.Sleep(time.Second / time.Duration(perSecond)) {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), deadline)
				defer cancel()
				if call(ctx) == nil {
					c.succeeded.Add(1)
				}
			})
		}
	})
	return c
}

// cutOffClients is an outage after which each range has the holder that it had, so that no news ends a search.
func (s stage) cutOffClients() (resume func()) {
	var paths []path
	for _, m := range s.machines {
		paths = append(paths, slices.DeleteFunc(s.pathsOf(m), func(p path) bool { return p.from[0] == 'n' && p.to[0] == 'n' })...)
	}
	return s.network.block(paths)
}

// P10: once an outage has outlasted the deadline, the call that has waited longest is always about to give up.
func TestCallsWithDeadlinesAreServedAfterALongerOutage(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const rate = 500
		require.NoError(s.t, s.put("a"))
		for _, deadline := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, time.Second, 3 * time.Second} {
			calls := s.stream(rate, deadline, func(ctx context.Context) error {
				_, err := s.db.Get(ctx, []byte("a"))
				return err
			})
			time.Sleep(200 * time.Millisecond)
			resume := s.cutOffClients()
			time.Sleep(deadline + 5*time.Second)
			resume()
			time.Sleep(3 * time.Second)
			assert.Greater(s.t, calls.during(time.Second), int64(rate*9/10), "with %v for each", deadline)
			calls.disperse()
			require.NoError(s.t, s.put("a"))
		}
	})
}

// The same holds where calls wait their turn to ask the ranges for the time, and more come than those serve.
func TestCallsWithDeadlinesLearnTheTimeAfterALongerOutage(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const rate, deadline = 10_000, 40 * time.Millisecond
		calls := s.stream(rate, deadline, func(ctx context.Context) error {
			_, err := s.db.Now(ctx)
			return err
		})
		defer calls.disperse()
		time.Sleep(deadline)
		resume := s.cutOffClients()
		time.Sleep(2 * deadline)
		resume()
		time.Sleep(2 * deadline)
		assert.Greater(s.t, calls.during(2*deadline), int64(320), "half of what 16 places serve, at 2 ms each")
	})
}
