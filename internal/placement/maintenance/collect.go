package maintenance

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// stepShare is the part of the history, as a divisor, by which a range's oldest time must be able to
	// rise before it is collected. Each collection reads the whole range.
	stepShare = 4
	// systemHistory is the most that is kept of the cluster's own tables, which are read only at present.
	systemHistory = time.Hour
	// cycleTime is how long one reading of the settings and the holds is used.
	cycleTime = time.Minute
	// idleShare is how much longer than a page took the collector rests after it.
	idleShare = 3
)

// collector removes the versions that have passed out of the history, from one range at a time.
type collector struct {
	*Maintainer
	// rest is the time before which the cluster's tables are not read again.
	rest time.Time
}

// cutoff is how far the ranges' oldest readable times may rise.
type cutoff struct {
	now     hlc.Timestamp
	history time.Duration
	holds   Holds
}

// due returns the oldest readable time that a range should be given, or zero to leave it alone.
func (c cutoff) due(u *usage) hlc.Timestamp {
	h, history := u.History, c.history
	if !u.Held || h.Written <= h.Collected {
		return 0
	}
	if !keys.BackedUp.Contains(u.desc().Start) {
		history = min(history, systemHistory)
	}
	oldest := c.now - min(c.now, hlc.Timestamp(history))
	if c.holds != nil {
		oldest = c.holds.Limit(u.desc().Span(), oldest)
	}
	// A collection that was cut short left Collected behind Oldest, and so is due again.
	if oldest < h.Oldest || oldest <= hlc.Add(cmp.Or(h.Collected, h.Oldest), history/stepShare) {
		return 0
	}
	return oldest
}

func (c *collector) runCycle(ctx context.Context) {
	began := time.Now()
	if began.Before(c.rest) {
		return
	}
	history := c.settings().History
	limit := cutoff{now: c.Router.Steady(history), history: history}
	due := c.meter.pick(func(u *usage) bool { return limit.due(u) != 0 })
	if len(due) == 0 {
		return
	}
	c.rest = began.Add(min(limit.history/stepShare, cycleTime))
	if err := c.confirm(ctx, &limit); err != nil {
		c.failed(ctx, "collected", due[0].desc(), err)
		return
	}
	slices.SortFunc(due, func(a, b usage) int { return cmp.Compare(a.History.Collected, b.History.Collected) })
	for _, u := range due {
		if oldest := limit.due(&u); oldest != 0 && time.Since(began) < cycleTime && c.stillHeld(u.desc()) {
			c.failed(ctx, "collected", u.desc(), c.collect(ctx, u.desc(), oldest))
		}
	}
}

// confirm replaces hints with what the cluster's tables say. The time comes from a holder, since a node
// whose clock is wrong does not serve, and is read first, so that a later backup needs nothing before it (B8).
func (c *collector) confirm(ctx context.Context, limit *cutoff) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	seen, err := c.Router.Do(ctx, &wire.Request{Key: keys.Systems.Start, End: keys.Systems.End, Observe: &wire.Observe{}})
	if err != nil {
		return err
	}
	policy, err := c.ReadPolicy(ctx)
	if err != nil {
		return err
	}
	limit.history = c.Defaults.With(policy).History
	limit.now = min(c.Router.Steady(limit.history), seen.Timestamp)
	limit.holds, err = c.ReadHolds(ctx)
	return err
}

func (c *collector) collect(ctx context.Context, d *wire.Descriptor, oldest hlc.Timestamp) error {
	var below hlc.Timestamp
	for key := d.Start; len(key) > 0; {
		step := &wire.Collect{Oldest: oldest, WithinKeys: true, Below: below}
		began := time.Now()
		resp, err := c.ask(ctx, stepTimeout, &wire.Request{Key: key, End: d.End, Collect: step})
		if err != nil {
			return err
		}
		key, below = resp.Resume, resp.ResumeBelow
		pace.Sleep(ctx, min(idleShare*time.Since(began), period))
	}
	return nil
}
