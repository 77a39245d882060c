package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// F5: the stores' word outlasts them all.
func TestFeedIsToldThatAllDisksWerePutBackThoughAllWereWipedSince(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty)
	kept := c.scanned()
	saved := c.coldCopy()
	c.write(state{"m": "lost"})
	lost := c.scanned()
	c.putBack(saved)
	for i := range 3 {
		c.eventually("health", func() bool {
			status, err := c.db.Status(t.Context())
			return err == nil && status.Healthy
		})
		c.Wipe(i)
		c.Restart(i)
		_, err := c.resume(lost)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		_, err = c.resume(kept)
		require.NoError(t, err)
	}
}
