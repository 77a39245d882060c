package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/waybill"
)

// X10: a program's own retry keeps its place. Those that read a warm key first would otherwise lose it, again and again, while
// they queue for the hot one.
func TestRetriesFromBeginKeepTheirPlace(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const callers = 32
		keys, handles := numbered(3), s.handles(8)
		s.spread(keys...)
		var mostRuns atomic.Int64
		crowd := s.crowd(callers, func(ctx context.Context, caller int) error {
			pair := []string{keys[0], fmt.Sprint(keys[1+rand.N(2)], "/", rand.N(4))}
			rand.Shuffle(2, func(i, j int) { pair[i], pair[j] = pair[j], pair[i] })
			for runs := int64(1); ; runs++ {
				mostRuns.Store(max(mostRuns.Load(), runs))
				if err := rewriteByHand(handles[caller%len(handles)].Begin(ctx), pair); !errors.Is(err, waybill.ErrConflict) {
					return err
				}
			}
		})
		commits := crowd.during(4 * time.Second)
		crowd.disperse()
		longest, round := time.Duration(crowd.longest.Load()), 4*time.Second*callers/time.Duration(commits)
		s.t.Logf("%d commits; at most %d runs and %v, where a turn of each caller takes %v", commits, mostRuns.Load(), longest, round)
		assert.Less(s.t, longest, 3*round)
	})
}

func rewriteByHand(tx *waybill.Tx, keys []string) error {
	defer tx.Rollback()
	for _, key := range keys {
		if _, err := tx.Get([]byte(key)); err != nil && !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
	}
	for _, key := range keys {
		_ = tx.Put([]byte(key), number()) // A failure fails the commit too.
	}
	_, err := tx.Commit()
	return err
}
