package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// Half of the callers rewrite one of three hot keys, and the others two. Twelve more move those keys' leases all the time.
func TestNoTransactionStarvesWhileHotKeysLeasesKeepMoving(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const lasting = 20 * time.Second
		keys := []string{"a", "g", "m"}
		s.spread(keys...)
		for _, key := range keys {
			require.NoError(s.t, s.put(key))
		}
		handles := s.handles(22)
		s.slowDown(10 * time.Millisecond)
		defer s.crowd(12, func(ctx context.Context, i int) error {
			time.Sleep(40 * time.Millisecond)
			return handles[i].MoveLease(ctx, []byte(keys[rand.N(len(keys))]))
		}).disperse()

		var callers errgroup.Group
		var mu sync.Mutex
		var waits []time.Duration
		end := time.Now().Add(lasting)
		for i, db := range handles {
			callers.Go(func() (err error) {
				for err == nil && time.Now().Before(end) {
					began, hot := time.Now(), func() string { return keys[rand.N(1+rand.N(len(keys)))] }
					err = rewriteEach(s.within(patience), db, []string{hot(), hot()}[:1+i%2])
					mu.Lock()
					waits = append(waits, time.Since(began))
					mu.Unlock()
				}
				return err
			})
		}
		require.NoError(s.t, callers.Wait())
		slices.Sort(waits)
		s.t.Log(len(waits), "commits; median", waits[len(waits)/2], "longest", slices.Max(waits))
		require.Less(s.t, slices.Max(waits), 6*time.Second, "the longest wait")
	})
}

func rewriteEach(ctx context.Context, db *waybill.DB, keys []string) error {
	_, err := db.Update(ctx, func(tx *waybill.Tx) (failed error) {
		for _, key := range keys {
			_, err := tx.GetForUpdate([]byte(key))
			failed = errors.Join(failed, err, tx.Put([]byte(key), number()))
		}
		return failed
	})
	return err
}

// Sixty callers each keep the key's lock for 50 ms, so its queue is three seconds long.
func TestPutDoesNotWaitForALocksWholeQueue(t *testing.T) {
	onStage(t, 3, func(s stage) {
		require.NoError(s.t, s.put("hot"))
		handles := s.handles(60)
		defer s.crowd(len(handles), func(ctx context.Context, i int) error {
			_, err := rewrite(ctx, handles[i], "hot", 50*time.Millisecond)
			return err
		}).disperse()
		time.Sleep(time.Second)
		began := time.Now()
		require.NoError(s.t, s.put("hot"))
		require.Less(s.t, time.Since(began), 2*time.Second)
	})
}
