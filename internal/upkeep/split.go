package upkeep

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/keys"
)

const (
	// measuredPerPeriod bounds what measuring costs a node, however many ranges it holds.
	measuredPerPeriod = 64
	splitTimeout      = 30 * time.Second
)

// splitLarge goes round the ranges held here, and halves those above the size limit.
func splitLarge(ctx context.Context, c Config) {
	tick := time.NewTicker(period)
	defer tick.Stop()
	var queue []*wire.Descriptor
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if len(queue) == 0 {
			queue = splittable(c)
		}
		for n := 0; n < measuredPerPeriod && len(queue) > 0 && ctx.Err() == nil; n++ {
			if err := splitIfLarge(ctx, c, queue[0]); err != nil && ctx.Err() == nil {
				c.Logger.Warn("a range could not be measured or split; it will be tried again", "range", queue[0].Id, "error", err)
			}
			queue = queue[1:]
		}
	}
}

func splittable(c Config) (ranges []*wire.Descriptor) {
	for _, info := range c.Ranges() {
		if info.Held && !keys.Directory.Contains(info.Route.Range.Start) {
			ranges = append(ranges, info.Route.Range)
		}
	}
	return ranges
}

func splitIfLarge(ctx context.Context, c Config, d *wire.Descriptor) error {
	size, err := c.Engine.Size(d.Span())
	if err != nil || size <= c.SplitBytes || !stillHeld(c, d) {
		return err
	}
	key, err := c.Engine.SplitKey(d.Span())
	if err != nil || key == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	return c.Router.Split(ctx, key, false)
}

// stillHeld reports whether a range that waited in the queue is held here with the same bounds.
func stillHeld(c Config, d *wire.Descriptor) bool {
	for _, now := range splittable(c) {
		if now.Id == d.Id {
			return now.Span().Equal(d.Span())
		}
	}
	return false
}
