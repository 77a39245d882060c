package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Store 2 has handed every lease to store 1, which dies. Survivors that campaign at the same moment split the vote.
func TestSlowSurvivorsDoNotSplitTheVote(t *testing.T) {
	const ranges = 12
	for name, test := range map[string]struct {
		slow []wire.StoreID
		heir wire.StoreID
	}{
		"beside the last leader": {slow: []wire.StoreID{3}, heir: 2},
		"both":                   {slow: []wire.StoreID{2, 3}, heir: 3},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				splitInto(c, ranges)
				for i := range ranges {
					c.Transfer(fmt.Sprintf("%04d", i), 2)
					c.Transfer(fmt.Sprintf("%04d", i), 1)
				}
				for _, id := range test.slow {
					c.SetSlow(id)
				}
				time.Sleep(2 * time.Second)
				c.Crash(1)
				time.Sleep(2300 * time.Millisecond)
				require.Zero(t, unheld(c, 2, 3))
				for i := range ranges {
					require.Equal(t, test.heir, c.Route(fmt.Sprintf("%04d", i)).Holder)
				}
			})
		})
	}
}
