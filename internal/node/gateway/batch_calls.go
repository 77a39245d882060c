package gateway

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/account"
)

var errPageOptions = api.Errorf(api.Code_INVALID, "a scan on the stream takes no with_cursor, and in a transaction no as_of")

var errLargeHedge = api.Errorf(api.Code_REFUSED, "the answer is too large for a hedge; wait for the first copy")

// call answers a stream's call that is no step of a transaction. The answer counts only without an error.
func (h *holding) call(ctx context.Context, call *api.Call) (*api.Answer, error) {
	answer, err := h.callOnce(ctx, call)
	if call.Hedge && (call.Get != nil || call.Scan != nil) && answer.SizeVT() > account.SmallAnswer {
		return nil, errLargeHedge
	}
	return answer, err
}

func (h *holding) callOnce(ctx context.Context, call *api.Call) (*api.Answer, error) {
	switch {
	case call.Get != nil:
		resp, err := h.get(ctx, call.Get, h.db.ReadAlone)
		answer := &api.Answer{Rows: resp.GetRows(), Timestamp: resp.GetReadTimestamp()}
		if call.Get.AsOf != 0 {
			answer.Stamp = resp.GetStamp()
		}
		if row := resp.GetRow(); row != nil {
			answer.Rows = []*api.KeyValue{row}
		}
		return answer, err
	case call.Scan != nil:
		return h.stampedAnswer(ctx, call.Scan.Stamp, call.Scan.AsOf, func(ctx context.Context) (*api.Answer, error) { return h.page(ctx, call.Scan) })
	case call.Lookup != nil:
		resp, err := h.lookup(ctx, call.Lookup)
		return &api.Answer{Lookup: resp, Stamp: resp.GetStamp()}, err
	case call.Count != nil:
		rows, stamp, err := h.count(ctx, call.Count)
		return &api.Answer{Count: rows, Stamp: stamp}, err
	case call.Fingerprint != nil:
		resp, stamp, err := h.fingerprint(ctx, call.Fingerprint)
		return &api.Answer{Fingerprint: resp, Stamp: stamp}, err
	case call.History != nil:
		resp, err := h.history(ctx, call.History)
		return &api.Answer{History: resp, Stamp: resp.GetStamp()}, err
	case call.Wait != nil:
		ctx, cancel := context.WithTimeout(ctx, longestBatchedWait+waitMargin)
		defer cancel()
		resp, err := h.wait(ctx, call.Wait)
		return &api.Answer{Wait: resp}, err
	case call.Txn != nil:
		resp, err := h.txn(ctx, call.Txn)
		return &api.Answer{Txn: resp}, err
	case call.Status != nil:
		resp, err := h.TxnStatus(ctx, call.Status)
		return &api.Answer{Status: resp}, err
	case call.Now != nil:
		resp, err := h.Now(ctx, call.Now)
		return &api.Answer{Timestamp: resp.GetTimestamp(), Stamp: resp.GetStamp()}, err
	default:
		return h.stampedAnswer(ctx, call.Cursor.Stamp, call.Cursor.AsOf, func(ctx context.Context) (*api.Answer, error) {
			at, cursor, err := feed.CursorAt(ctx, h.db, taggedSpan(call.Cursor.Span), call.Cursor.AsOf, func(hlc.Timestamp) error { return nil })
			return &api.Answer{Timestamp: at, Cursor: cursor}, err
		})
	}
}

// stampedAnswer is bounded for a read that may come with a stamp, and whose answer gets one.
func (h *holding) stampedAnswer(ctx context.Context, stamp string, at hlc.Timestamp, read func(context.Context) (*api.Answer, error)) (*api.Answer, error) {
	var answer *api.Answer
	stamp, err := h.stamping(ctx, stamp, at, func(ctx context.Context) (err error) {
		answer, err = bounded(ctx, h.service, read)
		return err
	})
	if err == nil {
		answer.Stamp = stamp
	}
	return answer, err
}

// page reads one page. If that is large and finds no room, it is dropped, and read again once there is some.
func (h *holding) page(ctx context.Context, req *api.ScanRequest) (*api.Answer, error) {
	if req.WithCursor {
		return nil, errPageOptions
	}
	for {
		if err := h.takePage(ctx, goesOnAtLength(req)); err != nil {
			return nil, err
		}
		options := kv.ScanOptions{At: req.AsOf, OfPresent: req.OfPresent, Begun: goesOn(req), Long: goesOnAtLength(req), Limit: int(req.Limit), Reverse: req.Reverse}
		options.AnyTime = true // Its client uses the time only for a further page, and a follower answers only if there is none.
		page, rest, err := h.db.OnePage(ctx, taggedSpan(req.Span), options)
		if err != nil {
			return nil, err
		}
		answer := &api.Answer{Timestamp: page.At, Rows: make([]*api.KeyValue, len(page.Rows))}
		for i, row := range page.Rows {
			answer.Rows[i] = kv.PublicRow(row)
		}
		if !rest.Empty() {
			answer.Rest = publicSpan(rest)
		}
		size := answer.SizeVT()
		if size <= account.SmallAnswer || h.room != nil {
			return answer, nil
		}
		if reserved := h.answerRoom(ctx).Try(heldCopies * size); reserved {
			return answer, nil
		}
		h.release()
		if err := h.room.Wait(ctx, heldCopies*size); err != nil {
			return nil, err
		}
	}
}

func taggedSpan(s *api.KeySpan) span.Span { return keys.UserSpan(s.GetFrom(), s.GetTo()) }

// publicSpan returns the users' keys of a span that has some.
func publicSpan(s span.Span) *api.KeySpan {
	s = s.Intersect(keys.Users)
	return &api.KeySpan{From: keys.Bare(s.Start), To: keys.Bare(s.End)}
}

// firstKey returns the key whose holder had best get a call, if there is one.
func firstKey(call *api.Call) []byte {
	step := call.Step
	switch {
	case len(call.Get.GetKeys()) > 0:
		return call.Get.Keys[0]
	case call.Get != nil:
		return call.Get.Key
	case call.Scan != nil:
		return call.Scan.Span.GetFrom()
	case call.History != nil:
		return call.History.Key
	case call.Wait != nil:
		return call.Wait.Key
	case len(step.GetKeys()) > 0:
		return step.Keys[0]
	case step.GetScan() != nil:
		return step.Scan.Span.GetFrom()
	}
	return step.GetName()
}
