package bulk

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

const smallRowBytes = 50

// importMany runs imports of their own keys on a new cluster, and returns how long that took.
func importMany(t *testing.T, imports, atOnce, bytes int) time.Duration {
	c := startCluster(t, 3)
	var group errgroup.Group
	var failed atomic.Int32
	group.SetLimit(atOnce)
	began := time.Now()
	for i := range imports {
		group.Go(func() error {
			_, err := c.ImportRows(c.ctx, randomRowsOf(smallRowBytes, fmt.Sprintf("many/%03d/", i), bytes), waybill.ImportOptions{})
			if err != nil {
				failed.Add(1)
			}
			return err
		})
	}
	err := group.Wait()
	took := time.Since(began)
	t.Logf("%d imports, %d at once: %d failed, %v", imports, atOnce, failed.Load(), took)
	require.NoError(t, err)
	c.requireMemoryBelow(memoryCapMiB)
	c.requireRows("many/", imports*bytes/smallRowBytes)
	jobs, err := c.Jobs(c.ctx)
	require.NoError(t, err)
	assert.Equal(t, imports, len(jobs), "no import had to start over")
	return took
}

func TestManyImportsAtOnceAreAsQuickAsFourAtATime(t *testing.T) {
	imports, bytes := sized(100, 200), sized(200_000, 3_000_000)
	var few time.Duration
	t.Run("four", func(t *testing.T) { few = importMany(t, imports, 4, bytes) })
	t.Run("all", func(t *testing.T) {
		if all := importMany(t, imports, imports, bytes); few > 0 {
			require.Less(t, all, 2*few)
		}
	})
}
