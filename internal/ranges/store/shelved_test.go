package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/protocol"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

func TestStoreThatWasCutOffShelvesNothingForTheOthers(t *testing.T) {
	if known.Issue(t, "A node that was cut off keeps old entries for peers that missed nothing") {
		return
	}
	Run(t, 3, func(c *Cluster) {
		c.Has = func(protocol.Feature) bool { return true }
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
