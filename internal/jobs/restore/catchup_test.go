package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// catchUp reads a chain's changes to its end.
func (s served) catchUp(since waybill.Timestamp) error {
	for _, err := range s.open().Changes(s.t.Context(), since, waybill.Latest, nil) {
		if err != nil {
			return err
		}
	}
	return nil
}

// F6. The consumer is ahead of the last link, which may have lost writes too.
func TestCatchUpFromAChainDoesNotPassOverARecovery(t *testing.T) {
	t.Parallel()
	for name, linkHasLostWrites := range map[string]bool{"a new chain": true, "the same chain": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3, blobtest.NewMemory().Faulty, withServer).served()
			c.write(state{"k": "kept"})
			before := c.link(waybill.BackupOptions{})
			lose := c.lag(2)
			if linkHasLostWrites {
				c.link(waybill.BackupOptions{})
			}
			c.write(state{"k": "lost"})
			lost, err := c.resume(before.End)
			require.NoError(t, err)
			lose()

			after := c.link(waybill.BackupOptions{})
			require.Equal(t, linkHasLostWrites, after.Chain != before.Chain)
			rebuilt := c.now("").at | 1
			c.link(waybill.BackupOptions{})
			require.ErrorIs(t, c.catchUp(lost), waybill.ErrNotCovered)
			for _, since := range []waybill.Timestamp{after.Start, after.End, rebuilt} {
				require.NoError(t, c.catchUp(since))
			}
		})
	}
}

// F6.
func TestAgeOfAPositionDoesNotHideThatItIsLost(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty)
	kept, err := c.resume(c.now("").at)
	require.NoError(t, err)
	saved := c.coldCopy()
	c.write(state{"k": "lost"})
	position, err := c.resume(kept)
	require.NoError(t, err)
	time.Sleep(time.Second) // The outage begins at the copy's bound.
	scanned := c.now("").at | 1
	c.putBack(saved)
	_, err = c.db.SetSetting(t.Context(), "history", "2s")
	require.NoError(t, err)
	c.collectedPast("k", scanned)

	for since, mayCatchUp := range map[waybill.Timestamp]bool{kept: true, position: false, scanned: false} {
		_, err := c.resume(since)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		require.Equal(t, mayCatchUp, len(api.AsError(err).Windows) > 0, "%v", err)
	}
}
