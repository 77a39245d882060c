package kvservice

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// This file is all that a stream knows of its caller's rate and share. A cluster without rules meets only ruled.

func (st *stream) ruled() bool { return st.fromClient && st.server.admission.Callers.Ruled() }

// credits returns what the stream's router may have in flight.
func (st *stream) credits() admission.Credits {
	c := st.server.admission
	if !st.ruled() {
		return c.Credits()
	}
	return c.Credits().AtMost(c.Callers.Credit(st.label))
}

// takeTurns charges a batch to the caller's name, and takes out the requests that cannot start now.
// The reader must not wait for those, since the steps of begun transactions and pings come behind them.
func (st *stream) takeTurns(in *wire.RequestBatch) {
	if !st.ruled() {
		return
	}
	start := func(req *wire.Request) {
		if j := st.admit([]*wire.Request{req}); j != nil {
			j.start()
		}
	}
	startGet := start
	if in.Relay {
		startGet = st.relay
	}
	if len(in.Gets) > 0 && !st.server.admission.Callers.TryGets(st.label, len(in.Gets), &st.sender) {
		in.Gets = slices.DeleteFunc(in.Gets, func(get []byte) bool { return st.heldBack(wire.ParseGet(get).Request(), startGet) })
	}
	in.Requests = slices.DeleteFunc(in.Requests, func(req *wire.Request) bool { return st.heldBack(req, start) })
	in.Forwarded = slices.DeleteFunc(in.Forwarded, func(req *wire.Request) bool { return st.heldBack(req, st.relay) })
}

// heldBack reports whether a request has been refused, or is passed to start later.
func (st *stream) heldBack(req *wire.Request, start func(*wire.Request)) bool {
	if !req.UsesCredit() || req.Operations() != 1 {
		return false
	}
	s, long := st.server, req.LongRead() && !req.InTxn
	callers := &s.admission.Callers
	work := admission.Work{Rows: req.Rows(), Begun: !opens(req) && !long, Patience: time.Duration(req.TimeoutMs) * time.Millisecond, From: &st.sender}
	work.Hedge = req.Hedge
	wait, err := callers.Turn(st.label, work)
	switch {
	case err != nil && req.Hedge:
		st.respond(req.Id, share{}, &wire.Response{Redirect: true})
		return true
	case err != nil:
		st.respond(req.Id, share{}, wire.Failure(err))
		return true
	case long && req.Scan.CountUpTo == 0:
		if rate := callers.Rate(st.label); rate > 0 && (req.Scan.Limit == 0 || req.Scan.Limit > rate) {
			req.Scan.Limit = rate // A larger page would hold up the name's other calls for over a second.
		}
	}
	if wait == 0 {
		return false
	}
	if s.meter != nil {
		s.meter.CountHeld(st.label, wait)
	}
	if req.TimeoutMs != 0 {
		req.TimeoutMs -= uint32(wait.Milliseconds()) // That leaves at least half.
	}
	held := share{bytes: st.shareOf(req).bytes}
	s.admission.Charge(admission.Finishing, held.finishingCost())
	time.AfterFunc(wait, func() {
		defer held.release(s.admission)
		if st.conn.Context().Err() == nil {
			start(req)
		}
	})
	return true
}

// opens reports whether a request is a transaction's first. That for a hot key's lock is urgent, but nobody waits for it yet.
func opens(req *wire.Request) bool {
	return req.Begins() || req.Get.GetEarly() && !req.Begun && req.Get.GetClaim().GetPosition() == 0
}

// chargeScan is told of each answer. A scan's request has counted as its first row.
func (st *stream) chargeScan(req *wire.Request, resp *wire.Response) {
	if req.Scan != nil && len(resp.Rows) > 1 && st.ruled() && req.UsesCredit() {
		st.server.admission.Callers.Scanned(st.label, len(resp.Rows)-1)
	}
}
