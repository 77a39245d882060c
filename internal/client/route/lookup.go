package route

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route/table"
)

const (
	// Each lookup fetches the key's neighbours too, so most of the misses that queue behind maxLookups find
	// their answer in the table.
	maxLookups     = 16
	maxRefreshes   = 8
	refreshTimeout = 5 * time.Second
	// After so many passes without an answer, what a node says counts for more than what the client knows.
	replaceFrom = 4
	// A client that has made fetchAfter lookups is more than a short command, and fetches all routes. It takes the
	// first quickPages with quickRest between them, and then one after every pageAfter lookups, or else after slowRest.
	// So a busy client soon has them all, and a crowd of quiet ones spends little more on pages than on lookups.
	fetchAfter, quickPages, pageAfter = 4, 32, 16
	quickRest, slowRest               = 15 * time.Millisecond, 250 * time.Millisecond
)

// lookups is how a client fills its table. A node's is kept whole by package directory.
type lookups struct {
	misses    *pace.Queue   // one turn for each lookup that calls wait for
	refreshes chan struct{} // one slot for each lookup in the background
	count     atomic.Int64
	pageDue   chan struct{}
	newest    atomic.Pointer[link]
}

// Table returns the routes that the router knows.
func (r *Router) Table() *table.Table { return r.table }

// Learn takes in routes from a range's replicas, unless newer ones are known.
func (r *Router) Learn(routes ...*wire.Route) {
	if len(routes) > 0 {
		r.table.Learn(routes...)
	}
}

// Cached returns the known route for key or, in reverse, for the keys just below it, or else nil.
// Like every route that a Router returns, it is shared and must not be changed.
func (r *Router) Cached(key []byte, reverse bool) *wire.Route { return r.table.Find(key, reverse) }

// Locate is Cached, except that it looks the key up, or waits for news of it, if need be.
func (r *Router) Locate(ctx context.Context, key []byte, reverse bool) (*wire.Route, error) {
	if route := r.table.Find(key, reverse); route != nil {
		return route, nil
	}
	return whileUnavailable(ctx, r, func(tries int) (*wire.Route, error) { return r.locateOnce(ctx, key, reverse, tries) })
}

// whileUnavailable calls try until it stops failing with UNAVAILABLE or ctx ends.
func whileUnavailable[T any](ctx context.Context, r *Router, try func(tries int) (T, error)) (T, error) {
	var cause error
	for tries := 0; ; tries++ {
		result, err := try(tries)
		if !api.HasCode(err, api.Code_UNAVAILABLE) {
			return result, err
		}
		if cause == nil || pace.InTime(ctx) {
			cause = err
		}
		if r.ended(ctx) != nil || !Soon.Wait(ctx, tries+1) {
			return result, Ended(ctx, api.Errorf(api.Code_UNAVAILABLE, "%v (%v)", cause, r.ended(ctx)))
		}
	}
}

func (r *Router) locateOnce(ctx context.Context, key []byte, reverse bool, tries int) (*wire.Route, error) {
	if !holds(&wire.Descriptor{Start: keys.All.Start, End: keys.All.End}, key, reverse) {
		return nil, api.Errorf(api.Code_INVALID, "the key %q lies outside the key space", key)
	}
	if r.node == nil {
		if err := r.miss(ctx, key, reverse, tries); err != nil {
			return nil, err
		}
	}
	if route := r.table.Find(key, reverse); route != nil {
		return route, nil
	}
	return nil, api.Errorf(api.Code_UNAVAILABLE, "no node that answers knows which range holds the key %q", keys.Bare(key))
}

func (r *Router) miss(ctx context.Context, key []byte, reverse bool, tries int) error {
	if !r.lookups.misses.Enter(ctx, nil) {
		return api.Errorf(api.Code_UNAVAILABLE, "no node has said which range holds the key")
	}
	defer func() { r.lookups.misses.Leave(ctx.Err() != nil) }()
	if r.table.Find(key, reverse) != nil {
		return nil
	}
	if count := r.lookups.count.Add(1); count == fetchAfter {
		r.tasks.Go(r.fetchAll)
	} else if count%pageAfter == 0 {
		pace.Signal(r.lookups.pageDue)
	}
	return r.lookup(ctx, key, reverse, tries, r.table.Merge)
}

// lookup gives take one node's answer. The first try asks the node that was connected to last, so that clients with
// the same endpoints soon ask different ones.
func (r *Router) lookup(ctx context.Context, key []byte, reverse bool, tries int, take func([]byte) error) (err error) {
	l := r.lookups.newest.Load()
	if l == nil || tries > 0 || l.up() == nil || r.shuns(l.store) {
		if l, err = r.anyLink(tries); err != nil {
			return err
		}
	}
	_, err = l.lookup(ctx, &wire.Request{Key: key, Lookup: &wire.Lookup{Reverse: reverse}}, take)
	return err
}

// lookup goes by the request stream, since a gRPC call costs several times as much, and a connection of its own.
func (l *link) lookup(ctx context.Context, req *wire.Request, take func([]byte) error) (resume []byte, err error) {
	req.Urgent = true
	c := call{router: l.router, req: req, result: &result{}}
	got := c.exchange(ctx, hop{store: l.store})
	if got.resp == nil {
		return nil, got.err
	}
	if got.resp.Error != nil && got.resp.Error.Code == api.Code_OVERLOADED {
		return nil, l.errorf("has no room for routes")
	}
	return got.resp.Resume, cmp.Or(got.resp.Err(), take(got.resp.Block))
}

// fetchAll gets every route of users' keys. Calls do not wait for it, but look up what it has not yet brought.
func (r *Router) fetchAll(ctx context.Context) {
	rest := keys.Txns.Start
	for range askAgain.Attempts(ctx) {
		// Many clients may have been given one endpoint, so each takes its pages from a node of its own choice.
		stores := r.Stores()
		from := r.link(stores[rand.IntN(len(stores))])
		for pages := 1; ; pages++ {
			resume, err := from.lookup(ctx, &wire.Request{Key: rest, End: keys.Users.End, Lookup: &wire.Lookup{}}, r.table.Merge)
			if err != nil {
				break
			}
			if rest = resume; len(rest) == 0 {
				return
			}
			pause := quickRest
			if pages > quickPages {
				pause = slowRest
			}
			select {
			case <-r.lookups.pageDue:
			case <-time.After(pause):
			case <-ctx.Done():
			}
		}
	}
}

// refresh looks a key up in the background, so that its call can go on asking replicas meanwhile. If the
// known route has been shown to be wrong, the answer replaces it even if it is older.
func (r *Router) refresh(key []byte, reverse, wrong bool, tries int) {
	if r.node != nil {
		return
	}
	select {
	case r.lookups.refreshes <- struct{}{}:
	default:
		return // the call will ask again
	}
	key = bytes.Clone(key)
	take := r.table.Merge
	if wrong {
		take = r.table.Replace
	}
	r.tasks.Go(func(ctx context.Context) {
		defer func() { <-r.lookups.refreshes }()
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = r.lookup(ctx, key, reverse, tries, take) // what it finds goes to the table
	})
}

// Ranges yields, in key order, routes that cover the span. They are hints: a range may have split
// since, and a route's holder may be out of date or missing. The sequence ends after an error.
func (r *Router) Ranges(ctx context.Context, s span.Span) iter.Seq2[*wire.Route, error] {
	return func(yield func(*wire.Route, error) bool) {
		for rest := s; !rest.Empty(); {
			route, err := r.Locate(ctx, rest.Start, false)
			if !yield(route, err) || err != nil {
				return
			}
			rest.Start = route.Range.End
		}
	}
}
