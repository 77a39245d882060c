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
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// stepShare is the part of the history, as a divisor, by which a range's oldest time must be able to
	// rise before it is collected.
	stepShare = 4
	// A range that has been written is read once in sweepHistories times the history, however little garbage it has.
	sweepHistories = 28
	// systemHistory is the most that is kept of the cluster's own tables, which are read only at present.
	systemHistory = time.Hour
	// cycleTime is how long one reading of the settings and the holds is used.
	cycleTime = time.Minute
	// idleShare is how much longer than a page took the collector rests after it.
	idleShare = 3
)

// Garbage estimates what collections would free.
type Garbage interface {
	// WorthCollecting is always true of a span under SampledBytes.
	WorthCollecting(s span.Span, oldest hlc.Timestamp) (bool, error)
	SampledBytes() uint64
}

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
	// A range of sampledBytes, unless that is zero, is read only if that is worth while.
	sampledBytes uint64
}

// due returns the oldest readable time that a range should be given, or zero to leave it alone.
func (c cutoff) due(u *usage) hlc.Timestamp {
	h, history := u.History, c.history
	if !u.Held || h.Written <= h.Collected {
		return 0
	}
	if start := u.desc().Start; !keys.BackedUp.Contains(start) && !keys.IsEntry(start) {
		history = min(history, systemHistory)
	}
	oldest := c.now - min(c.now, hlc.Timestamp(history))
	if c.holds != nil {
		oldest = c.holds.Limit(u.desc().Span(), oldest)
	}
	// A collection that was cut short left Collected behind Oldest, and so is due again. In a large range that is usual.
	last := cmp.Or(h.Collected, h.Oldest)
	if c.sampledBytes != 0 && u.bytes >= c.sampledBytes {
		last = h.Oldest
	}
	if oldest < h.Oldest || oldest <= hlc.Add(last, history/stepShare) {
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
	limit := cutoff{now: c.Router.SteadyFor(history, c.Members.Policy().GetHistorySet()), history: history}
	if c.Garbage != nil {
		limit.sampledBytes = c.Garbage.SampledBytes()
	}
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
			c.failed(ctx, "collected", u.desc(), c.collect(ctx, u.desc(), oldest, c.leavesUnread(&u, oldest, limit.history)))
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
	limit.now = min(c.Router.SteadyFor(limit.history, policy.GetHistorySet()), seen.Timestamp)
	limit.holds, err = c.ReadHolds(ctx)
	return err
}

// Sweeps reports whether a range's turn to be read comes as its oldest time rises from one to another.
func Sweeps(rangeID uint64, from, to hlc.Timestamp, history time.Duration) bool {
	period := sweepHistories * min(history, 365*24*time.Hour)
	return pace.Round(rangeID, hlc.Time(from), period) != pace.Round(rangeID, hlc.Time(to), period)
}

// leavesUnread reports whether a range's garbage is best left to compactions.
func (c *collector) leavesUnread(u *usage, oldest hlc.Timestamp, history time.Duration) bool {
	if c.Garbage == nil || Sweeps(u.desc().Id, u.History.Oldest, oldest, history) {
		return false
	}
	worth, err := c.Garbage.WorthCollecting(u.desc().Span(), oldest)
	return !worth && err == nil
}

func (c *collector) collect(ctx context.Context, d *wire.Descriptor, oldest hlc.Timestamp, unread bool) error {
	var below hlc.Timestamp
	for key := d.Start; len(key) > 0; {
		step := &wire.Collect{Oldest: oldest, Below: below, Unread: unread}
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
