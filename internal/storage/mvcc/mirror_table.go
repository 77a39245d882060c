package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// MirrorTable returns what Mirror would store, as a file for IngestTable. It returns nil unless the block is large, and in the order of storage.
func (e *Engine) MirrorTable(block []byte) ([]byte, error) {
	if len(block) < e.opts.BulkBytes {
		return nil, nil
	}
	var last rows.Entry
	for v, err := range rows.All(block) {
		order := bytes.Compare(v.Key, last.Key)
		if err != nil || v.Timestamp == 0 || order < 0 || order == 0 && v.Timestamp >= last.Timestamp {
			return nil, err
		}
		last = v
	}
	return e.tableOf(block, false, func(head []byte, v *rows.Entry) (hlc.Timestamp, []byte, []byte) {
		head, value := appendUntagged(head, v.Value, v.Deleted, v.Author)
		return v.Timestamp, head, value
	})
}
