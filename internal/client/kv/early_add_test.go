package kv_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// X8: a client hands a key from one of its runs to the next without asking the holder. No run here can commit.
func TestNoRunIsHandedTheWriteOfOneWhoseAddFails(t *testing.T) {
	f := start(t, 1, nil)
	f.put("a", "stored", "counter", "no number")
	var callers errgroup.Group
	for range 16 {
		callers.Go(func() error {
			for range 30 {
				var wrong error
				_, err := f.Update(f.ctx, func(tx *waybill.Tx) error {
					value, err := tx.GetForUpdate([]byte("a"))
					if err == nil && string(value) != "stored" {
						wrong = fmt.Errorf("a run saw %q", value)
					}
					return errors.Join(err, tx.Put([]byte("a"), []byte("never")), tx.Add([]byte("counter"), 1))
				})
				if wrong != nil || !errors.Is(err, waybill.ErrInvalid) {
					return errors.Join(wrong, fmt.Errorf("the update ended with: %w", err))
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
}
