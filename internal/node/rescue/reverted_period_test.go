package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// P7: the survivor has one half of a transaction, and its history keeps that.
func TestNoStateIsGivenFromThePeriodThatARecoveryReverted(t *testing.T) {
	c := start(t, 3)
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	require.NoError(t, c.db.Split(c.ctx, key(5)))
	must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	c.stopThird()
	whole := must(c.db.Exec(c.ctx, waybill.NewTxn().Put(key(0), nil).Put(key(8), nil))).Timestamp
	want := c.sum()
	torn := must(c.db.Exec(c.ctx, waybill.NewTxn().Put(key(1), nil).Put(key(9), nil))).Timestamp
	c.sum() // Both halves have then been written.
	c.lag(keys.User(key(9)), whole)
	c.applyWhole(*c.planFor(2, 3), whole)
	c.SetAlone(0)
	c.Restart(0)
	end := must(c.db.Backup(c.ctx, url, waybill.BackupOptions{})).End
	archive := must(waybill.OpenArchive(c.ctx, url))

	_, err := c.db.AsOf(torn).Get(c.ctx, key(1))
	assert.ErrorIs(t, err, waybill.ErrNotCovered, "a read")
	_, err = archive.Fingerprint(c.ctx, torn, nil)
	assert.ErrorIs(t, err, waybill.ErrNotCovered, "a query")
	_, err = c.db.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: torn, IntoPrefix: []byte("copy/")})
	assert.ErrorIs(t, err, waybill.ErrNotCovered, "a restore")

	windows := must(archive.Windows(nil))
	require.Len(t, windows, 2)
	require.Equal(t, whole, windows[0].End)
	for _, at := range []waybill.Timestamp{whole, windows[1].Start, end} {
		require.Equal(t, want, must(archive.Fingerprint(c.ctx, at, nil)))
		require.Equal(t, want, must(c.db.AsOf(at).Fingerprint(c.ctx, waybill.Span{})))
	}
}
