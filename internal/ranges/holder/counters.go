package holder

import (
	"errors"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var counterSummed = probe.New("shared_counter_summed")

// counters is what a committed part adds to: for each of its shared counters, the version just before its commit (X13).
type counters struct {
	part    *txn.Intent
	before  []*wire.Row
	state   *command.State
	version uint64
}

// endPart serves a Resolve.
func (h *committer) endPart(c *Call) Wait {
	var found counters
	v := h.admitted(c, func(c *Call, _ hlc.Timestamp) verdict { return h.resolve(c, &found) })
	if v.stops() {
		return c.conclude(v)
	}
	for i, add := range found.part.Part.Adds {
		if found.before[i] != nil {
			continue
		}
		stored, err := h.env.Engine.Reads(c.Brief).Get(add.Key, hlc.Max, found.state.Committed)
		if errors.Is(err, mvcc.ErrWouldWait) {
			return again
		} else if err != nil {
			return c.fail(err)
		}
		found.before[i] = &wire.Row{Key: add.Key, Value: stored.Value, Deleted: stored.Deleted}
	}
	v = h.admitted(c, func(c *Call, _ hlc.Timestamp) verdict { return h.resolve(c, &found) })
	if !v.stops() {
		return again
	}
	return c.conclude(v)
}

// sum gives the counters of a part whose turn it is their values. It reports false if those must be looked up first.
func (h *committer) sum(in *txn.Intent, found *counters) bool {
	if found.part == in && found.version == h.version.Load() {
		counterSummed.Hit()
		in.Sum(found.before)
		return true
	}
	h.highWater.Record(in.Commit) // No part that is prepared meanwhile may come before it.
	*found = counters{in, h.txns.Intents.Resolved(in), h.state, h.version.Load()}
	return false
}

// awaitOrder keeps a commit from a caller who does not hear of it from its coordinator, until every clock has passed it. If it lies
// in its anchor's slot it may share counters, whose holders may not have heard of it (X17).
func (h *core) awaitOrder(c *Call, id *wire.TxnID, committed hlc.Timestamp) verdict {
	passed, wall := hlc.Add(committed, hlc.MaxOffset), h.env.Clock.Wall()
	if txn.InSlot(id.Anchor, committed) != committed || wall > passed || h.env.Mono() > c.Began+txn.OrderTime {
		return verdict{}
	}
	return waitFor(waitForClock(wall, passed+1))
}
