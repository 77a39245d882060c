package gateway

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// This file is all that the gateway knows of its callers' rates and shares. Without rules, each function returns at once.

// A thin client's transaction makes its later reads as of its first. Nothing else marks them, so any read of a time within txnTime counts as one.
const txnTime = 10 * time.Second

func (s *service) inTxn(asOf hlc.Timestamp) bool {
	return asOf != 0 && hlc.Add(asOf, txnTime) > s.db.Router().Time()
}

// workOf reports false for a request that neither reads nor writes rows.
func (s *service) workOf(req proto.Message) (_ admission.Work, charged bool) {
	switch r := req.(type) {
	case *api.GetRequest:
		return admission.Work{Rows: len(r.Keys), Begun: s.inTxn(r.AsOf)}, true
	case *api.ScanRequest:
		return admission.Work{Begun: !goesOnAtLength(r) && (goesOn(r) || s.inTxn(r.AsOf))}, true
	case *api.CountRequest, *api.HistoryRequest, *api.WaitRequest:
		return admission.Work{}, true
	case *api.LookupRequest:
		return admission.Work{Begun: s.inTxn(r.AsOf)}, true
	case *wire.IndexQuery:
		return admission.Work{Begun: r.InTxn && r.Timestamp != 0}, true
	case *api.TxnRequest:
		return admission.Work{Rows: len(r.Writes) + len(r.Conditions) + len(r.Gets), Begun: r.ReadTimestamp != 0 || r.LockOwner != nil}, true
	case *api.LockRequest:
		return admission.Work{Rows: len(r.Keys), Begun: r.ReadTimestamp != 0 || r.Owner.GetSeveral()}, len(r.Keys) > 0 || r.Scan != nil
	case *api.Call:
		if step := r.Step; step != nil {
			return admission.Work{Rows: len(step.Keys) + len(step.Writes), Begun: step.Transaction != 0}, !step.Abandon
		}
		for _, inner := range [...]proto.Message{r.Get, r.Scan, r.Count, r.Fingerprint, r.History, r.Wait, r.Lookup, r.Txn} {
			if inner.ProtoReflect().IsValid() {
				work, _ := s.workOf(inner)
				work.Hedge = r.Hedge && r.Txn == nil
				return work, true
			}
		}
	}
	return admission.Work{}, false
}

// turn charges a request to its caller's name, and returns how long it must wait. patience is as in admission.Work.
func (s *service) turn(ctx context.Context, req proto.Message, patience time.Duration) (time.Duration, error) {
	work, charged := s.workOf(req)
	if !charged {
		return 0, nil
	}
	name := auth.LabelOf(ctx)
	work.Patience = patience
	wait, err := s.budget.Callers.Turn(name, work)
	s.countHeld(name, wait)
	return wait, err
}

func (s *service) countHeld(name string, wait time.Duration) {
	if wait > 0 && s.sampler != nil {
		s.sampler.CountHeld(name, wait)
	}
}

// awaitTurn is for a request that has a goroutine of its own.
func (s *service) awaitTurn(ctx context.Context, req proto.Message) error {
	if !s.budget.Callers.Ruled() {
		return nil
	}
	var patience time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		patience = time.Until(deadline)
	}
	wait, err := s.turn(ctx, req, patience)
	if !sitOut(ctx, wait) {
		return api.AsError(ctx.Err())
	}
	return err
}

// turnOf is for a stream's reader, which must not wait, since the steps of begun transactions come behind.
func (b *batchStream) turnOf(call *api.Call) (time.Duration, error) {
	if !b.budget.Callers.Ruled() {
		return 0, nil
	}
	return b.turn(b.ctx, call, timeoutOf(call))
}

// sitOut reports false if ctx ends first.
func sitOut(ctx context.Context, wait time.Duration) bool { return wait == 0 || pace.Sleep(ctx, wait) }

// chargePage is told of each answer on a stream. A scan's call has counted as its first row.
func (b *batchStream) chargePage(call *api.Call, answer *api.Answer) {
	if len(answer.Rows) > 1 && (call.Scan != nil || call.Step.GetScan() != nil) && b.budget.Callers.Ruled() {
		b.budget.Callers.Scanned(auth.LabelOf(b.ctx), len(answer.Rows)-1)
	}
}

// atRate returns a scan's send, which holds each message back until the name has made up for the one before.
// The scan then takes its caller for a slow one, and keeps no page meanwhile.
func (s *service) atRate(ctx context.Context, req *api.ScanRequest, send func(*api.ScanResponse) error) func(*api.ScanResponse) error {
	if !s.budget.Callers.Ruled() {
		return send
	}
	name, due := auth.LabelOf(ctx), time.Now()
	work, _ := s.workOf(req)
	return func(resp *api.ScanResponse) error {
		if wait := time.Until(due); wait > 0 && !work.Begun && len(resp.Rows) > 0 {
			s.countHeld(name, wait)
			if !sitOut(ctx, wait) {
				return api.AsError(ctx.Err())
			}
		}
		due = time.Now().Add(s.budget.Callers.Scanned(name, len(resp.Rows)))
		return send(resp)
	}
}
