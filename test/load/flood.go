package load

import (
	"context"
	"fmt"
	"sync"

	"github.com/tallowmere/waybill/test/history"
)

const (
	floodKeys = 8192
	// floodCalls is how many calls each caller of a flood makes, one after the other.
	floodCalls = 4
)

// flood makes more calls at once than the cluster will queue. One that is refused must apply nothing.
func (c *client) flood(ctx context.Context) {
	var wg sync.WaitGroup
	for range c.Wide.Flood {
		caller := c.client(c.Int())
		caller.db = c.db
		wg.Go(func() {
			for range floodCalls {
				caller.floodOnce(ctx)
			}
		})
	}
	wg.Wait()
}

func (c *client) floodOnce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	// The keys follow the lanes of lists, and so lie in several ranges, outside the others' scans.
	key := func() string {
		n := c.IntN(floodKeys)
		return fmt.Sprintf("%slist/%d/flood-%d", c.keys.data().From, n%listLanes, n)
	}
	switch c.IntN(4) {
	case 0:
		c.getValueOf(ctx, "flood-get", key())
	case 1:
		op := c.recorder.Begin(history.Txn, "flood-txn")
		for i, key := range c.distinct(2, key) {
			op.Writes = append(op.Writes, c.putOrDelete(op, i, key))
		}
		c.commit(ctx, op)
	default:
		c.putKey(ctx, "flood-put", key())
	}
}
