package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// P10: callers that cancel a slow call, as an HTTP server does when its client hangs up, leave no trace in the
// key's queue. Each that stayed there would later keep the lock for 100 ms, and so make the next callers cancel too.
func TestKeyRecoversFromCallersThatCancel(t *testing.T) {
	onStage(t, 3, func(s stage) {
		handles := s.handles(24)
		var think atomic.Int64
		think.Store(int64(5 * time.Millisecond))
		callers := s.crowd(len(handles), func(ctx context.Context, caller int) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(700*time.Millisecond, cancel).Stop()
			_, err := rewrite(ctx, handles[caller], "hot", time.Duration(think.Load()))
			return err
		})
		defer callers.disperse()
		usual := callers.during(time.Second)
		require.Greater(s.t, usual, int64(50))
		quick := think.Swap(int64(90 * time.Millisecond))
		time.Sleep(2 * time.Second)
		think.Store(quick)
		time.Sleep(time.Second)
		require.Greater(s.t, callers.during(time.Second), usual/2)
	})
}

// hastyCallers makes 100 calls a second, and cancels each after 700 ms. It requires that they succeed again soon after
// some trouble has ended.
func (s stage) hastyCallers(call func(context.Context) error, trouble func()) {
	var succeeded atomic.Int64
	var running sync.WaitGroup
	defer running.Wait()
	callers := s.crowd(1, func(context.Context, int) error {
		running.Go(func() {
			ctx, cancel := context.WithCancel(context.Background())
			defer time.AfterFunc(700*time.Millisecond, cancel).Stop()
			if call(ctx) == nil {
				succeeded.Add(1)
			}
		})
		time.Sleep(10 * time.Millisecond)
		return nil
	})
	defer callers.disperse()
	trouble()
	time.Sleep(4 * time.Second)
	before := succeeded.Load()
	time.Sleep(time.Second)
	require.Greater(s.t, succeeded.Load()-before, int64(90))
}

// P10: a write that waits for a lock sends no word when it is cancelled.
func TestKeyRecoversFromWritesThatAreCancelled(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.hastyCallers(func(ctx context.Context) error {
			_, err := s.db.Put(ctx, []byte("hot"), number())
			return err
		}, func() {
			slow := s.crowd(16, func(ctx context.Context, _ int) error {
				ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
				defer cancel()
				_, err := rewrite(ctx, s.db, "hot", 200*time.Millisecond)
				return err
			})
			time.Sleep(time.Second)
			slow.disperse()
		})
	})
}

// P10: the commits of a key queue up while another of their ranges is away.
func TestCommitQueueRecoversFromCallersThatCancel(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "z")
		s.hastyCallers(func(ctx context.Context) error {
			_, err := s.db.Exec(ctx, waybill.NewTxn().Add([]byte("a"), 1).Add(append([]byte("z"), number()...), 1))
			return err
		}, func() {
			s.node(2).crash()
			time.Sleep(3 * time.Second)
		})
	})
}

// P10: more commits across ranges come than their keys can take. Those whose callers have left get no more turns.
func TestCommitsOfCallersThatLeftTakeNoTurns(t *testing.T) {
	onStage(t, 3, func(s stage) {
		keys := numbered(3)
		s.spread(keys...)
		for name, limit := range map[string]func(context.Context, time.Duration) (context.Context, context.CancelFunc){
			"deadline": context.WithTimeout,
			"cancel": func(ctx context.Context, after time.Duration) (context.Context, context.CancelFunc) {
				ctx, cancel := context.WithCancel(ctx)
				time.AfterFunc(after, cancel)
				return ctx, cancel
			},
		} {
			callers := s.crowd(30, func(ctx context.Context, _ int) error {
				ctx, cancel := limit(ctx, 100*time.Millisecond+rand.N(200*time.Millisecond))
				defer cancel()
				txn := waybill.NewTxn().WithID(string(number()))
				for _, key := range keys {
					txn.Add([]byte(key), 1)
				}
				_, err := s.db.Exec(ctx, txn)
				return err
			})
			time.Sleep(2 * time.Second)
			done := callers.during(2 * time.Second)
			callers.disperse()
			began := time.Now()
			_, err := s.db.Exec(s.within(patience), waybill.NewTxn().Add([]byte(keys[1]), 1).Add([]byte(keys[2]), 1))
			require.NoError(s.t, err)
			s.t.Log(name, done, time.Since(began))
			assert.Positive(s.t, done, name)
			assert.Less(s.t, time.Since(began), 500*time.Millisecond, name)
		}
	})
}
