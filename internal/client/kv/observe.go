package kv

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// maxObservedRanges is the most ranges of one span whose holders are each asked for a timestamp.
// Beyond it, the router's Now may wait out the clock offset instead.
const maxObservedRanges = 256

// observe returns a timestamp at or above every commit acknowledged in the spans (T2). begun says that it is not new work.
func (db *DB) observe(ctx context.Context, begun bool, spans ...span.Span) (hlc.Timestamp, error) {
	ctx, cancel := db.pageContext(ctx)
	defer cancel()
	return highest(ctx, spans, func(ctx context.Context, s span.Span) (hlc.Timestamp, error) { return db.observeSpan(ctx, begun, s) })
}

func (db *DB) observeSpan(ctx context.Context, begun bool, s span.Span) (hlc.Timestamp, error) {
	pieces, err := cut(s, db.router.Ranges(ctx, s), maxObservedRanges+1)
	if err != nil {
		return 0, err
	}
	if len(pieces) > maxObservedRanges {
		return db.router.Now(ctx)
	}
	return db.ask(ctx, pieces, func(span.Span) *wire.Request { return &wire.Request{Observe: &wire.Observe{}, Begun: begun} })
}

// ask sends a request to every range of the pieces, and returns the highest timestamp answered.
func (db *DB) ask(ctx context.Context, pieces []span.Span, build func(span.Span) *wire.Request) (hlc.Timestamp, error) {
	return highest(ctx, pieces, func(ctx context.Context, piece span.Span) (at hlc.Timestamp, err error) {
		// One at a time, Each only follows resume keys, which keeps the directory off this path.
		err = db.router.Each(ctx, piece, 1, build, func(_ span.Span, resp *wire.Response) error {
			at = max(at, resp.Timestamp)
			return nil
		})
		return at, err
	})
}

func highest(ctx context.Context, spans []span.Span, get func(context.Context, span.Span) (hlc.Timestamp, error)) (hlc.Timestamp, error) {
	seen := make([]hlc.Timestamp, max(len(spans), 1))
	err := inParallel(ctx, len(spans), fanOut, func(ctx context.Context, i int) (err error) {
		seen[i], err = get(ctx, spans[i])
		return err
	})
	return slices.Max(seen), err
}

// noLimit makes cut return every piece.
const noLimit = math.MaxInt

// cut returns the first pieces, at most limit, into which routes divide s.
func cut(s span.Span, routes iter.Seq2[*wire.Route, error], limit int) ([]span.Span, error) {
	var pieces []span.Span
	for route, err := range routes {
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
