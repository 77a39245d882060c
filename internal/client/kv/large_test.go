package kv_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// The results under a caller's own ID go into one log entry, so the limit is on their sum over all ranges.
func TestOwnIDRefusesResultsOverTheLimit(t *testing.T) {
	f := start(t, 1, []string{"m"})
	txn := waybill.NewTxn().WithID("large").Put([]byte("done"), nil)
	for _, key := range strings.Split("abcdefghirstuvwxyz", "") {
		f.put(key, strings.Repeat("v", 1<<20))
		txn.Get([]byte(key))
	}
	_, err := f.Exec(f.ctx, txn)
	require.ErrorIs(t, err, waybill.ErrInvalid)
	require.ErrorContains(t, err, "16 MiB")
	_, err = f.Get(f.ctx, []byte("done"))
	require.ErrorIs(t, err, waybill.ErrNotFound)
}

// Eight million of these would make a log entry too large for any message, and so stop the range.
func TestRepeatedGetsOfAShortKeyCountTowardsTheLimit(t *testing.T) {
	f := start(t, 1, nil)
	txn := waybill.NewTxn().WithID("many")
	txn.Gets = slices.Repeat([][]byte{[]byte("k")}, waybill.MaxTxnBytes/8+1)
	_, err := f.Exec(f.ctx, txn)
	require.ErrorIs(t, err, waybill.ErrInvalid)
	require.ErrorContains(t, err, "16 MiB")
}

func TestTransactionOfTooManyRowsIsRefused(t *testing.T) {
	f := start(t, 1, nil)
	txn := waybill.NewTxn()
	txn.Gets = slices.Repeat([][]byte{[]byte("k")}, waybill.MaxTxnRows+1)
	_, err := f.Exec(f.ctx, txn)
	require.ErrorIs(t, err, waybill.ErrInvalid)
	require.ErrorContains(t, err, "1048576 writes, conditions and reads")
}

// A transaction that is within the limits stays so when it runs again, and locks what it reads.
func TestLocksDoNotCountTowardsTheLimit(t *testing.T) {
	f := start(t, 1, nil)
	var wanted [][]byte // 6 MiB that are read, and 6 MiB that are written
	for i := range 1536 {
		wanted = append(wanted, fmt.Appendf(nil, "%04096d", i))
	}
	update := func(conflicts int) error {
		_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
			if _, err := tx.GetMany(append(wanted, wanted[0])); err != nil {
				return err
			}
			conflicts--
			if conflicts >= 0 {
				f.put(string(wanted[1]), "changed")
			}
			for _, key := range wanted {
				if err := tx.Put(key, nil); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	}
	require.NoError(t, update(0))
	require.NoError(t, update(1))
}
