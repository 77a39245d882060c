package archive

import (
	"bytes"
	"context"
	"iter"

	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// ChangesAcross is [Changes] for one or more successive periods, as if they were one.
func ChangesAcross(ctx context.Context, src pack.Source, periods []chain.Period) iter.Seq2[rows.Entry, error] {
	if len(periods) == 1 {
		return Changes(ctx, src, periods[0])
	}
	half := len(periods) / 2
	return func(yield func(rows.Entry, error) bool) {
		next, stop := iter.Pull2(ChangesAcross(ctx, src, periods[half:]))
		defer stop()
		later, laterErr, more := next()
		// giveLater gives the later half's versions of the keys before one or, if that is nil, of all.
		giveLater := func(before []byte) bool {
			for more && (laterErr != nil || before == nil || bytes.Compare(later.Key, before) < 0) {
				if !yield(later, laterErr) || laterErr != nil {
					return false
				}
				later, laterErr, more = next()
			}
			return true
		}
		for e, err := range ChangesAcross(ctx, src, periods[:half]) {
			if err != nil {
				yield(e, err)
				return
			}
			if !giveLater(e.Key) || !yield(e, nil) {
				return
			}
		}
		giveLater(nil)
	}
}
