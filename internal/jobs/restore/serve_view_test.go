package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// Bug 4203.
func TestViewOfAServedBackupRunsAgainOnceItsSnapshotHasExpired(t *testing.T) {
	t.Parallel()
	c, ctx := startSingle(t), t.Context()
	c.write(state{"a": "1", "b": "1"})
	first, served := c.backUp(), c.serve(0)
	expire := func() {
		c.write(state{"a": "2", "b": "2"})
		require.NoError(t, c.tryExpiry(c.backUp().End))
		c.eventually("the server has seen the expiry", func() bool {
			return failureOf(served.AsOf(first.End).Get(ctx, []byte("b"))) != nil
		})
	}
	var runs int
	var a, b []byte
	_, err := served.View(ctx, func(tx *waybill.Tx) (err error) {
		runs++
		if a, err = tx.Get([]byte("a")); err != nil {
			return err
		}
		if runs == 1 {
			expire()
		}
		b, err = tx.Get([]byte("b"))
		return err
	})
	require.NoError(t, err)
	require.Equal(t, "2 2", string(a)+" "+string(b))
}
