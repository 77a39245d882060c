package load

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// movesAtOnce bounds the calls under way, so that an outage is not followed by a rush.
const movesAtOnce = 64

// moveLeases asks for Moves lease moves a second until ctx ends.
func (c *client) moveLeases(ctx context.Context) {
	var movers errgroup.Group
	movers.SetLimit(movesAtOnce)
	for due := time.Now(); sleep(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(c.Moves)) {
		mover := c.another()
		movers.TryGo(func() error {
			mover.moveLeaseAnywhere(context.WithoutCancel(ctx))
			return nil
		})
	}
	_ = movers.Wait() // the record has the errors
}
