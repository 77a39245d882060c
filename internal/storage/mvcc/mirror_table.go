package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// MirrorTable returns what Mirror would store, as a file for IngestTable. It returns nil unless the block is large, in the order
// of storage, and has its span to itself. Among other rows a table would bring on a flush, and empty the caches.
func (e *Engine) MirrorTable(block []byte) ([]byte, error) {
	if len(block) < e.opts.BulkBytes {
		return nil, nil
	}
	var first, last rows.Entry
	for v, err := range rows.All(block) {
		order := bytes.Compare(v.Key, last.Key)
		if err != nil || v.Timestamp == 0 || order < 0 || order == 0 && v.Timestamp >= last.Timestamp {
			return nil, err
		}
		if last = v; first.Key == nil {
			first = v
		}
	}
	s := span.Span{Start: first.Key, End: span.Next(last.Key)}
	c := e.spanCursor(s)
	shared := c.enter(s, false)
	if err := c.close(); err != nil || shared {
		return nil, err
	}
	return e.tableOf(block, func(head []byte, v rows.Entry) (hlc.Timestamp, []byte, []byte) {
		head, value := appendUntagged(head, v.Value, v.Deleted, v.Author)
		return v.Timestamp, head, value
	})
}
