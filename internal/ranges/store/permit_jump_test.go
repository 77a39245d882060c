package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// L14: a holder tells a follower that it vouches for how far its permits may have reached, and the follower reports that to the
// next holder. A clock that was once far ahead must have no part in it (bug 3200).
func TestPastJumpOfAHoldersClockDoesNotHoldUpItsSuccessor(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Skew(time.Hour, 1)
		c.Start(1, Put("k", "ahead"))
		time.Sleep(3 * time.Second)
		c.Skew(0, 1)
		time.Sleep(5 * time.Second)
		if c.Route("k").Holder != 1 {
			c.Transfer("k", 1)
		}
		c.Crash(3)
		c.Restart(3)
		time.Sleep(5 * time.Second)
		read := c.Must(Get("k", 0)).Timestamp

		c.Crash(1)
		written, err := c.DoWithin(5*time.Second, Put("k", "new"))
		require.NoError(t, err)
		require.NoError(t, written.Err())
		require.Greater(t, written.Timestamp, read)
	})
}
