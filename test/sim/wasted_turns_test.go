package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/known"
)

// Each of 48 callers locks one of four keys, in as many ranges, and writes it and two of the others. Without the read, most wait under 5 s.
func TestCallersThatMeetInSeveralHotRangesWasteFewTurns(t *testing.T) {
	if known.Issue(t, "Transactions that meet in several hot ranges waste turns", "the longest wait") {
		return
	}
	onStage(t, 3, func(s stage) {
		keys := numbered(4)
		s.spread(keys...)
		for _, key := range keys {
			require.NoError(s.t, s.put(key))
		}
		handles := s.handles(48)
		s.slowDown(15 * time.Millisecond)
		var callers errgroup.Group
		longest, end := make([]time.Duration, len(handles)), time.Now().Add(6*time.Second)
		for i, db := range handles {
			callers.Go(func() (err error) {
				for err == nil && time.Now().Before(end) {
					began, picked := time.Now(), rand.Perm(len(keys))[:3]
					_, err = db.Update(s.within(patience), func(tx *waybill.Tx) error {
						_, failed := tx.GetForUpdate([]byte(keys[picked[0]]))
						for _, k := range picked {
							failed = errors.Join(failed, tx.Put([]byte(keys[k]), number()))
						}
						return failed
					})
					longest[i] = max(longest[i], time.Since(began))
				}
				return err
			})
		}
		require.NoError(s.t, callers.Wait())
		require.Less(s.t, slices.Max(longest), 6*time.Second, "the longest wait")
	})
}
