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
)

// Calls keep coming for a key at two thirds of the rate that it can take. If its backlog is served oldest first and
// at the usual speed, none waits for longer than the failover took.
func TestHotKeysBacklogWaitsNoLongerThanTheFailover(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "z")
		handles := s.handles(12)
		for name, shape := range hotShapes {
			for _, lost := range []string{"a", "z"} {
				call := func(ctx context.Context, _ int) error { return shape(ctx, handles[rand.N(len(handles))]) }
				full := s.crowd(24, call)
				time.Sleep(time.Second)
				most := full.during(time.Second)
				full.disperse()

				var mu sync.Mutex
				var waits []time.Duration
				var running sync.WaitGroup
				callers := s.crowd(1, func(context.Context, int) error {
					running.Go(func() {
						began := time.Now()
						assert.NoError(s.t, call(s.within(patience), 0))
						mu.Lock()
						defer mu.Unlock()
						waits = append(waits, time.Since(began))
					})
					time.Sleep(time.Second * 3 / 2 / time.Duration(most))
					return nil
				})
				time.Sleep(500 * time.Millisecond)
				holder := s.node(s.rangeOf(lost).Leaseholder)
				holder.crash()
				time.Sleep(6 * time.Second)
				callers.disperse()
				running.Wait()
				s.t.Log(name, lost, most, slices.Max(waits))
				assert.Less(s.t, slices.Max(waits), 3*time.Second, "%s, with the holder of %s lost", name, lost)
				holder.start(0)
				require.NoError(s.t, s.awaitHealth())
				time.Sleep(3 * time.Second)
				s.spread("a", "z")
			}
		}
	})
}
