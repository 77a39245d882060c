package feed

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	receiptTable   = "receipts"
	receiptVersion = 1
	// longestReceipt is how long a feed extends one row, and so how far back a position's row may begin.
	longestReceipt = time.Minute
	mostReached    = 4096
	// receiptGrace is how much longer than the history receipts are kept.
	receiptGrace = time.Hour
	// A node that writes receipts also deletes old ones.
	sweepEvery, sweepRows = 10 * time.Second, 2000
)

// sweptKey holds a receipt whose Last is the latest of all that were deleted.
var sweptKey = keys.System("receipts_swept", nil)

// receiptsFrom returns the key before all receipts that begin at a time.
func receiptsFrom(at hlc.Timestamp) []byte {
	return keys.System(receiptTable, binary.BigEndian.AppendUint64(nil, at))
}

// receipts acts for a feed, since a client may not use that table.
func (s *Server) receipts(ctx context.Context, req *wire.ReceiptsRequest) (_ *wire.ReceiptsResponse, err error) {
	resp := &wire.ReceiptsResponse{}
	switch {
	case req.Write != nil:
		err = s.write(ctx, req.Write)
	case req.Position != 0:
		resp.Found, err = s.find(ctx, req.Span, min(req.Position, hlc.Max-1))
		if err == nil && len(resp.Found) == 0 {
			row, readErr := s.DB.Get(ctx, sweptKey, 0)
			var swept *wire.Receipt
			swept, err = systable.Decode[wire.Receipt](row, readErr, receiptVersion)
			resp.Expired = req.Position <= swept.GetLast()
		}
	default:
		resp.Kept, err = s.KeepsReceipts(ctx)
	}
	return resp, err
}

func (s *Server) write(ctx context.Context, r *wire.Receipt) error {
	if r.First > r.Last || r.Last-r.First > hlc.Timestamp(longestReceipt) || len(r.Reached) > mostReached {
		return api.Errorf(api.Code_INVALID, "a receipt covers %v and %d logs at most", longestReceipt, mostReached)
	}
	if r.Last > hlc.Add(s.DB.Router().Time(), receiptGrace) {
		return api.Errorf(api.Code_UNAVAILABLE, "the position %s lies far ahead of this node's clock", hlc.Format(r.Last))
	}
	key := binary.BigEndian.AppendUint64(receiptsFrom(r.First), r.Feed)
	row := &wire.Receipt{Version: receiptVersion, Span: r.Span, Feed: r.Feed, First: r.First, Last: r.Last, Reached: r.Reached}
	_, err := s.DB.Update(ctx, func(tx *kv.Tx) error { return raise(tx, key, row) })
	if now, last := time.Now(), s.swept.Load(); err == nil && (last == nil || now.Sub(*last) > sweepEvery) && s.swept.CompareAndSwap(last, &now) {
		_ = s.sweep(ctx) // The next one has the same rows to delete.
	}
	return err
}

func (s *Server) find(ctx context.Context, ofSpan uint64, at hlc.Timestamp) (found []*wire.Receipt, _ error) {
	for row, err := range s.DB.Scan(ctx, span.Span{Start: receiptsFrom(hlc.Add(at, -longestReceipt)), End: receiptsFrom(at + 1)}, kv.ScanOptions{}) {
		r, err := systable.Decode[wire.Receipt](row, err, receiptVersion)
		if err != nil {
			return nil, err
		}
		if r.GetSpan() == ofSpan && r.GetLast() >= at {
			found = append(found, r)
		}
	}
	return found, nil
}

// sweep deletes some receipts whose positions have left the history (T4).
func (s *Server) sweep(ctx context.Context) error {
	age := s.History() + receiptGrace
	before := hlc.Add(s.DB.Router().Steady(age), -age)
	if before == 0 {
		return nil
	}
	_, err := s.DB.Update(ctx, func(tx *kv.Tx) error {
		var last hlc.Timestamp
		for row, err := range s.DB.Scan(ctx, span.Span{Start: receiptsFrom(0), End: receiptsFrom(before)}, kv.ScanOptions{Limit: sweepRows}) {
			r, err := systable.Decode[wire.Receipt](row, err, receiptVersion)
			if err != nil {
				return err
			}
			if err := tx.Delete(row.Key); err != nil {
				return err
			}
			last = max(last, r.GetLast())
		}
		if last == 0 {
			return nil
		}
		return raise(tx, sweptKey, &wire.Receipt{Version: receiptVersion, Last: last})
	})
	return err
}

// raise stores a receipt unless the row goes as far already. A call that was given up may arrive after a later one.
func raise(tx *kv.Tx, key []byte, r *wire.Receipt) error {
	stored, err := tx.Get(key)
	if old, err := systable.Decode[wire.Receipt](stored, err, receiptVersion); err != nil || old.GetLast() >= r.Last {
		return err
	}
	return systable.Put(tx, key, r)
}
