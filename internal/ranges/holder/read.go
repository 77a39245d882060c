package holder

import (
	"bytes"
	"errors"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	readUncertain = probe.New("read_uncertain")
	readWritten   = probe.New("read_saw_written_part")
)

// reader serves gets, scans and exports, and the locks that they take.
type reader struct{ *core }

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

// pageSpan returns the part of s that a page covers, if the rest goes on at next.
func pageSpan(s span.Span, reverse bool, next []byte) span.Span {
	switch {
	case len(next) == 0:
	case reverse:
		s.Start = next
	default:
		s.End = next
	}
	return s
}

func uncertain(ts hlc.Timestamp) *wire.Response {
	readUncertain.Hit()
	return &wire.Response{Uncertain: true, Timestamp: ts}
}

func (h *reader) get(c *Call) Wait {
	get := c.Request.Get
	at := get.Timestamp
	if c.overtaken {
		at = 0
	}
	var r reading
	var hot bool
	var written *wire.Row
	var until hlc.Timestamp
	c.passes = hlc.Max
	v := h.admitted(c, func(c *Call, now hlc.Timestamp) (v verdict) {
		if get.LockOwner != 0 {
			if hot, v = h.lock(c, now); v.stops() {
				return v
			}
		}
		r, v = h.pick(c, now, at, get.UncertainUntil)
		until = max(r.at, uncertainUntil(at, get.UncertainUntil))
		written = h.txns.Intents.Written(c.Request.Key, until)
		return v
	})
	if v.stops() {
		return c.conclude(v)
	}
	return h.lookUp(c, r, until, written, hot)
}

// lookUp answers a get with the key's latest version up to until, which may be that of a written part.
func (h *reader) lookUp(c *Call, r reading, until hlc.Timestamp, written *wire.Row, hot bool) Wait {
	get := c.Request.Get
	e, err := h.env.Engine.Reads(c.Brief).Get(c.Request.Key, until, r.state.Committed)
	if errors.Is(err, mvcc.ErrWouldWait) {
		return again
	}
	if written.GetTimestamp() > e.Timestamp {
		readWritten.Hit()
		e.Value, e.Timestamp, e.Deleted = written.Value, written.Timestamp, written.Deleted
	}
	if e.Timestamp > r.at {
		// Its sender would next ask for the present, and keep the lock from others for that round trip.
		if get.LockOwner != 0 && get.Room == 0 && !get.AtOnce && !c.overtaken && err == nil {
			c.overtaken = true
			return h.get(c)
		}
		return h.finish(c, r, uncertain(e.Timestamp), err)
	}
	c.valueBytes = len(e.Value)
	// One allocation instead of three, on the most used path.
	reply := &struct {
		response wire.Response
		row      wire.Row
		rows     [1]*wire.Row
	}{}
	reply.response.Timestamp, reply.response.Uncertain = r.at, c.overtaken
	c.tellOfLock(&reply.response, hot)
	if e.Timestamp != 0 {
		reply.row.Value, reply.row.Timestamp, reply.row.Deleted = e.Value, e.Timestamp, e.Deleted
		reply.rows[0] = &reply.row
		reply.response.Rows = reply.rows[:]
	} else {
		reply.response.Oldest = r.state.Oldest
	}
	if absent(e) {
		return h.tell(c, r, r.span, &reply.response, err)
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

func (h *reader) scan(c *Call) Wait {
	req, scan := c.Request, c.Request.Scan
	var r reading
	var lock *txn.SpanLock
	v := h.admitted(c, func(c *Call, now hlc.Timestamp) (v verdict) {
		if scan.LockOwner != 0 {
			if lock, v = h.lockSpan(c); v.stops() {
				return v
			}
		}
		if scan.Survey && h.standby == nil && !h.awaits(c, req.Key, req.End, hlc.Max) {
			r = h.begin(req, h.highWater.Present(now)) // Nothing rests on its rows, so it waits for no transaction.
			return verdict{}
		}
		r, v = h.pick(c, now, scan.Timestamp, scan.UncertainUntil)
		return v
	})
	if v.stops() {
		return c.conclude(v)
	}
	return h.page(c, r, lock, h.env.PageBytes, h.env.PageScanned)
}

// page answers a scan.
func (h *reader) page(c *Call, r reading, lock *txn.SpanLock, maxBytes, maxScanned int) Wait {
	req, scan := c.Request, c.Request.Scan
	page, err := h.env.Engine.Scan(r.span, mvcc.ScanOptions{
		At: r.at, UncertainUntil: uncertainUntil(scan.Timestamp, scan.UncertainUntil),
		Brief: c.Brief, Reverse: scan.Reverse, Limit: int(scan.Limit), KeysOnly: scan.KeysOnly, CountUpTo: scan.CountUpTo,
		MaxBytes: maxBytes, MaxScanned: maxScanned, Outcomes: r.state.Committed,
	})
	if errors.Is(err, mvcc.ErrWouldWait) {
		return again
	}
	if page.Uncertain != 0 {
		return h.finish(c, r, uncertain(page.Uncertain), err)
	}
	covered := pageSpan(r.span, scan.Reverse, page.Resume)
	c.scanned, c.valueBytes = page.Scanned, valueBytes(page.Rows)
	if lock != nil {
		h.narrow(lock, covered)
	}
	response := &wire.Response{Timestamp: r.at, Rows: page.Rows, Counted: page.Counted, Resume: resume(req, r.span, page.Resume), Bound: r.state.Range.End}
	if scan.Reverse {
		response.Bound = r.state.Range.Start
	}
	if scan.Survey {
		return h.finish(c, r, response, err)
	}
	return h.tell(c, r, toldOf(covered, scan, page.Rows), response, err)
}

func (h *reader) observe(c *Call) Wait {
	r, v := h.startRead(c, 0, 0)
	if v.stops() {
		return c.conclude(v)
	}
	return c.answer(&wire.Response{
		Timestamp: r.at, Oldest: r.state.OldestIn(c.Request.Span()), Resume: resume(c.Request, r.span, nil),
		Standby: r.state.AsStandby() != nil, OwnFrom: r.state.Standby.GetOwnFrom(),
	})
}

func (h *reader) refresh(c *Call) Wait {
	refresh := c.Request.Refresh
	c.passes = refresh.From
	r, v := h.startRead(c, refresh.To, 0)
	if v.stops() {
		return c.conclude(v)
	}
	err := h.unchanged(false, r.state, wire.NewSpan(r.span), refresh.From, r.at)
	return h.finish(c, r, &wire.Response{Timestamp: r.at, Resume: resume(c.Request, r.span, nil)}, err)
}

func (h *reader) history(c *Call) Wait {
	req := c.Request
	r, v := h.startRead(c, req.History.Timestamp, 0)
	if v.stops() {
		return c.conclude(v)
	}
	versions, below, err := h.env.Engine.History(req.Key, r.state.OldestIn(r.span), r.at, req.History.Below, h.env.PageBytes, r.state.Committed)
	response := &wire.Response{Timestamp: r.at, Rows: versions, ResumeBelow: below}
	if below != 0 {
		response.Resume = req.Key
	}
	return h.tell(c, r, r.span, response, err)
}
