package kv_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// X8: the write that the run saw fails, and another transaction then writes the same bytes.
func TestRunThatSawAFailedWriteIsThrownAwayThoughItsValueCommits(t *testing.T) {
	for name, end := range map[string]func(*waybill.Tx) error{
		"it commits":    func(tx *waybill.Tx) error { return tx.Put([]byte("copy"), nil) },
		"it only reads": func(*waybill.Tx) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f, a := start(t, 1, []string{"m"}), keys.User([]byte("a"))
			saw, err := f.whilePending(true, func(tx *waybill.Tx, saw string) (err error) {
				if stored, _ := f.Get(f.ctx, []byte("a")); saw != string(stored) {
					router := f.cluster.KV(0).Router()
					// It is older than the run, so it does not wait for the run's lock.
					_, err = router.Do(f.ctx, &wire.Request{Key: a, Commit: &wire.Commit{
						Id: &wire.TxnID{Anchor: a, Born: router.Time(), Nonce: rand.Uint64()}, Since: 1,
						Txn: &wire.Txn{Writes: []*wire.Write{{Key: a, Value: []byte("pending")}}},
					}})
				}
				return errors.Join(err, end(tx))
			})
			require.NoError(t, err)
			require.Greater(t, len(saw), 1, "the first run must be thrown away")
		})
	}
}
