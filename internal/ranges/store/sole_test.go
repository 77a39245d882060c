package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestOnlyVoterTakesNoDamagedWriteForATornOne(t *testing.T) {
	Run(t, 1, func(c *Cluster) {
		time.Sleep(100 * time.Millisecond) // until between two heartbeats, whose frames would follow the write's
		c.Must(Put("k", "acknowledged"))
		c.Crash(1)
		c.FlipInLog(1, "acknowledged")
		err := c.TryRestart(1)
		require.True(c.T, api.HasCode(err, api.Code_DAMAGED), "the start gave %v", err)
	})
}
