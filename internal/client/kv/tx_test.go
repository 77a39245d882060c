package kv_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// Random puts, deletes, gets and scans agree with a map, before and after each commit.
func TestTxSeesItsOwnWrites(t *testing.T) {
	f := start(t, 1, []string{"10", "17", "30"}, tinyPages)
	random := rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprintf("%02d", random.IntN(40)) }
	model := map[string]string{}
	for round := range 8 {
		tx := f.Begin(f.ctx)
		for step := range 100 {
			switch k := key(); random.IntN(5) {
			case 0:
				model[k] = fmt.Sprint(round, step)
				require.NoError(t, tx.Put([]byte(k), []byte(model[k])))
			case 1:
				delete(model, k)
				require.NoError(t, tx.Delete([]byte(k)))
			case 2:
				value, err := tx.Get([]byte(k))
				require.Equal(t, model[k], string(value))
				require.Equal(t, model[k] == "", errors.Is(err, waybill.ErrNotFound))
			default:
				other := key()
				s, limit, reverse := waybill.Between(min(k, other), max(k, other)), random.IntN(6), random.IntN(2) == 0
				opts := []waybill.ScanOption{waybill.Limit(limit)}
				if reverse {
					opts = append(opts, waybill.Reverse())
				}
				require.Equal(t, scanModel(model, s, limit, reverse), f.all(tx.Scan(s, opts...)))
			}
		}
		_, err := tx.Commit()
		require.NoError(t, err)
		limit := random.IntN(20)
		require.Equal(t, scanModel(model, waybill.Span{}, limit, true), f.all(f.Scan(f.ctx, waybill.Span{}, waybill.Reverse(), waybill.Limit(limit))))
	}
}

func scanModel(model map[string]string, s waybill.Span, limit int, reverse bool) (rows []string) {
	keys := slices.Sorted(maps.Keys(model))
	if reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if s.Contains([]byte(key)) && (limit == 0 || len(rows) < limit) {
			rows = append(rows, key+"="+model[key])
		}
	}
	return rows
}

// P2, X1: a commit conflicts with a write to any key or gap that it read, and with no other.
func TestConflictsFollowWhatWasRead(t *testing.T) {
	f := start(t, 1, []string{"m"})
	get := func(key string) func(*waybill.Tx) {
		return func(tx *waybill.Tx) { _, _ = tx.Get([]byte(key)) }
	}
	scan := func(opts ...waybill.ScanOption) func(*waybill.Tx) {
		return func(tx *waybill.Tx) { f.all(tx.Scan(waybill.Span{}, opts...)) }
	}
	abandon := func(tx *waybill.Tx) {
		for _, err := range tx.Scan(waybill.Span{}) {
			require.NoError(t, err)
			break
		}
	}
	f.put("c", "", "e", "", "s", "", "u", "")
	for _, c := range []struct {
		name     string
		read     func(*waybill.Tx)
		written  string
		conflict bool
	}{
		{"key", get("c"), "c", true},
		{"absent key", get("d"), "d", true},
		{"other key", get("c"), "e", false},
		{"gap", scan(), "n", true},
		{"gap before the limit", scan(waybill.Limit(3)), "r", true},
		{"last row of the limit", scan(waybill.Limit(3)), "s", true},
		{"just past the limit", scan(waybill.Limit(3)), "s\x00", false},
		{"last row in reverse", scan(waybill.Limit(2), waybill.Reverse()), "s", true},
		{"just past it in reverse", scan(waybill.Limit(2), waybill.Reverse()), "r\xff", false},
		{"row before a break", abandon, "c", true},
		{"row after a break", abandon, "e", false},
	} {
		tx := f.Begin(f.ctx)
		c.read(tx)
		f.put(c.written, "")
		require.NoError(t, tx.Put([]byte("c"), nil))
		_, err := tx.Commit()
		if c.conflict {
			require.ErrorIs(t, err, waybill.ErrConflict, c.name)
		} else {
			require.NoError(t, err, c.name)
		}
		if !slices.Contains([]string{"c", "e", "s", "u"}, c.written) {
			_, err = f.Delete(f.ctx, []byte(c.written))
			require.NoError(t, err)
		}
	}
}

// T2: a later read moves the snapshot up to a newer version, unless an earlier read has changed.
func TestSnapshotMovesUpOrFails(t *testing.T) {
	f := start(t, 1, []string{"m"})
	f.put("a", "1", "x", "1", "y", "1")
	tx := f.Begin(f.ctx)
	require.Equal(t, "1", f.text(tx.Get([]byte("a"))))
	written := f.put("x", "2")
	require.Equal(t, "2", f.text(tx.Get([]byte("x"))))
	require.GreaterOrEqual(t, tx.ReadTimestamp(), written)

	f.put("a", "3", "y", "3")
	_, err := tx.Get([]byte("y"))
	require.ErrorIs(t, err, waybill.ErrConflict)
	_, err = tx.Commit()
	require.ErrorIs(t, err, waybill.ErrConflict)
}

// P5: the timestamp that a scan takes in its first range says nothing about the next one.
func TestScanIsUncertainPastItsFirstRange(t *testing.T) {
	f := start(t, 1, []string{"m"})
	f.put("a", "old", "z", "old")
	for last, opts := range map[string][]waybill.ScanOption{"z": nil, "a": {waybill.Reverse()}} {
		var values []string
		for row, err := range f.Begin(f.ctx).Scan(waybill.Span{}, opts...) {
			require.NoError(t, err)
			if values = append(values, string(row.Value)); len(values) == 1 {
				f.put(last, "new "+last)
			}
		}
		require.Equal(t, "new "+last, values[1])
	}
}

// A lock that is not given back keeps the next transaction waiting for all of txn.LockTime.
func TestEveryEndGivesLocksBack(t *testing.T) {
	f := start(t, 1, nil)
	f.put("k0", "")
	for name, end := range map[string]func(*waybill.Tx) error{
		"rollback":  func(*waybill.Tx) error { return errors.New("no") },
		"read-only": func(*waybill.Tx) error { return nil },
		"merged reads": func(tx *waybill.Tx) error {
			for range 5 {
				f.all(tx.Scan(waybill.Prefix("k")))
			}
			return tx.Put([]byte("k0"), nil)
		},
	} {
		shortest := txn.LockTime
		for i := 0; i < 50 && shortest >= txn.LockTime/2; i++ {
			_, _ = f.Update(f.ctx, func(tx *waybill.Tx) error {
				f.text(tx.GetForUpdate([]byte("k0")))
				return end(tx)
			})
			next, began := f.Begin(f.ctx), time.Now()
			f.text(next.GetForUpdate([]byte("k0")))
			shortest = min(shortest, time.Since(began))
			next.Rollback()
		}
		require.Less(t, shortest, txn.LockTime/2, name)
	}
}

// A read inside a scan's loop must not move the snapshot past rows that are fetched but not yet seen.
func TestReadInsideScanKeepsOneSnapshot(t *testing.T) {
	f := start(t, 1, nil)
	f.put("k1", "old", "k2", "old", "z", "old")
	tx := f.Begin(f.ctx)
	var errs []error
	for _, err := range tx.Scan(waybill.Prefix("k")) {
		if err == nil {
			f.put("k2", "new", "z", "new")
			_, err = tx.Get([]byte("z"))
		}
		errs = append(errs, err)
	}
	require.Len(t, errs, 2)
	require.ErrorIs(t, errs[0], waybill.ErrConflict)
	require.ErrorIs(t, errs[1], waybill.ErrConflict)
}

// View ends even if its keys change between any two reads, and it reads other keys on every run.
func TestViewEndsUnderConstantChange(t *testing.T) {
	f := start(t, 1, []string{"m"})
	for name, keyOf := range map[string]func(run int) string{
		"same keys": func(int) string { return "" },
		"new keys":  strconv.Itoa,
	} {
		runs := 0
		_, err := f.View(f.ctx, func(tx *waybill.Tx) error {
			runs++
			a, z := "a"+keyOf(runs), "z"+keyOf(runs)
			first, _ := tx.Get([]byte(a))
			f.put(a, name+strconv.Itoa(runs), z, name+strconv.Itoa(runs))
			second, err := tx.Get([]byte(z))
			if !errors.Is(err, waybill.ErrConflict) {
				require.Equal(t, string(first), string(second))
			}
			return nil // Even a function that hides the conflict is run again.
		})
		require.NoError(t, err)
		require.Equal(t, map[string]int{"same keys": 2, "new keys": 5}[name], runs)
	}
}

// An automatic retry that only repeated the writes would lose one of two increments.
func TestRetryRepeatsTheReads(t *testing.T) {
	f := start(t, 1, nil)
	f.put("n", "0")
	runs := 0
	_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
		err := add(tx, tx.Get, "n", 1)
		runs++
		if runs == 1 {
			f.put("n", "1")
		}
		return err
	})
	require.NoError(t, err)
	require.Equal(t, "2", f.text(f.Get(f.ctx, []byte("n"))))
}

func add(tx *waybill.Tx, get func([]byte) ([]byte, error), key string, delta int) error {
	value, err := get([]byte(key))
	if err != nil {
		return err
	}
	n, err := strconv.Atoi(string(value))
	if err != nil {
		return err
	}
	return tx.Put([]byte(key), []byte(strconv.Itoa(n+delta)))
}

// P2: transfers across ranges keep the total, and no kind of read ever sees another.
func TestTransfersKeepTheTotal(t *testing.T) {
	accounts := []string{"a", "b", "h", "i", "p", "q"}
	f := start(t, 3, []string{"g", "o"})
	var keys [][]byte
	for _, account := range accounts {
		f.put(account, "0")
		keys = append(keys, []byte(account))
	}
	balanced := func(kind string, values [][]byte) error {
		total := 0
		for _, value := range values {
			n, _ := strconv.Atoi(string(value))
			total += n
		}
		if total != 0 || len(values) != len(accounts) {
			return fmt.Errorf("%s saw %q", kind, values)
		}
		return nil
	}
	transfer := func(ctx context.Context, lock bool) error {
		_, err := f.Update(ctx, func(tx *waybill.Tx) error {
			get := tx.Get
			if lock {
				get = tx.GetForUpdate
			}
			i, j := rand.N(len(accounts)), rand.N(len(accounts))
			return errors.Join(add(tx, get, accounts[min(i, j)], -5), add(tx, get, accounts[max(i, j)], 5))
		})
		return err
	}
	group, ctx := errgroup.WithContext(f.ctx)
	for _, step := range []func() error{
		func() error { return transfer(ctx, true) },
		func() error { return transfer(ctx, true) },
		func() error { return transfer(ctx, false) },
		func() error { return transfer(ctx, false) },
		func() error {
			rows, err := f.GetMany(ctx, keys)
			var values [][]byte
			for _, row := range rows {
				values = append(values, row.Value)
			}
			return errors.Join(err, balanced("GetMany", values))
		},
		func() error {
			var values [][]byte
			for row, err := range f.Scan(ctx, waybill.Span{}) {
				if err != nil {
					return err
				}
				values = append(values, row.Value)
			}
			return balanced("Scan", values)
		},
		func() error {
			_, err := f.View(ctx, func(tx *waybill.Tx) (err error) {
				values := make([][]byte, len(keys))
				for i, key := range keys {
					if values[i], err = tx.Get(key); err != nil {
						return err
					}
				}
				return balanced("View", values)
			})
			return err
		},
	} {
		group.Go(func() (err error) {
			for i := 0; i < 60 && err == nil; i++ {
				err = step()
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestFailedTransactionAppliesNothing(t *testing.T) {
	f := start(t, 1, nil)
	key, refusal := []byte("a"), errors.New("changed my mind")
	_, err := f.Update(f.ctx, func(tx *waybill.Tx) error { return errors.Join(tx.Put(key, nil), refusal) })
	require.ErrorIs(t, err, refusal)
	_, err = f.View(f.ctx, func(tx *waybill.Tx) error { return tx.Put(key, nil) })
	require.ErrorIs(t, err, waybill.ErrInvalid)

	tx := f.Begin(f.ctx)
	require.NoError(t, tx.Put(key, nil))
	tx.Rollback()
	_, err = tx.Commit()
	require.ErrorIs(t, err, waybill.ErrInvalid)
	require.Empty(t, f.all(f.Scan(f.ctx, waybill.Span{})))
}

func TestLimitsAreNamedAndChangeNothing(t *testing.T) {
	f := start(t, 1, nil)
	largest := make([]byte, waybill.MaxValueBytes)
	for limit, write := range map[string]func(*waybill.Tx){
		"1 to 4096": func(tx *waybill.Tx) { _ = tx.Put(nil, nil) },
		"4 KiB":     func(tx *waybill.Tx) { _ = tx.Delete(make([]byte, waybill.MaxKeyBytes+1)) },
		"1 MiB":     func(tx *waybill.Tx) { _ = tx.Put([]byte("b"), make([]byte, waybill.MaxValueBytes+1)) },
		"16 MiB": func(tx *waybill.Tx) {
			for i := range byte(16) {
				_ = tx.Put([]byte{i}, largest)
			}
		},
	} {
		_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
			write(tx) // The function ignores the refusal, but its other write must not commit alone.
			_ = tx.Put([]byte("a"), nil)
			return nil
		})
		require.ErrorIs(t, err, waybill.ErrInvalid)
		require.ErrorContains(t, err, limit)
	}
	require.ErrorIs(t, scanError(f.Scan(f.ctx, waybill.Between("b", "a"))), waybill.ErrInvalid)
	require.ErrorIs(t, scanError(f.Scan(f.ctx, waybill.Span{}, waybill.Limit(-1))), waybill.ErrInvalid)
	require.Empty(t, f.all(f.Scan(f.ctx, waybill.Span{})))

	longest := []byte(strings.Repeat("\xff", waybill.MaxKeyBytes))
	_, err := f.Put(f.ctx, longest, largest)
	require.NoError(t, err)
	_, err = f.Update(f.ctx, func(tx *waybill.Tx) error {
		require.Len(t, f.all(tx.Scan(waybill.Prefix(longest), waybill.Limit(1))), 1)
		return tx.Delete(longest)
	})
	require.NoError(t, err)
}
