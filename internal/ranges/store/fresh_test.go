package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// T2: a read that is to be fresh for its range waits for the parts on other keys too.
func TestFreshRangeCoversUnresolvedParts(t *testing.T) {
	for name, read := range map[string]*wire.Request{"get": Get("n", 0), "scan": {Key: Key("n"), End: Key("o"), Scan: &wire.Scan{}}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				commit := newCrossing(c).commit
				c.Transfer("m", 2)
				commit.Commit.MinTimestamp = hlc.Add(commit.Commit.MinTimestamp, 100*time.Millisecond)
				committed := c.Must(commit).Timestamp
				read.FreshRange = true
				require.GreaterOrEqual(t, c.Must(read).Timestamp, committed)
			})
		})
	}
}
