package sim

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// Bug 3102. The calls for a range that has lost its majority come at once, before DB.Go has any spare places for them.
func TestCallsForALostRangeLeaveDBGoItsLastPlaces(t *testing.T) {
	onStage(t, 5, func(s stage) {
		const left = 6000
		keys := numbered(20)
		s.deal(keys)
		time.Sleep(30 * time.Second)
		lost := keys[0]
		away := s.rangeOf(lost).Replicas[:2]
		i := slices.IndexFunc(keys, func(key string) bool {
			r := s.rangeOf(key)
			return !slices.Contains(r.Replicas, away[0]) || !slices.Contains(r.Replicas, away[1])
		})
		sound := keys[i]
		require.NoError(s.t, errors.Join(s.put(lost), s.put(sound)))

		ctx, end := context.WithCancel(s.within(20 * time.Second))
		defer end()
		for range admission.MaxStarted - left {
			require.NoError(s.t, s.db.Go(ctx, func(ctx context.Context) { <-ctx.Done() }))
		}
		s.node(away[0]).crash()
		s.node(away[1]).crash()
		time.Sleep(3 * time.Second) // The third replica may have the lease, and answers gets while that lasts.
		began := time.Now()
		var refused atomic.Int64
		for n := range left {
			require.NoError(s.t, s.db.Go(ctx, func(ctx context.Context) {
				var err error
				if n%2 == 0 {
					_, err = s.db.Put(ctx, []byte(lost), nil)
				} else {
					err = s.getOne(ctx, []byte(lost))
				}
				if errors.Is(err, waybill.ErrOverloaded) && ctx.Err() == nil {
					refused.Add(1)
				}
			}))
		}
		answered := make(chan error, 1)
		require.NoError(s.t, s.db.Go(ctx, func(ctx context.Context) { answered <- s.getOne(ctx, []byte(sound)) }))
		require.NoError(s.t, <-answered)
		s.t.Log(refused.Load(), "calls were refused after", time.Since(began))
		require.Greater(s.t, time.Since(began), 3*time.Second, "a failover may take so long, and fails no call")
		require.Less(s.t, time.Since(began), 6*time.Second)
		require.Positive(s.t, refused.Load())
	})
}
