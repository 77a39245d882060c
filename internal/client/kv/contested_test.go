package kv_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// X10: each run has a rival that writes its key after its read. Only a lock lets a run commit first.
func TestRunAfterAConflictLocksWhatItReads(t *testing.T) {
	f := start(t, 1, nil)
	f.put("a", "0")
	db, key := kv.New(f.cluster.KV(0).Router()), keys.User([]byte("a"))
	db.Remote = true // A replay would lock the key too.
	var rivals errgroup.Group
	runs := 0
	_, err := db.Update(f.ctx, func(tx *kv.Tx) error {
		runs++
		if runs > 8 {
			return errors.New("starved")
		}
		_, err := tx.Get(key)
		rivals.Go(func() error {
			_, err := f.Put(f.ctx, []byte("a"), []byte("rival"))
			return err
		})
		time.Sleep(20 * time.Millisecond)
		return errors.Join(err, tx.Put(key, []byte("own")))
	})
	require.NoError(t, errors.Join(err, rivals.Wait()))
	require.Greater(t, runs, 1)
}
