package kv_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

func byteKeys(keys ...string) (all [][]byte) {
	for _, key := range keys {
		all = append(all, []byte(key))
	}
	return all
}

// shown returns rows as "key=value", or the key alone if it is absent.
func (f *fixture) shown(rows []waybill.Row, err error) (all []string) {
	f.t.Helper()
	require.NoError(f.t, err)
	for _, row := range rows {
		if row.Deleted {
			all = append(all, string(row.Key))
		} else {
			all = append(all, fmt.Sprintf("%s=%s", row.Key, row.Value))
		}
	}
	return all
}

// P2, T2: GetMany joins the transaction's snapshot, as single gets do.
func TestTxGetMany(t *testing.T) {
	f := start(t, 1, []string{"m"})
	for _, get := range []func(*waybill.Tx, [][]byte) ([]waybill.Row, error){(*waybill.Tx).GetMany, (*waybill.Tx).GetManyForUpdate} {
		f.put("a", "1", "b", "1", "x", "1", "y", "1")
		tx := f.Begin(f.ctx)
		require.NoError(t, tx.Put([]byte("own"), []byte("new")))
		require.NoError(t, tx.Delete([]byte("b")))
		require.Empty(t, f.shown(get(tx, nil)))
		require.Equal(t, []string{"x=1", "own=new", "b", "none", "a=1", "x=1"}, f.shown(get(tx, byteKeys("x", "own", "b", "none", "a", "x"))))
		written := f.put("y", "2")
		require.Equal(t, []string{"a=1", "y=2"}, f.shown(get(tx, byteKeys("a", "y"))))
		require.GreaterOrEqual(t, tx.ReadTimestamp(), written)
		_, err := get(f.Begin(f.ctx), byteKeys("a", ""))
		require.ErrorIs(t, err, waybill.ErrInvalid)

		f.put("a", "3", "z", "3")
		_, err = get(tx, byteKeys("c", "z"))
		require.ErrorIs(t, err, waybill.ErrConflict)
		_, err = tx.Commit()
		require.ErrorIs(t, err, waybill.ErrConflict)
	}
}

// X1: absent keys count as read.
func TestTxGetManyIsValidatedAtCommit(t *testing.T) {
	f := start(t, 1, []string{"k1000"})
	var wanted []string
	for i := range 2000 {
		wanted = append(wanted, fmt.Sprintf("k%04d", i))
	}
	tx := f.Begin(f.ctx)
	require.Equal(t, wanted, f.shown(tx.GetMany(byteKeys(wanted...))))
	f.put("k1777", "")
	require.NoError(t, tx.Put([]byte("a"), nil))
	_, err := tx.Commit()
	require.ErrorIs(t, err, waybill.ErrConflict)
}
