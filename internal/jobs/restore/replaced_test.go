package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// F3: the stores' word outlasts them all.
func TestFeedIsToldThatAllDisksWerePutBackThoughAllWereWipedSince(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty)
	kept := c.now("").at | 1
	saved := c.coldCopy()
	c.write(state{"m": "lost"})
	time.Sleep(time.Second) // The outage begins at the copies' bound.
	lost := c.now("").at | 1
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
