package job

import (
	"context"
	"iter"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// Older yields the records of up to limit jobs with IDs below before, newest first. They lack a running job's progress.
func Older(ctx context.Context, db *kv.DB, before uint64, limit int) iter.Seq2[*wire.JobRecord, error] {
	return func(yield func(*wire.JobRecord, error) bool) {
		for row, err := range db.Scan(ctx, span.Span{Start: recordKey(0), End: recordKey(before)}, kv.ScanOptions{Reverse: true, Limit: limit}) {
			if !yield(systable.Decode[wire.JobRecord](row, err, formatVersion)) {
				return
			}
		}
	}
}
