package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestStoreThatWasCutOffShelvesNothingForTheOthers(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.ShelfBytes = 1 << 20
		c.Stop(3)
		c.Restart(3)
		time.Sleep(time.Minute)
		c.Outrun()
		require.Zero(c.T, c.Log(3).ShelvedBytes(), "before the cut")
		c.Cut(3, true)
		time.Sleep(time.Minute)
		c.Cut(3, false)
		time.Sleep(30 * time.Second)
		c.Outrun()
		require.Zero(c.T, c.Log(3).ShelvedBytes(), "after the cut")
	})
}

func TestStoreGoesOnShelvingForAPeerThatWasAwayBeforeItsOwnCut(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.ShelfBytes = 1 << 20
		c.Stop(3)
		c.Restart(3)
		time.Sleep(time.Minute)
		c.Cut(2, true)
		time.Sleep(time.Minute)
		c.Cut(3, true)
		time.Sleep(time.Minute)
		c.Cut(2, false)
		c.Cut(3, false)
		time.Sleep(30 * time.Second)
		before := c.Log(3).ShelvedBytes()
		c.Outrun()
		require.Greater(c.T, c.Log(3).ShelvedBytes(), before)
	})
}
