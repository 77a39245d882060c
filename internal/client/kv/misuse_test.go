package kv_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// P4: whatever a caller does with its Tx, a call that fails with ErrInvalid has applied nothing.
func TestMisuseIsRefusedAndAppliesNothing(t *testing.T) {
	f, key := start(t, 1, nil), []byte("k")
	update := func(end func(*waybill.Tx) error) error {
		_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
			_, _ = tx.GetForUpdate(key)
			return errors.Join(tx.Put(key, []byte("v")), end(tx))
		})
		return err
	}
	errorOf := func(_ any, err error) error { return err }
	var kept *waybill.Tx
	_, err := f.Update(f.ctx, func(tx *waybill.Tx) error { kept = tx; return nil })
	require.NoError(t, err)
	for name, err := range map[string]error{
		"Commit inside Update":        update(func(tx *waybill.Tx) error { return errorOf(tx.Commit()) }),
		"the same, its error ignored": update(func(tx *waybill.Tx) error { _, _ = tx.Commit(); return nil }),
		"Rollback inside Update":      update(func(tx *waybill.Tx) error { tx.Rollback(); return nil }),
		"Commit inside View":          errorOf(f.View(f.ctx, func(tx *waybill.Tx) error { return errorOf(tx.Commit()) })),
		"a write after Update":        kept.Put(key, []byte("v")),
		"Commit after Update":         errorOf(kept.Commit()),
		"Update of nil":               errorOf(f.Update(f.ctx, nil)),
		"View of nil":                 errorOf(f.View(f.ctx, nil)),
		"Exec of nil":                 errorOf(f.Exec(f.ctx, nil)),
	} {
		require.ErrorIs(t, err, waybill.ErrInvalid, name)
	}
	require.ErrorIs(t, errorOf(f.Get(f.ctx, key)), waybill.ErrNotFound)
}

// It would come from a missing idempotency key, in a program that counts on repeats being safe.
func TestEmptyIDIsRefused(t *testing.T) {
	f := start(t, 1, nil)
	_, err := f.Exec(f.ctx, waybill.NewTxn().WithID("").Add([]byte("paid"), 100))
	require.ErrorIs(t, err, waybill.ErrInvalid)
	require.Empty(t, f.all(f.Scan(f.ctx, waybill.Span{})))
}
