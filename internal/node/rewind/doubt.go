package rewind

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// doubtKept turns each commit under an own ID whose writes may be lost into a refusal. Kept, it would acknowledge a repeat
// that never applies. Deleted, it would let the writes that did survive apply twice (X7).
func (r *reverter) doubtKept(ctx context.Context) error {
	if r.record.Doubt == 0 {
		return nil
	}
	for row, err := range r.DB.Scan(ctx, keys.Txns, kv.ScanOptions{}) {
		if err == nil && row.Timestamp > r.record.Doubt && r.record.mayDoubt(row.Timestamp) {
			err = r.doubt(ctx, row)
		}
		if err != nil {
			return err
		}
	}
	return r.flush(ctx)
}

func (r *reverter) doubt(ctx context.Context, row *wire.Row) error {
	var was command.Outcome
	if err := was.UnmarshalVT(row.Value); err != nil || was.Refusal != nil {
		return err
	}
	return r.add(ctx, &wire.Row{Key: bytes.Clone(row.Key), Value: command.Doubted(row.Timestamp, r.record.written, was.Digest)})
}

// doubtLost gives a refusal to each own ID that has a receipt and has lost its outcome. Its repeat would apply twice (X7).
func (r *reverter) doubtLost(ctx context.Context) error {
	if r.record.Lost == 0 {
		return nil
	}
	type search struct {
		span  span.Span
		after hlc.Timestamp
	}
	for left := []search{{keys.Users, r.record.Lost}}; len(left) > 0; left = left[1:] {
		next := left[0]
		err := r.DB.Router().Each(ctx, next.span, rangesAtOnce, func(span.Span) *wire.Request {
			return &wire.Request{OwnIds: &wire.OwnIDs{ReceiptsAfter: next.after}}
		}, func(covered span.Span, page *wire.Response) error {
			if page.Timestamp != 0 && r.record.mayDoubt(page.Timestamp) {
				left = append(left, search{covered, page.Timestamp})
			}
			return r.doubtUnmatched(ctx, page.Rows)
		})
		if err != nil {
			return err
		}
	}
	return r.flush(ctx)
}

// doubtUnmatched passes over the receipts whose IDs have an outcome of their time or a later one.
func (r *reverter) doubtUnmatched(ctx context.Context, receipts []*wire.Row) error {
	for some := range slices.Chunk(receipts, readsAtOnce) {
		var anchors [][]byte
		for _, receipt := range some {
			anchors = append(anchors, receipt.Key)
		}
		outcomes, err := r.DB.GetMany(ctx, anchors, 0)
		for i := 0; i < len(some) && err == nil; i++ {
			if outcomes[i].Timestamp < some[i].Timestamp {
				err = r.add(ctx, &wire.Row{Key: anchors[i], Value: command.Doubted(some[i].Timestamp, r.record.written, nil)})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
