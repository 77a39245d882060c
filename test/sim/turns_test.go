package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/probe"
)

func numbered(n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("k%03d", i))
	}
	return keys
}

// requireTurn fails unless a transaction that locks a key for 80 ms gets through in a few runs.
func (s stage) requireTurn(key string) {
	db := s.handles(1)[0]
	for range 3 {
		time.Sleep(300 * time.Millisecond)
		runs, err := rewrite(s.within(10*time.Second), db, key, 80*time.Millisecond)
		require.NoError(s.t, err)
		require.Less(s.t, runs, 5)
	}
}

// X10: each transaction locks one key and writes two more, and all are in different ranges.
func TestUpdatesThatWriteEachOthersKeysTakeTurns(t *testing.T) {
	onStage(t, 3, func(s stage) {
		keys, handles := numbered(4), s.handles(64)
		s.spread(keys...)
		callers := s.crowd(len(handles), func(ctx context.Context, caller int) error {
			mine := rand.Perm(len(keys))
			_, err := rewrite(ctx, handles[caller], keys[mine[0]], 0, keys[mine[1]], keys[mine[2]])
			return err
		})
		done := callers.during(10 * time.Second)
		callers.disperse()
		s.t.Log(done, time.Duration(callers.longest.Load()))
		require.Less(s.t, time.Duration(callers.longest.Load()), 6*time.Second)
	})
}

// X10.
func TestLockHoldsAgainstWritersThatLockInAnotherRange(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("account", "newest")
		defer s.crowd(4, func(ctx context.Context, caller int) error {
			_, err := rewrite(ctx, s.db, fmt.Sprint("account/", caller), 0, "newest")
			return err
		}).disperse()
		s.requireTurn("newest")
	})
}

// X10.
func TestLockHoldsAgainstAnExecThatQueuedForAnotherKey(t *testing.T) {
	onStage(t, 3, func(s stage) {
		defer s.crowd(16, func(ctx context.Context, caller int) (err error) {
			if caller < 8 {
				_, err = rewrite(ctx, s.db, "a", 2*time.Millisecond)
			} else {
				_, err = s.db.Exec(ctx, waybill.NewTxn().Add([]byte("a"), 1).Add([]byte("b"), 1))
			}
			return err
		}).disperse()
		s.requireTurn("b")
	})
}

// X10: it takes longer than any lock lasts.
func TestLongUpdateIsNotStarved(t *testing.T) {
	onStage(t, 3, func(s stage) {
		defer s.crowd(1, func(ctx context.Context, _ int) error {
			time.Sleep(200 * time.Millisecond)
			_, err := s.db.Exec(ctx, waybill.NewTxn().Add([]byte("total"), 1))
			return err
		}).disperse()
		runs, err := rewrite(s.within(time.Minute), s.db, "total", 5*time.Second)
		require.NoError(s.t, err)
		require.Less(s.t, runs, 6)
	})
}

// P10: those that wait must not use up the cluster with their attempts.
func TestWideTransactionsAtOnceTakeTurns(t *testing.T) {
	const callers = 60
	onStage(t, 3, func(s stage) {
		keys := numbered(30)
		s.spread(keys...)
		var running sync.WaitGroup
		began, ctx := time.Now(), s.within(time.Minute)
		for range callers {
			running.Go(func() {
				txn := waybill.NewTxn()
				for _, i := range rand.Perm(len(keys)) {
					txn.Add([]byte(keys[i]), 1)
				}
				_, err := s.db.Exec(ctx, txn)
				assert.NoError(s.t, err)
			})
		}
		running.Wait()
		// Here the cores are free, so only the count shows what the attempts cost.
		s.t.Log(probe.Counts()["attempt_yielded"])
		require.Less(s.t, probe.Counts()["attempt_yielded"], uint64(6*callers*len(keys)))
		require.Less(s.t, time.Since(began), callers*100*time.Millisecond)
	})
}

// P10: the callers' queue is far longer than their deadline, in one client or at the holder.
func TestMoreCallersWithDeadlinesKeepAKeysThroughput(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for _, clients := range []int{1, 8, 100} {
			handles := s.handles(clients)
			callers := s.crowd(100, func(ctx context.Context, caller int) error {
				time.Sleep(rand.N(200 * time.Millisecond))
				ctx, cancel := context.WithTimeout(ctx, 700*time.Millisecond)
				defer cancel()
				_, err := rewrite(ctx, handles[caller%clients], "hot", 20*time.Millisecond)
				return err
			})
			time.Sleep(3 * time.Second)
			done := callers.during(3 * time.Second)
			callers.disperse()
			s.t.Log(clients, done)
			assert.Greater(s.t, done, int64(90), "%d clients", clients)
		}
	})
}

// X10: it scans more often in one range than that has room for locks.
func TestUpdateWithManyScansIsNotStarved(t *testing.T) {
	const scans = 400
	onStage(t, 3, func(s stage) {
		_, err := s.db.SetSetting(s.within(patience), "split_load", "1000000")
		require.NoError(s.t, err)
		defer s.crowd(1, func(ctx context.Context, _ int) error {
			time.Sleep(20 * time.Millisecond)
			_, err := s.db.Put(ctx, []byte("row/000/a"), number())
			return err
		}).disperse()
		runs := 0
		_, err = s.db.Update(s.within(time.Minute), func(tx *waybill.Tx) error {
			runs++
			if runs > 6 {
				return errors.New("starved")
			}
			for i := range scans {
				for _, err := range tx.Scan(waybill.Prefix(fmt.Sprintf("row/%03d/", i))) {
					if err != nil {
						return err
					}
				}
			}
			return tx.Put([]byte("total"), nil)
		})
		require.NoError(s.t, err)
	})
}
