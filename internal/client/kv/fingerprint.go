package kv

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// fingerprintWidth is how many ranges a fingerprint scans at once.
const fingerprintWidth = 16

// Fingerprint checksums a span's rows as of at, or at present if that is zero. It hashes what
// ordinary scans return, so it vouches for what a reader would see.
func (db *DB) Fingerprint(ctx context.Context, s span.Span, at hlc.Timestamp) (total fingerprint.Sum, err error) {
	if err := checkSpan(s); err != nil {
		return total, err
	}
	pieces := []span.Span{s}
	if !s.Empty() {
		listing, cancel := db.pageContext(ctx)
		defer cancel()
		if pieces, err = cut(s, db.router.Ranges(listing, s), noLimit); err != nil {
			return total, err
		}
	}
	present := at == 0
	if present && len(pieces) > 1 {
		if at, err = db.observe(ctx, false, s); err != nil {
			return total, err
		}
	}
	sums := make([]fingerprint.Sum, len(pieces))
	err = inParallel(ctx, len(pieces), fingerprintWidth, func(ctx context.Context, i int) error {
		var sum fingerprint.Sum
		for row, err := range db.Scan(ctx, pieces[i], ScanOptions{At: at}) {
			if err != nil {
				return err
			}
			sum.Add(keys.Bare(row.Key), row.Value)
		}
		sums[i] = sum
		return nil
	})
	if present {
		err = ifAhead(err, at)
	}
	if err != nil {
		return total, err
	}
	for _, sum := range sums {
		total.Merge(sum)
	}
	return total, nil
}
