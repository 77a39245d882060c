package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// X8: a node cannot keep what another program has seen from coming to light.
func TestRemoteFunctionSeesNoPendingWrite(t *testing.T) {
	f := start(t, 1, []string{"m"})
	db := kv.New(f.cluster.KV(0).Router())
	db.Remote = true
	ended := f.stall(true)
	time.Sleep(50 * time.Millisecond)
	_, err := db.Update(f.ctx, func(tx *kv.Tx) error {
		if value, err := tx.ValueForUpdate(keys.User([]byte("a"))); string(value) != "stored" {
			t.Errorf("read %q, %v", value, err)
		}
		return nil
	})
	require.NoError(t, err)
	require.ErrorIs(t, <-ended, waybill.ErrConflict)
}
