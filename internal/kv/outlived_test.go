package kv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/keys"
)

// A caller that named no time must not be told that a time is not covered.
func TestTransactionThatOutlivesHistoryRunsAgain(t *testing.T) {
	f := start(t, 1, nil)
	f.put("a", "1", "b", "2")
	runs := 0
	_, err := f.View(f.ctx, func(tx *waybill.Tx) error {
		if _, err := tx.Get([]byte("a")); err != nil {
			return err
		}
		if runs++; runs == 1 {
			collect := &wire.Collect{Oldest: uint64(f.put("c", "3"))}
			_, err := f.cluster.KV(0).Router().Do(f.ctx, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: collect})
			require.NoError(t, err)
		}
		_, err := tx.Get([]byte("b"))
		return err
	})
	require.NoError(t, err)
	require.Equal(t, 2, runs)
}
