package archive

import (
	"context"
	"iter"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// VersionsAfter yields the versions that appeared after a time and by the plan's, in key order and newest first. So it has no
// row of an import that had not committed by then (B7). A version is valid until the next. It ends after an error.
func VersionsAfter(ctx context.Context, src pack.Source, plan *chainpb.Plan, since hlc.Timestamp) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		for e, err := range visible(ctx, src, plan) {
			if (err != nil || e.Timestamp > since) && !yield(e, err) {
				return
			}
		}
	}
}
