package kv

import (
	"context"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A count asks countsPerStore ranges at once for each store.
const countsPerStore = 2

// Count returns how many of a span's rows as of at, or at present if that is zero, were committed at or before upTo.
// The holders count them.
func (db *DB) Count(ctx context.Context, s span.Span, at, upTo hlc.Timestamp) (uint64, error) {
	var total atomic.Uint64
	present := at == 0 || hasPresentTime(ctx)
	width := max(countsPerStore*len(db.router.Stores()), fingerprintWidth)
	count := func(ctx context.Context, piece span.Span, at hlc.Timestamp, long bool) error {
		for page, err := range db.Pages(ctx, piece, ScanOptions{At: at, OfPresent: present, Long: long, countUpTo: upTo}) {
			if err != nil {
				return err
			}
			total.Add(page.counted)
		}
		return nil
	}
	_, err := db.router.InOneRun(ctx, func(ctx context.Context) error {
		total.Store(0)
		return db.eachRange(ctx, s, at, width, count)
	})
	if err != nil {
		return 0, err
	}
	return total.Load(), nil
}

// eachRange cuts a span where its ranges end, and has up to width pieces read at once, all from one snapshot. read gets
// its timestamp, which is zero if there is only one piece and that is read at present, and whether the pieces are many.
func (db *DB) eachRange(ctx context.Context, s span.Span, at hlc.Timestamp, width int, read func(context.Context, span.Span, hlc.Timestamp, bool) error) (err error) {
	if err := checkSpan(s); err != nil {
		return err
	}
	pieces := []span.Span{s}
	if !s.Empty() {
		listing, cancel := db.pageContext(ctx)
		defer cancel()
		if pieces, err = cut(s, db.router.Ranges(listing, s), noLimit); err != nil {
			return err
		}
	}
	present := at == 0
	if present && len(pieces) > 1 {
		if at, err = db.observe(ctx, false, s); err != nil {
			return err
		}
	}
	err = inParallel(ctx, len(pieces), width, func(ctx context.Context, i int) error { return read(ctx, pieces[i], at, len(pieces) > shortPages) })
	if present {
		return ifAhead(err, at)
	}
	return err
}
