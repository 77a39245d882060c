package route

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Each sends requests, to up to parallel ranges at once, until their answers tile the span.
//
// build makes the request for a piece of the span; Each fills in its key and end unless build did.
// got is given each response with the keys that it covered, and the rest of the piece is then built
// and sent in turn. An export that stops among one key's versions goes on from there. No two calls of
// build or got run at once, and if parallel is one, the pieces come in order. The first error from a
// request or from got ends the whole.
func (r *Router) Each(ctx context.Context, s span.Span, parallel int, build func(span.Span) *wire.Request, got func(covered span.Span, resp *wire.Response) error) error {
	t := walk{router: r, build: build, got: got, mutex: make(chan struct{}, 1)}
	if parallel <= 1 {
		return t.cover(ctx, s)
	}
	return t.spread(ctx, s, parallel, r.Ranges)
}

// A request to a range waits for some round trips whatever it asks, so a visit to all ranges takes as long as their number over
// those in flight. Both grow with the cluster. One node bears the calls, and so has a bound.
const rangesAtOncePerStore, fewestRangesAtOnce, mostRangesAtOnce = 64, 256, 4096

// RangesAtOnce returns how many ranges may be sent a light request together.
func (r *Router) RangesAtOnce() int {
	return min(max(rangesAtOncePerStore*len(r.Stores()), fewestRangesAtOnce), mostRangesAtOnce)
}

// Every is EachAtRandom for light requests, at the pace that the cluster's size allows.
func (r *Router) Every(ctx context.Context, s span.Span, build func(span.Span) *wire.Request, got func(covered span.Span, resp *wire.Response) error) error {
	return r.EachAtRandom(ctx, s, r.RangesAtOnce(), build, got)
}

// EachAtRandom is Each in no order. Neighbouring ranges often share their stores, so in key order a few
// stores would do all of it at a time.
func (r *Router) EachAtRandom(ctx context.Context, s span.Span, parallel int, build func(span.Span) *wire.Request, got func(covered span.Span, resp *wire.Response) error) error {
	t := walk{router: r, build: build, got: got, mutex: make(chan struct{}, 1)}
	var pieces []span.Span
	for route, err := range r.Ranges(ctx, s) {
		if err != nil {
			return err
		}
		piece := s.Intersect(span.Span{Start: s.Start, End: route.Range.End})
		pieces, s.Start = append(pieces, piece), piece.End
	}
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(parallel)
	for _, i := range rand.Perm(len(pieces)) {
		if err := ctx.Err(); err != nil {
			return cmp.Or(group.Wait(), Ended(ctx, api.AsError(err)))
		}
		group.Go(func() error { return t.cover(ctx, pieces[i]) })
	}
	return group.Wait()
}

// walk is one call of Each.
type walk struct {
	router *Router
	build  func(span.Span) *wire.Request
	got    func(span.Span, *wire.Response) error
	mutex  chan struct{} // held while build or got runs
}

// spread cuts the span where ranges are thought to end, and covers the pieces in parallel.
func (t walk) spread(ctx context.Context, s span.Span, parallel int, ranges func(context.Context, span.Span) iter.Seq2[*wire.Route, error]) error {
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(parallel)
	for route, err := range ranges(ctx, s) {
		if err == nil && ctx.Err() != nil {
			err = Ended(ctx, api.AsError(ctx.Err()))
		}
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		piece := s.Intersect(span.Span{Start: s.Start, End: route.Range.End})
		s.Start = piece.End
		group.Go(func() error { return t.cover(ctx, piece) })
	}
	return group.Wait()
}

// cover follows resume keys through a piece, however many ranges it has become.
func (t walk) cover(ctx context.Context, rest span.Span) error {
	var last *wire.Response
	for !rest.Empty() {
		req := t.request(rest, last)
		resp, err := t.router.Do(ctx, req)
		if err != nil {
			return err
		}
		covered := rest
		switch {
		case len(resp.Resume) == 0:
			rest = span.Span{}
		case req.Reverse():
			covered.Start, rest.End = resp.Resume, resp.Resume
		default:
			covered.End, rest.Start = resp.Resume, resp.Resume
		}
		if err := t.deliver(covered, resp); err != nil {
			return err
		}
		last = resp
	}
	return nil
}

func (t walk) deliver(piece span.Span, resp *wire.Response) error {
	t.mutex <- struct{}{}
	defer func() { <-t.mutex }()
	return t.got(piece, resp)
}

func (t walk) request(piece span.Span, last *wire.Response) *wire.Request {
	t.mutex <- struct{}{}
	defer func() { <-t.mutex }()
	req := t.build(piece)
	if req.Key == nil {
		req.Key, req.End = piece.Start, piece.End
	}
	if req.Export != nil && last.GetResumeBelow() != 0 {
		req.Export = req.Export.CloneVT()
		req.Export.Below, req.Export.Introduce = last.ResumeBelow, last.Introduced
	}
	return req
}
