package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// It counts the runs that are in vain, since the backlog that they cause takes half a minute to build.
// It stops at the limit, long before its last transaction, so that it is quick and cannot pass by luck.
func TestLeaseMovesFailFewOfAHotKeysQueuedCommits(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const transactions, limit = 10_000, int64(100)
		s.spread("hot", "other")
		handles, ctx := s.handles(16), s.within(2*patience)
		for _, m := range s.machines {
			m.syncTime.Store(int64(60 * time.Millisecond))
			s.network.slow(s.pathsOf(m), 10*time.Millisecond)
		}
		defer s.keepMoving("hot", 100*time.Millisecond).disperse()
		var inVain atomic.Int64
		var calls errgroup.Group
		calls.SetLimit(300)
		begun := 0
		for ; begun < transactions && inVain.Load() < limit; begun++ {
			time.Sleep(2 * time.Millisecond)
			db := handles[begun%len(handles)]
			var others []string
			if begun%5 == 0 {
				others = []string{fmt.Sprint("other/", begun)}
			}
			calls.Go(func() error {
				runs, err := rewrite(ctx, db, "hot", 0, others...)
				inVain.Add(int64(runs - 1))
				return err
			})
		}
		require.NoError(s.t, calls.Wait())
		require.Less(s.t, inVain.Load(), limit, "runs in vain, of %d transactions", begun)
	})
}
