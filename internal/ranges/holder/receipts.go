package holder

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// receipts answers with the anchors and timestamps of the range's earliest receipts after a time. A page ends at a time
// and not at a key, since one hot key may have them all.
func (h *collector) receipts(c *Call, r reading, after hlc.Timestamp) Wait {
	page, limit := &wire.Response{Resume: resume(c.Request, r.span, nil)}, max(h.env.PageBytes/receiptBytes, 1)
	var err error
	for kind := command.ReceiptKind(max(after, h.oldestReceipt(r.at))); kind <= command.ReceiptKind(r.at) && page.Timestamp == 0 && err == nil; kind++ {
		err = h.env.Engine.Records(kind, r.span, func(_, id, anchor []byte) error {
			// The outcomes under generated IDs have these kinds too, and are a day younger.
			if at, _ := command.ParseRecordID(id); command.ReceiptKind(at) == kind && after < at && at <= cmp.Or(page.Timestamp, hlc.Max) {
				page.Rows = append(page.Rows, &wire.Row{Key: bytes.Clone(anchor), Timestamp: at})
				if len(page.Rows) > 2*limit {
					keepEarliest(page, limit)
				}
			}
			return nil
		})
	}
	return h.finish(c, r, page, err)
}

// receiptBytes is about what a receipt with a long ID adds to a page.
const receiptBytes = 256

// oldestReceipt returns a time before which the store has none that matters.
func (h *collector) oldestReceipt(now hlc.Timestamp) hlc.Timestamp {
	return hlc.Add(cmp.Or(h.env.Horizon.Load(), hlc.Add(now, -wire.OwnIDTime)), -wire.OwnIDTime)
}

// keepEarliest ends a page at the time of its nth row.
func keepEarliest(page *wire.Response, n int) {
	slices.SortFunc(page.Rows, func(a, b *wire.Row) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	page.Timestamp = page.Rows[n-1].Timestamp
	page.Rows = slices.DeleteFunc(page.Rows, func(row *wire.Row) bool { return row.Timestamp > page.Timestamp })
}
