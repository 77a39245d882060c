package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// F5.
func TestFeedIsToldOfAWriteThatWasLostMomentsAfterTheCopy(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty)
	var saved copies
	var lost waybill.Timestamp
	for quick := false; !quick; {
		kept, began := c.now("").at, time.Now()
		saved = c.copyDisks(0)
		c.write(state{"m": began.String()})
		var err error
		lost, err = c.resume(kept)
		require.NoError(t, err)
		quick = time.Since(began) < time.Second
	}
	c.putBack(saved)
	_, err := c.resume(lost)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}
