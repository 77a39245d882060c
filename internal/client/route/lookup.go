package route

import (
	"bytes"
	"context"
	"iter"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// Few lookups run at once. Each fetches its neighbours too, so most of the misses that queue
	// behind them find their answer in the cache.
	maxLookups     = 8
	prefetch       = 128
	rangesPage     = 512
	refreshTimeout = 5 * time.Second
)

// Learn puts routes in the cache, unless it has newer ones. They must not be changed afterwards.
func (r *Router) Learn(routes ...*wire.Route) {
	if len(routes) > 0 {
		r.cache.learn(routes...)
	}
}

// Cached returns the cached route for key or, in reverse, for the keys just below it, or else nil.
// Like every route that a Router returns, it is shared and must not be changed.
func (r *Router) Cached(key []byte, reverse bool) *wire.Route { return r.cache.find(key, reverse) }

// Around returns the cached routes that lie nearest to key, on either side.
func (r *Router) Around(key []byte) []*wire.Route { return r.cache.around(key) }

// Locate is Cached, except that it looks the key up if need be.
func (r *Router) Locate(ctx context.Context, key []byte, reverse bool) (*wire.Route, error) {
	if route := r.cache.find(key, reverse); route != nil {
		return route, nil
	}
	return whileUnavailable(ctx, r, func(turn int) (*wire.Route, error) { return r.miss(ctx, key, reverse, turn) })
}

// lookupOne is Locate with a single try.
func (r *Router) lookupOne(ctx context.Context, key []byte, reverse bool) (*wire.Route, error) {
	if route := r.cache.find(key, reverse); route != nil {
		return route, nil
	}
	return r.miss(ctx, key, reverse, 0)
}

// whileUnavailable calls try until it stops failing with UNAVAILABLE or ctx ends.
func whileUnavailable[T any](ctx context.Context, r *Router, try func(turn int) (T, error)) (T, error) {
	var cause error
	for turn := 0; ; turn++ {
		result, err := try(turn)
		if !api.HasCode(err, api.Code_UNAVAILABLE) {
			return result, err
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if r.ended(ctx) != nil || !Backoff(ctx, turn+1) {
			return result, api.Errorf(api.Code_UNAVAILABLE, "%v (%v)", cause, r.ended(ctx))
		}
	}
}

func (r *Router) miss(ctx context.Context, key []byte, reverse bool, turn int) (*wire.Route, error) {
	// The other lookups read the directory, so finding that must not queue behind them.
	if bytes.Compare(key, keys.Directory.End) > 0 || !reverse && bytes.Equal(key, keys.Directory.End) {
		select {
		case r.misses <- struct{}{}:
			defer func() { <-r.misses }()
		case <-ctx.Done():
			return nil, api.Errorf(api.Code_UNAVAILABLE, "no node has said which range holds the key")
		}
	}
	if route := r.cache.find(key, reverse); route != nil {
		return route, nil
	}
	routes, err := r.lookup(ctx, &wire.LookupRequest{Key: key, Reverse: reverse, Limit: prefetch}, turn)
	if err != nil {
		return nil, err
	}
	return routes[0], nil
}

// lookup asks one node, and returns at least one route or an error.
func (r *Router) lookup(ctx context.Context, req *wire.LookupRequest, turn int) (routes []*wire.Route, err error) {
	if !holds(&wire.Descriptor{Start: keys.All.Start, End: keys.All.End}, req.Key, req.Reverse) {
		return nil, api.Errorf(api.Code_INVALID, "the key %q lies outside the key space", req.Key)
	}
	if r.node == nil {
		err = r.askAny(ctx, turn, func(ctx context.Context, client wire.RoutingClient) error {
			resp, err := client.Lookup(ctx, req)
			routes = resp.GetRoutes()
			return err
		})
	} else {
		var local Local
		if local, err = r.attached(); err == nil {
			routes = local.Lookup(ctx, req)
		}
	}
	if err != nil {
		return nil, err
	}
	if len(routes) == 0 || !holds(routes[0].Range, req.Key, req.Reverse) {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "no node that answers knows which range holds the key %q", keys.Bare(req.Key))
	}
	r.Learn(routes...)
	return routes, nil
}

// refresh looks a key up in the background, so that its call can go on asking replicas meanwhile.
func (r *Router) refresh(key []byte, reverse bool, source wire.LookupRequest_Source) {
	select {
	case r.refreshes <- struct{}{}:
	default:
		return // the call will ask again
	}
	req := &wire.LookupRequest{Key: bytes.Clone(key), Reverse: reverse, Limit: prefetch, Source: source}
	r.tasks.Go(func(ctx context.Context) {
		defer func() { <-r.refreshes }()
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_, _ = r.lookup(ctx, req, int(r.refreshTurn.Add(1))) // what it finds goes to the cache
	})
}

// Ranges yields, in key order, routes that cover the span. They come from the directory, a page at a
// time, or from caches and replicas while that is unavailable. They are hints: a range may have split
// since, and a route's holder may be out of date or missing. The sequence ends after an error.
func (r *Router) Ranges(ctx context.Context, s span.Span) iter.Seq2[*wire.Route, error] {
	return walk(s, func(key []byte) ([]*wire.Route, error) {
		req := &wire.LookupRequest{Key: key, End: s.End, Limit: rangesPage, Source: wire.LookupRequest_DIRECTORY}
		return whileUnavailable(ctx, r, func(turn int) ([]*wire.Route, error) { return r.lookup(ctx, req, turn) })
	})
}

// CachedRanges is Ranges from the cache, with lookups only for what that lacks.
func (r *Router) CachedRanges(ctx context.Context, s span.Span) iter.Seq2[*wire.Route, error] {
	return walk(s, func(key []byte) ([]*wire.Route, error) {
		route, err := r.Locate(ctx, key, false)
		return []*wire.Route{route}, err
	})
}

// walk yields pages of consecutive routes, each page from the key where the last one ended.
func walk(s span.Span, page func(key []byte) ([]*wire.Route, error)) iter.Seq2[*wire.Route, error] {
	return func(yield func(*wire.Route, error) bool) {
		for rest := s; !rest.Empty(); {
			routes, err := page(rest.Start)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, route := range routes {
				if rest.Empty() || !holds(route.Range, rest.Start, false) {
					break
				}
				if !yield(route, nil) {
					return
				}
				rest.Start = route.Range.End
			}
		}
	}
}
