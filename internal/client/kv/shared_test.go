package kv_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// Bug 1306.
func TestGoroutinesShareATransaction(t *testing.T) {
	const workers, rows = 8, 500
	f := start(t, 1, nil)
	f.put("order", "1")
	_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
		var all errgroup.Group
		for worker := range workers {
			all.Go(func() (err error) {
				for _, err = range tx.Scan(waybill.Prefix("order")) {
					for i := 0; i < rows && err == nil; i++ {
						err = tx.Put(fmt.Appendf(nil, "line/%d/%d", worker, i), nil)
					}
				}
				return err
			})
		}
		return all.Wait()
	})
	require.NoError(t, err)
	count, err := f.Count(f.ctx, waybill.Prefix("line/"))
	require.NoError(t, err)
	require.EqualValues(t, workers*rows, count)
}

// Bug 1312.
func TestRunCannotCommitAfterAFailedRead(t *testing.T) {
	f := start(t, 1, nil)
	_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
		require.NoError(t, tx.Put([]byte("header"), nil))
		_, _ = tx.Get(nil)
		return nil
	})
	require.ErrorIs(t, err, waybill.ErrInvalid)
	_, err = f.Get(f.ctx, []byte("header"))
	require.ErrorIs(t, err, waybill.ErrNotFound)
}

func errOf[T any](_ T, err error) error { return err }

func lastErr[T any](items func(func(T, error) bool)) (err error) {
	for _, failed := range items {
		err = failed
	}
	return err
}

func TestCancelledCallSaysSo(t *testing.T) {
	f := start(t, 1, []string{"m"})
	at, key, all := f.put("a", "1", "z", "1"), []byte("a"), waybill.Span{}
	ctx, cancel := context.WithCancel(f.ctx)
	cancel()
	for name, err := range map[string]error{
		"Get":         errOf(f.Get(ctx, key)),
		"GetMany":     errOf(f.GetMany(ctx, byteKeys("a", "z"))),
		"Scan":        lastErr(f.Scan(ctx, all)),
		"History":     lastErr(f.History(ctx, key)),
		"Changes":     lastErr(f.Feed(ctx, all, waybill.FeedOptions{Since: at})),
		"Count":       errOf(f.Count(ctx, all)),
		"Fingerprint": errOf(f.Fingerprint(ctx, all)),
		"Now":         errOf(f.Now(ctx)),
		"Put":         errOf(f.Put(ctx, key, nil)),
		"Exec":        errOf(f.Exec(ctx, waybill.NewTxn().Put(key, nil))),
		"Tx.Get":      errOf(f.Begin(ctx).Get(key)),
		"TxnStatus":   errOf(f.TxnStatus(ctx, "id")),
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, err, context.Canceled)
			require.ErrorIs(t, err, waybill.ErrUnavailable)
			require.NotContains(t, err.Error(), "range")
		})
	}
}

// overdue is a context whose deadline has passed, but whose timer has yet to fire, as on a busy machine.
type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Now().Add(-time.Millisecond), true }

// Bug 1380.
func TestNoCommitIsSentAfterTheDeadline(t *testing.T) {
	f := start(t, 1, nil)
	_, err := f.Put(overdue{f.ctx}, []byte("late"), nil)
	require.ErrorIs(t, err, waybill.ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestRunCannotCommitInTheMiddleOfAGoroutinesScan(t *testing.T) {
	f := start(t, 1, nil)
	f.put("order/1", "", "order/2", "")
	halfway, ended := make(chan struct{}), make(chan struct{})
	var stray errgroup.Group
	_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
		stray.Go(func() (err error) {
			for row, failed := range tx.Scan(waybill.Prefix("order/")) {
				err = errors.Join(failed, tx.Delete(row.Key))
				close(halfway)
				<-ended
				break
			}
			return err
		})
		<-halfway
		return nil
	})
	close(ended)
	require.NoError(t, stray.Wait())
	require.ErrorIs(t, err, waybill.ErrInvalid)
}

// Its answers could otherwise overtake the cancellation, now and then.
func TestCancelledGetManyNeverSucceeds(t *testing.T) {
	f := start(t, 1, nil)
	f.put("a", "1")
	ctx, cancel := context.WithCancel(f.ctx)
	cancel()
	for range 40 {
		_, err := f.GetMany(slowToTell{ctx}, byteKeys("a", "a"))
		require.ErrorIs(t, err, context.Canceled)
	}
}

// slowToTell is a context whose caller is held up whenever it is about to wait, as on a busy machine.
type slowToTell struct{ context.Context }

func (c slowToTell) Done() <-chan struct{} {
	time.Sleep(2 * time.Millisecond)
	return c.Context.Done()
}
