package holder

import (
	"cmp"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// This file has what every request that reads goes through.

var (
	readBelowWrite = probe.New("read_below_write_in_flight")
	readMetPart    = probe.New("read_waited_for_part")
	readRetried    = probe.New("read_overtaken_by_range_change")
)

// reading is a read that has been recorded, and whose answer can no longer change.
type reading struct {
	// span is the request's, cut to the range. Its end is empty for one key.
	span    span.Span
	at      hlc.Timestamp
	state   *command.State
	version uint64
	// restored is the gate's.
	restored hlc.Timestamp
}

func (h *core) begin(req *wire.Request, at hlc.Timestamp) reading {
	r := reading{span: span.Span{Start: req.Key}, at: at, state: h.state, version: h.version.Load(), restored: h.restored}
	if len(req.End) > 0 {
		r.span = req.Span().Intersect(h.state.Range.Span())
	}
	return r
}

// track records a read, and then makes it wait for whatever could still commit at or below it, or
// may already have been acknowledged at or below until. Recording first means that no new write can
// join those, so the wait ends (L5, X3).
func (h *core) track(c *Call, r reading, until hlc.Timestamp) verdict {
	h.highWater.Record(r.at)
	until = max(until, r.at)
	if h.awaits(c, r.span.Start, r.span.End, h.awaitsImportsUpTo(c.Request, r.span, until)) {
		return waitFor(soon)
	}
	if in := h.pending(c).PreparedWriter(r.span.Start, r.span.End, until); in != nil {
		return h.awaitPart(c, in, r)
	}
	if in := h.pending(c).Writer(r.span.Start, r.span.End, r.at); in != nil {
		return await(in.Gone())
	}
	if h.hedged && until > r.at {
		if in := h.pending(c).Writer(r.span.Start, r.span.End, until); in != nil && !h.mayPass(c, in) {
			return await(in.Gone())
		}
	}
	return verdict{}
}

// pending returns the intents that a read may have to wait for.
func (h *core) pending(c *Call) txn.Pending { return h.txns.Intents.Past(c.passes) }

func (h *core) awaitPart(c *Call, in *txn.Intent, r reading) verdict {
	readMetPart.Hit()
	if len(r.span.End) == 0 {
		h.txns.NoteAwaited(r.span.Start)
	}
	if c.passes != 0 {
		return await(in.Passable())
	}
	return await(in.Gone())
}

// arrived notes when a current read first came, and returns that. Only a part prepared by then can
// belong to a transaction that was acknowledged before the read began.
func (h *core) arrived(c *Call) hlc.Timestamp {
	if c.arrival == 0 {
		c.arrival = h.highWater.Summary()
	}
	return c.arrival
}

// startRead admits and tracks a read at ts or, if that is zero, of the present.
func (h *core) startRead(c *Call, ts, until hlc.Timestamp) (r reading, v verdict) {
	v = h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		r, v = h.pick(c, now, ts, until)
		return v
	})
	return r, v
}

func (h *core) pick(c *Call, now, ts, until hlc.Timestamp) (reading, verdict) {
	// Keys that a merge has brought since were written by another holder's clock (T2).
	if c.merged != h.merged {
		c.merged, c.arrival, c.timestamp = h.merged, 0, 0
	}
	// As of that time the restore's keys are empty, which no read of the present may be told (I10).
	if c.timestamp != 0 && h.state.RestoresAbove(c.timestamp) {
		c.timestamp = 0
	}
	r := h.begin(c.Request, cmp.Or(ts, c.timestamp))
	if r.at != 0 {
		if v := h.reach(c.Request, r.at, now); v.stops() {
			return r, v
		}
		if v := h.noteEmptyRead(c.Request, r.at); v.stops() {
			return r, v
		}
		return r, h.track(c, r, min(until, h.arrived(c)))
	}
	if h.standby != nil {
		return h.shown(c, r)
	}
	// An earlier part or import may commit above the high-water mark, so the present is known only after it.
	if h.awaits(c, r.span.Start, r.span.End, hlc.Max) {
		return r, waitFor(soon)
	}
	fresh := r.span
	if c.Request.FreshRange {
		fresh = h.state.Range.Span()
	}
	if in := h.pending(c).PreparedWriter(fresh.Start, fresh.End, h.arrived(c)); in != nil {
		return r, h.awaitPart(c, in, r)
	}
	r.at = h.highWater.Present(now)
	// X5: nobody has been told of a commit in flight, and all the range's stored versions lie below it. Of a part
	// that is true only for its own keys, and only until it is known to have committed (X9).
	if in := h.pending(c).Writer(r.span.Start, r.span.End, hlc.Max); in != nil && !c.Request.FreshRange &&
		(c.Request.Get != nil && in.Commit == 0 || c.Request.Scan != nil && in.Part == nil) && h.mayPass(c, in) {
		readBelowWrite.Hit()
		r.at = in.Timestamp - 1
	}
	c.timestamp = r.at
	return r, h.track(c, r, 0)
}

// finish answers a read, unless the range changed while the disk was being read: its rows may then
// have been removed, which would look like their absence (R3).
func (h *core) finish(c *Call, r reading, response *wire.Response, err error) Wait {
	if h.version.Load() != r.version {
		readRetried.Hit()
		return again
	}
	if err != nil {
		return c.fail(err)
	}
	return c.answer(response)
}

// awaits reports whether a call that touches [start, end) at ts must stop for a promised import (I2). It
// runs under mu, so it goes by the import's spans, and leaves it to the importer to look at the rows.
func (h *core) awaits(c *Call, start, end []byte, ts hlc.Timestamp) bool {
	if !h.promised || c.beside == h.state || !h.state.Awaits(start, end, ts) {
		return false
	}
	c.awaiting = h.state
	return true
}

// unchanged returns a conflict if a span has a version in (from, to]. That the history
// is gone is no conflict, since an earlier copy of the same commit may have passed, and clients take a conflict as final.
func (h *core) unchanged(brief bool, state *command.State, s *wire.Span, from, to hlc.Timestamp) error {
	if from < state.Oldest {
		return notCovered(from, state.Oldest, h.env.Clock.Now())
	}
	changed, err := h.env.Engine.Reads(brief).Changed(s.Span(), from, to, state.Committed)
	if err == nil && changed {
		return txn.Conflict(s.Start)
	}
	return err
}
