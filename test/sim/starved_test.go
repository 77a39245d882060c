package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// slowDown makes every message late, as a lack of CPU does.
func (s stage) slowDown(latency time.Duration) {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	s.network.latency = latency
}

// X10: however slow a turn is, a caller waits for about one of each other caller.
func TestHotKeyOfASlowClusterIsServedInTurn(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const count, period = 40, 30 * time.Second
		keys, handles := numbered(4), s.handles(4)
		s.spread(keys...)
		s.slowDown(30 * time.Millisecond)
		began := time.Now()
		_, err := rewrite(s.within(patience), s.db, keys[0], 0, keys[1])
		require.NoError(s.t, err)
		turn := time.Since(began)
		callers := s.crowd(count, func(ctx context.Context, caller int) (err error) {
			db, other := handles[caller%len(handles)], fmt.Sprint(keys[1+caller%3], "/", caller)
			if caller%5 == 0 {
				_, err = db.Exec(ctx, waybill.NewTxn().Put([]byte(other), number()).Put([]byte(keys[0]), number()))
			} else {
				_, err = rewrite(ctx, db, keys[0], 0, other)
			}
			assert.NoError(s.t, err)
			return err
		})
		time.Sleep(period)
		callers.disperse()
		longest := time.Duration(callers.longest.Load())
		s.t.Log(turn, longest)
		require.Less(s.t, longest, count*turn)
	})
}

// wideCommits returns how many transactions a slow cluster commits in 10 s, if most meet most others in some range.
func (s stage) wideCommits() int64 {
	ranges := numbered(20)
	s.spread(ranges...)
	s.slowDown(30 * time.Millisecond)
	ctx, end := context.WithCancel(context.Background())
	callers := s.crowd(64, func(context.Context, int) error {
		var keys []string
		for _, i := range rand.Perm(len(ranges))[:15] {
			keys = append(keys, fmt.Sprint(ranges[i], "/", rand.IntN(10)))
		}
		_, err := rewrite(ctx, s.db, keys[0], 0, keys[1:]...)
		return err
	})
	defer callers.disperse()
	defer end()
	return callers.during(10 * time.Second)
}

// X12: the oldest waits for no attempt that is lost. One after another, about 30 would commit.
func TestWideTransactionsOfASlowClusterKeepCommitting(t *testing.T) {
	onStage(t, 3, func(s stage) { require.Greater(s.t, s.wideCommits(), int64(20)) })
}

// Here the cores are free, so only the count shows what the attempts would cost a starved cluster.
func TestWideTransactionsOfASlowClusterNeedFewAttempts(t *testing.T) {
	onStage(t, 3, func(s stage) {
		done := s.wideCommits()
		require.Less(s.t, float64(probe.Counts()["attempt_made_again"]), 3*float64(done), "for %d commits", done)
	})
}
