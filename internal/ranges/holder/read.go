package holder

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	readBelowWrite = probe.New("read_below_write_in_flight")
	readMetPart    = probe.New("read_waited_for_part")
	readUncertain  = probe.New("read_uncertain")
)

// reading is a read that has been recorded, and whose answer can no longer change.
type reading struct {
	// span is the request's, cut to the range. Its end is empty for one key.
	span    span.Span
	at      hlc.Timestamp
	state   *command.State
	version uint64
}

func (h *Holder) begin(req *wire.Request, at hlc.Timestamp) reading {
	r := reading{span: span.Span{Start: req.Key}, at: at, state: h.state, version: h.version.Load()}
	if len(req.End) > 0 {
		r.span = req.Span().Intersect(h.state.Range.Span())
	}
	return r
}

// track records a read, and then makes it wait for whatever could still commit at or below it, or
// may already have been acknowledged at or below until. Recording first means that no new write can
// join those, so the wait ends (L5, X3).
func (h *Holder) track(c *Call, r reading, until hlc.Timestamp) verdict {
	h.highWater.Record(r.at)
	until = max(until, r.at)
	if h.awaits(c, r.span.Start, r.span.End, until) {
		return waitFor(soon)
	}
	if in := h.txns.Intents.PreparedWriter(r.span.Start, r.span.End, until); in != nil {
		return h.awaitPart(in, r)
	}
	if in := h.txns.Intents.Writer(r.span.Start, r.span.End, r.at); in != nil {
		return waitFor(Until(in.Gone()))
	}
	return verdict{}
}

func (h *Holder) awaitPart(in *txn.Intent, r reading) verdict {
	readMetPart.Hit()
	if len(r.span.End) == 0 {
		h.txns.NoteAwaited(r.span.Start)
	}
	return waitFor(Until(in.Gone()))
}

// arrived notes when a current read first came, and returns that. Only a part prepared by then can
// belong to a transaction that was acknowledged before the read began.
func (h *Holder) arrived(c *Call) hlc.Timestamp {
	if c.arrival == 0 {
		c.arrival = h.highWater.Summary()
	}
	return c.arrival
}

// startRead admits and tracks a read at ts or, if that is zero, of the present.
func (h *Holder) startRead(c *Call, ts, until hlc.Timestamp) (r reading, v verdict) {
	v = h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		r, v = h.pick(c, now, ts, until)
		return v
	})
	return r, v
}

func (h *Holder) pick(c *Call, now, ts, until hlc.Timestamp) (reading, verdict) {
	// Keys that a merge has brought since were written by another holder's clock (T2).
	if c.merged != h.state.Merged {
		c.merged, c.arrival, c.timestamp = h.state.Merged, 0, 0
	}
	r := h.begin(c.Request, cmp.Or(ts, c.timestamp))
	if r.at != 0 {
		if v := h.reach(c.Request, r.at, now); v.stops() {
			return r, v
		}
		return r, h.track(c, r, min(until, h.arrived(c)))
	}
	// An earlier part or import may commit above the high-water mark, so the present is known only after it.
	if h.awaits(c, r.span.Start, r.span.End, hlc.Max) {
		return r, waitFor(soon)
	}
	fresh := r.span
	if c.Request.FreshRange {
		fresh = h.state.Range.Span()
	}
	if in := h.txns.Intents.PreparedWriter(fresh.Start, fresh.End, h.arrived(c)); in != nil {
		return r, h.awaitPart(in, r)
	}
	r.at = h.highWater.Present(now)
	if c.Request.Get != nil && !c.Request.FreshRange {
		if in := h.txns.Intents.Writer(r.span.Start, nil, hlc.Max); in != nil && in.Commit == 0 {
			// X5: nobody has been told of this write, and all the key's stored versions lie below it. That is
			// not so for a part that is known to have committed (X9).
			readBelowWrite.Hit()
			r.at = in.Timestamp - 1
		}
	}
	c.timestamp = r.at
	return r, h.track(c, r, 0)
}

// finish answers a read, unless the range changed while the disk was being read: its rows may then
// have been removed, which would look like their absence (R3).
func (h *Holder) finish(c *Call, r reading, response *wire.Response, err error) Wait {
	if h.version.Load() != r.version {
		readRetried.Hit()
		return again
	}
	if err != nil {
		return c.fail(err)
	}
	return c.answer(response)
}

// resume returns where the request's span goes on after a page that ended at next or, if next is
// empty, covered all of done.
func resume(req *wire.Request, done span.Span, next []byte) []byte {
	switch {
	case len(next) > 0 && (req.Reverse() && !bytes.Equal(next, req.Key) || !req.Reverse() && !bytes.Equal(next, req.End)):
		return next
	case len(next) > 0 || len(req.End) == 0:
		return nil
	case req.Reverse() && bytes.Compare(req.Key, done.Start) < 0:
		return done.Start
	case !req.Reverse() && bytes.Compare(done.End, req.End) < 0:
		return done.End
	}
	return nil
}

func uncertain(ts hlc.Timestamp) *wire.Response {
	readUncertain.Hit()
	return &wire.Response{Uncertain: true, Timestamp: ts}
}

func (h *Holder) get(c *Call) Wait {
	get := c.Request.Get
	var r reading
	var hot bool
	v := h.admitted(c, func(c *Call, now hlc.Timestamp) (v verdict) {
		if get.LockOwner != 0 {
			if hot, v = h.lock(c, now); v.stops() {
				return v
			}
		}
		r, v = h.pick(c, now, get.Timestamp, get.UncertainUntil)
		return v
	})
	if v.stops() {
		return c.conclude(v)
	}
	e, err := h.env.Engine.Get(c.Request.Key, max(r.at, uncertainUntil(get.Timestamp, get.UncertainUntil)), r.state.Committed)
	if e.Timestamp > r.at {
		return h.finish(c, r, uncertain(e.Timestamp), err)
	}
	// One allocation instead of three, on the most used path.
	reply := &struct {
		response wire.Response
		row      wire.Row
		rows     [1]*wire.Row
	}{}
	reply.response.Timestamp, reply.response.Contended, reply.response.QueuedUs = r.at, hot, uint32(c.queued.Microseconds())
	if e.Timestamp != 0 {
		reply.row.Value, reply.row.Timestamp, reply.row.Deleted = e.Value, e.Timestamp, e.Deleted
		reply.rows[0] = &reply.row
		reply.response.Rows = reply.rows[:]
	} else {
		reply.response.Oldest = r.state.Oldest
	}
	return h.finish(c, r, &reply.response, err)
}

// uncertainUntil drops the window of a current read, which is at the holder's present anyway.
func uncertainUntil(ts, until hlc.Timestamp) hlc.Timestamp {
	if ts == 0 {
		return 0
	}
	return min(until, hlc.Max)
}

func (h *Holder) scan(c *Call) Wait {
	req, scan := c.Request, c.Request.Scan
	r, v := h.startRead(c, scan.Timestamp, scan.UncertainUntil)
	if v.stops() {
		return c.conclude(v)
	}
	page, err := h.env.Engine.Scan(r.span, mvcc.ScanOptions{
		At: r.at, UncertainUntil: uncertainUntil(scan.Timestamp, scan.UncertainUntil),
		Reverse: scan.Reverse, Limit: int(scan.Limit),
		MaxBytes: h.env.PageBytes, MaxScanned: h.env.PageScanned, Outcomes: r.state.Committed,
	})
	if page.Uncertain != 0 {
		return h.finish(c, r, uncertain(page.Uncertain), err)
	}
	response := &wire.Response{Timestamp: r.at, Rows: page.Rows, Resume: resume(req, r.span, page.Resume), Bound: r.state.Range.End}
	if scan.Reverse {
		response.Bound = r.state.Range.Start
	}
	return h.finish(c, r, response, err)
}

func (h *Holder) observe(c *Call) Wait {
	r, v := h.startRead(c, 0, 0)
	if v.stops() {
		return c.conclude(v)
	}
	return c.answer(&wire.Response{Timestamp: r.at, Oldest: r.state.OldestIn(c.Request.Span()), Resume: resume(c.Request, r.span, nil)})
}

func (h *Holder) refresh(c *Call) Wait {
	refresh := c.Request.Refresh
	r, v := h.startRead(c, refresh.To, 0)
	if v.stops() {
		return c.conclude(v)
	}
	err := h.unchanged(r.state, wire.NewSpan(r.span), refresh.From, r.at)
	return h.finish(c, r, &wire.Response{Timestamp: r.at, Resume: resume(c.Request, r.span, nil)}, err)
}

// unchanged returns a conflict if a span has a version in (from, to]. That the history is gone is no
// conflict, since an earlier copy of the same commit may have passed, and clients take a conflict as final.
func (h *Holder) unchanged(state *command.State, s *wire.Span, from, to hlc.Timestamp) error {
	if from < state.Oldest {
		return notCovered(from, state.Oldest, h.env.Clock.Now())
	}
	changed, err := h.env.Engine.Changed(s.Span(), from, to, state.Committed)
	if err == nil && changed {
		return txn.Conflict(s.Start)
	}
	return err
}

func (h *Holder) history(c *Call) Wait {
	req := c.Request
	r, v := h.startRead(c, req.History.Timestamp, 0)
	if v.stops() {
		return c.conclude(v)
	}
	versions, below, err := h.env.Engine.History(req.Key, r.at, req.History.Below, h.env.PageBytes, r.state.Committed)
	response := &wire.Response{Timestamp: r.at, Rows: versions, ResumeBelow: below}
	if below != 0 {
		response.Resume = req.Key
	}
	return h.finish(c, r, response, err)
}
