package kv_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// stall starts a transaction that puts "pending" under "a" and "z", and waits for an abandoned part on "z". Half
// a second later that is settled. The transaction then commits or, if it is doomed, conflicts there.
func (f *fixture) stall(doomed bool) (ended <-chan error) {
	router, z := f.cluster.KV(0).Router(), keys.User([]byte("z"))
	stale, err := f.Put(f.ctx, []byte("z"), []byte("overwritten"))
	require.NoError(f.t, err)
	f.put("a", "stored", "z", "stored")
	_, err = router.Do(f.ctx, &wire.Request{Key: z, Prepare: &wire.Prepare{
		Id:      &wire.TxnID{Anchor: z, Born: router.Time(), Nonce: rand.Uint64()},
		Attempt: &wire.Attempt{Nonce: rand.Uint64() | 1, Born: router.Time(), Priority: router.Time() + uint64(time.Hour)},
		Txn:     &wire.Txn{Writes: []*wire.Write{{Key: z}}},
	}})
	require.NoError(f.t, err)
	a, result := keys.User([]byte("a")), make(chan error, 1)
	pending := &wire.Txn{
		Conditions: []*wire.Condition{{Key: a, Value: []byte("stored")}},
		Writes:     []*wire.Write{{Key: a, Value: []byte("pending")}, {Key: z, Value: []byte("pending")}},
	}
	if doomed {
		pending.ReadTimestamp, pending.Reads = uint64(stale), []*wire.Span{{Start: z}}
	}
	go func() {
		_, err := router.Do(f.ctx, &wire.Request{Key: a, Commit: &wire.Commit{Id: &wire.TxnID{Anchor: a, Born: router.Time(), Nonce: rand.Uint64()}, Txn: pending}})
		result <- err
	}()
	return result
}

// whilePending is Update for a function whose first run has read the pending value. It returns what the runs read.
func (f *fixture) whilePending(doomed bool, fn func(*waybill.Tx, string) error) (saw []string, err error) {
	for len(saw) == 0 || saw[0] != "pending" { // The test may be too soon or too late.
		if saw != nil {
			// The last try has made "z" the contended key, which would anchor every later commit.
			f.cluster = servertest.Start(f.t, 1)
			f.DB = f.connect()
			require.NoError(f.t, f.Split(f.ctx, []byte("m")))
		}
		ended := f.stall(doomed)
		time.Sleep(50 * time.Millisecond)
		saw = nil
		err = func() (err error) {
			defer func() {
				if p := recover(); p != nil {
					err = fmt.Errorf("%v", p)
				}
			}()
			_, err = f.Update(f.ctx, func(tx *waybill.Tx) error {
				value, err := tx.GetForUpdate([]byte("a"))
				if saw = append(saw, string(value)); err != nil {
					return err
				}
				return fn(tx, string(value))
			})
			return err
		}()
		if failure := <-ended; saw[0] == "pending" {
			require.Equal(f.t, doomed, failure != nil, "%v", failure)
		}
	}
	return saw, err
}

// X8: nothing comes out of a run that saw a write which then failed.
func TestRunThatSawAFailedWriteIsThrownAway(t *testing.T) {
	for name, c := range map[string]struct {
		fn func(*waybill.Tx, string) error
		// left is what Update's error is made of, if it has one.
		left bool
	}{
		"it commits":       {fn: func(tx *waybill.Tx, saw string) error { return tx.Put([]byte("copy"), []byte(saw)) }},
		"it only reads":    {fn: func(*waybill.Tx, string) error { return nil }},
		"it fails":         {fn: func(_ *waybill.Tx, saw string) error { return errors.New(saw) }, left: true},
		"it panics":        {fn: func(_ *waybill.Tx, saw string) error { panic(saw) }, left: true},
		"it rolls back":    {fn: func(tx *waybill.Tx, saw string) error { tx.Rollback(); return errors.New(saw) }, left: true},
		"it asks its time": {fn: func(tx *waybill.Tx, _ string) error { tx.ReadTimestamp(); return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 1, []string{"m"})
			saw, err := f.whilePending(true, c.fn)
			require.Equal(t, []string{"pending", "stored"}, saw)
			if c.left {
				require.EqualError(t, err, "stored")
			} else {
				require.NoError(t, err)
			}
			copied, _ := f.Get(f.ctx, []byte("copy"))
			require.NotEqual(t, "pending", string(copied))
		})
	}
}

// X8: a further read agrees with the early one, or ends the run.
func TestRunSeesOneStateAfterAnEarlyRead(t *testing.T) {
	for name, read := range map[string]func(*waybill.Tx) ([]byte, error){
		"get": func(tx *waybill.Tx) ([]byte, error) { return tx.Get([]byte("z")) },
		"get many": func(tx *waybill.Tx) ([]byte, error) {
			rows, err := tx.GetMany(byteKeys("z"))
			return append(rows, waybill.Row{})[0].Value, err
		},
		"scan": func(tx *waybill.Tx) ([]byte, error) {
			for row, err := range tx.Scan(waybill.Prefix("z")) {
				return row.Value, err
			}
			return nil, nil
		},
	} {
		for _, doomed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", doomed), func(t *testing.T) {
				_, err := start(t, 1, []string{"m"}).whilePending(doomed, func(tx *waybill.Tx, saw string) error {
					z, err := read(tx)
					if err == nil && string(z) != saw {
						t.Errorf("a run saw %q beside %q", z, saw)
					}
					return err
				})
				require.NoError(t, err)
			})
		}
	}
}

// X8.
func TestNoOtherReadSeesAPendingWrite(t *testing.T) {
	key := []byte("a")
	type reader func(*waybill.Tx) ([]byte, error)
	plain := func(tx *waybill.Tx) ([]byte, error) { return tx.Get(key) }
	locking := func(tx *waybill.Tx) ([]byte, error) { return tx.GetForUpdate(key) }
	begin := func(db *waybill.DB, ctx context.Context, fn func(*waybill.Tx) error) (waybill.Timestamp, error) { //nolint:revive // It stands beside method expressions.
		tx := db.Begin(ctx)
		defer tx.Rollback()
		return 0, fn(tx)
	}
	for name, c := range map[string]struct {
		run  func(*waybill.DB, context.Context, func(*waybill.Tx) error) (waybill.Timestamp, error)
		read reader
	}{
		"Begin":         {begin, locking},
		"View":          {(*waybill.DB).View, locking},
		"a plain read":  {(*waybill.DB).Update, plain},
		"a second read": {(*waybill.DB).Update, func(tx *waybill.Tx) ([]byte, error) { _, _ = tx.Get([]byte("b")); return locking(tx) }},
		"a row": {(*waybill.DB).Update, func(tx *waybill.Tx) ([]byte, error) {
			row, err := tx.GetRowForUpdate(key)
			return row.Value, err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 1, []string{"m"})
			ended := f.stall(true)
			time.Sleep(50 * time.Millisecond)
			require.Equal(t, "stored", f.text(f.Get(f.ctx, key)))
			_, err := c.run(f.DB, f.ctx, func(tx *waybill.Tx) error {
				if value, err := c.read(tx); string(value) != "stored" {
					t.Errorf("read %q, %v", value, err)
				}
				return nil
			})
			require.NoError(t, err)
			require.ErrorIs(t, <-ended, waybill.ErrConflict)
		})
	}
}

// P2, X8, X9: chains through several clients, a third of them across ranges, lose no update while leases move.
func TestHotKeyCountsEveryCommit(t *testing.T) {
	f := start(t, 3, []string{"m"})
	f.put("n", "0", "copy", "0")
	clients := []*waybill.DB{f.DB, f.connect(), f.connect()}
	const callers, each = 24, 40
	var group errgroup.Group
	var lastCopy atomic.Int64
	for i := range callers {
		group.Go(func() (err error) {
			for n := 0; n < each && err == nil; n++ {
				var count int64
				_, err = clients[i%len(clients)].Update(f.ctx, func(tx *waybill.Tx) error {
					value, err := tx.GetForUpdate([]byte("n"))
					count, _ = strconv.ParseInt(string(value), 10, 64)
					count++
					if count%3 == 0 {
						err = errors.Join(err, tx.Put([]byte("copy"), strconv.AppendInt(nil, count, 10)))
					}
					return errors.Join(err, tx.Put([]byte("n"), strconv.AppendInt(nil, count, 10)))
				})
				if i == 0 && n%4 == 0 {
					_ = f.MoveLease(f.ctx, []byte([]string{"n", "copy"}[n/4%2]))
				}
				if count%3 == 0 && err == nil {
					lastCopy.Store(count)
				}
				known := lastCopy.Load()
				if copied, _ := f.Get(f.ctx, []byte("copy")); i == 1 && mustInt(copied) < known {
					return fmt.Errorf("read the copy %s after %d was acknowledged", copied, known)
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Equal(t, []string{fmt.Sprint("copy=", callers*each), fmt.Sprint("n=", callers*each)}, f.all(f.Scan(f.ctx, waybill.Span{})))
}

func mustInt(text []byte) int64 {
	n, _ := strconv.ParseInt(string(text), 10, 64)
	return n
}

// X10: a function that knows nothing of locks gets its turn, among faster writers of every kind, even if it
// takes longer than a lock lasts at first.
func TestSlowTransactionDoesNotStarve(t *testing.T) {
	f := start(t, 1, []string{"m"})
	f.put("a", "0", "z", "0")
	ctx, stop := context.WithCancel(f.ctx)
	var group errgroup.Group
	for _, write := range []func(){
		func() { _, _ = f.Exec(ctx, waybill.NewTxn().Add([]byte("z"), 1)) },
		func() { _, _ = f.Update(ctx, func(tx *waybill.Tx) error { return add(tx, tx.GetForUpdate, "a", 1) }) },
		func() {
			_, _ = f.Update(ctx, func(tx *waybill.Tx) error { return errors.Join(add(tx, tx.Get, "z", 1), add(tx, tx.Get, "a", 1)) })
		},
		func() { _, _ = f.Exec(ctx, waybill.NewTxn().Add([]byte("a"), 1).WithID(fmt.Sprint(rand.Uint64()))) },
		func() {
			if tx := f.Begin(ctx); add(tx, tx.Get, "a", 1) == nil {
				_, _ = tx.Commit()
			}
		},
	} {
		group.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				write()
			}
			return nil
		})
	}
	runs := 0
	_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
		runs++
		if runs > 12 {
			return errors.New("starved")
		}
		_, read := tx.Get([]byte("z"))
		err := errors.Join(read, add(tx, tx.Get, "a", 1))
		time.Sleep(txn.LockTime * 3 / 2)
		return err
	})
	stop()
	require.NoError(t, errors.Join(err, group.Wait()))
}

// X10: nor does one that scans keys among which others keep writing, in one range or across several.
func TestScanningTransactionDoesNotStarve(t *testing.T) {
	for name, reverse := range map[string]bool{"forward": false, "reverse": true} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 1, []string{"m", "t"})
			f.put("a", "0", "n", "0")
			ctx, done := f.ctx, new(atomic.Bool)
			var group errgroup.Group
			fresh := func(prefix string) []byte { return fmt.Append(nil, prefix, rand.N(50)) }
			for _, write := range []func() error{
				func() error { _, err := f.Put(ctx, fresh("b"), nil); return err },
				func() error {
					_, err := f.Exec(ctx, waybill.NewTxn().Put(fresh("u"), nil).Put(fresh("o"), nil))
					return err
				},
				func() error {
					_, err := f.Exec(ctx, waybill.NewTxn().Put(fresh("c"), nil).Put(fresh("v"), nil))
					return err
				},
				func() error {
					_, err := f.Update(ctx, func(tx *waybill.Tx) error { return add(tx, tx.GetForUpdate, "a", 1) })
					return err
				},
			} {
				group.Go(func() (err error) {
					for ; err == nil && !done.Load(); time.Sleep(time.Millisecond) {
						err = write()
					}
					return err
				})
			}
			var options []waybill.ScanOption
			if reverse {
				options = append(options, waybill.Reverse())
			}
			runs := 0
			_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
				runs++
				if runs > 12 {
					return errors.New("starved")
				}
				for _, err := range tx.Scan(waybill.Between(nil, []byte("t")), options...) {
					if err != nil {
						return err
					}
				}
				time.Sleep(txn.LockTime / 2)
				return errors.Join(add(tx, tx.GetForUpdate, "a", 1), tx.Put([]byte("total"), nil))
			})
			done.Store(true)
			require.NoError(t, errors.Join(err, group.Wait()))
		})
	}
}

// The anchor is the key that others contend for, in whatever order the writes come.
func TestAnchorIsTheContendedKey(t *testing.T) {
	f := start(t, 1, []string{"m"})
	f.put("header", "0", "zone", "0")
	anchoredAtHeader := func(before func(*waybill.Tx)) bool {
		tx := f.Begin(f.ctx)
		defer tx.Rollback()
		before(tx)
		require.NoError(t, errors.Join(tx.Put([]byte("zone"), nil), tx.Put([]byte("header"), nil)))
		other := f.Begin(f.ctx)
		require.NoError(t, other.Put([]byte("header"), nil))
		return len(tx.ID()) == len(other.ID()) // An ID ends with its anchor.
	}
	require.False(t, anchoredAtHeader(func(*waybill.Tx) {}))
	require.True(t, anchoredAtHeader(func(tx *waybill.Tx) { f.text(tx.Get([]byte("header"))) }))
	require.True(t, anchoredAtHeader(func(tx *waybill.Tx) { f.text(tx.Get([]byte("zone"))); f.text(tx.GetForUpdate([]byte("header"))) }))

	// Blind writes tell nothing, but the holder says which key its readers have had to wait for.
	require.Eventually(t, func() bool {
		f.put("zone", "", "header", "")
		f.text(f.Get(f.ctx, []byte("header")))
		return anchoredAtHeader(func(*waybill.Tx) {})
	}, patience, time.Millisecond)
}
