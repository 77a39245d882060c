package kv

import (
	"context"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/span"
)

// maxObservedRanges is the most ranges of one span whose holders are each asked for a timestamp.
// Beyond it, waiting out the clock offset is cheaper, and does not need every range to be up.
const maxObservedRanges = 256

// observe returns a timestamp at or above every commit acknowledged in the spans (T2).
func (db *DB) observe(ctx context.Context, spans ...span.Span) (hlc.Timestamp, error) {
	ctx, cancel := db.pageContext(ctx)
	defer cancel()
	seen := make([]hlc.Timestamp, len(spans))
	err := inParallel(ctx, len(spans), fanOut, func(ctx context.Context, i int) (err error) {
		seen[i], err = db.observeSpan(ctx, spans[i])
		return err
	})
	return slices.Max(seen), err
}

func (db *DB) observeSpan(ctx context.Context, s span.Span) (at hlc.Timestamp, err error) {
	pieces, err := db.cut(ctx, s, maxObservedRanges+1)
	if err != nil {
		return 0, err
	}
	if len(pieces) > maxObservedRanges {
		return db.router.Now(ctx)
	}
	err = db.router.Each(ctx, s, fanOut,
		func(part span.Span) *wire.Request {
			return &wire.Request{Key: part.Start, End: part.End, Observe: &wire.Observe{}}
		},
		func(_ span.Span, resp *wire.Response) error {
			at = max(at, resp.Timestamp)
			return nil
		})
	return at, err
}

// noLimit makes cut return every piece.
const noLimit = math.MaxInt

// cut returns the first pieces of s, at most limit, that its ranges hold as far as the router knows.
func (db *DB) cut(ctx context.Context, s span.Span, limit int) ([]span.Span, error) {
	ctx, cancel := db.pageContext(ctx)
	defer cancel()
	var pieces []span.Span
	for route, err := range db.router.Ranges(ctx, s) {
		if err != nil {
			return nil, err
		}
		// Routes are hints of different ages and may overlap. The pieces must not.
		piece := s.Intersect(span.Span{Start: s.Start, End: route.Range.End})
		if piece.Empty() {
			continue
		}
		s.Start = piece.End
		if pieces = append(pieces, piece); len(pieces) == limit {
			return pieces, nil
		}
	}
	if !s.Empty() {
		pieces = append(pieces, s)
	}
	return pieces, nil
}
