package store_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/ranges/replica"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestCrashLeavesFewLargeEntriesToApplyTwice(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		const valueBytes = 8 << 10
		id := c.Route("k").Range.Id
		stored := func() uint64 {
			m, err := replica.Load(c.Engine(1).Local, id)
			require.NoError(c.T, err)
			return m.Progress.Index
		}
		last, unsaved := stored(), 0
		for i := range 40 {
			c.Must(Put(fmt.Sprint("k", i), strings.Repeat("v", valueBytes)))
			synctest.Wait() // No time passes, since a cut of the log would save the index too.
			if unsaved += valueBytes; stored() != last {
				last, unsaved = stored(), 0
			}
			require.LessOrEqual(c.T, unsaved, 128<<10)
		}
	})
}
