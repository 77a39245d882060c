package directory

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	maxRoutes = 1024
	// A lookup waits readTimeout for the rows. If that fails, lookups do without them for readPause.
	readTimeout = time.Second
	readPause   = time.Second

	maxSurveys     = 4
	surveyParallel = 32
	surveyTimeout  = time.Second // for each member
	// surveyHeadStart is how long the likeliest members have before the others are asked.
	surveyHeadStart = 200 * time.Millisecond
	// A node asks this many members a second, after a burst. When ranges are unserved, every node's calls
	// start surveys, and each of those asks every node.
	surveyRate  = 50
	surveyBurst = 256
	// Beyond this many members, both fall in proportion: each member asked costs two connections.
	surveyCrowd = 40
	// surveyTime is how long a survey goes on asking. The directory may have the answer by then.
	surveyTime = 3 * time.Second
)

var (
	probeSurveyed = probe.New("lookup_asked_members")
	probeHealed   = probe.New("directory_row_healed")
)

// Lookup returns the routes of consecutive ranges, starting with the one that holds the request's
// key, or none if that cannot be found now.
func (d *Directory) Lookup(ctx context.Context, req *wire.LookupRequest) []*wire.Route {
	switch req.Source {
	case wire.LookupRequest_REPLICAS:
		return walk(req, d.store.Lookup)
	case wire.LookupRequest_CACHE:
		if routes := walk(req, d.known); len(routes) > 0 {
			return routes
		}
	}
	rows, read := d.read(ctx, req)
	routes := walk(req, d.known)
	// Gossip says where the directory is. When that is slow, all nodes doubt it at once, and must not all ask each other.
	if len(routes) == 0 || req.Source == wire.LookupRequest_MEMBERS && !inDirectory(req.Key, req.Reverse) {
		d.survey(ctx, req, len(routes) == 0)
		routes = walk(req, d.known)
	}
	if read && len(routes) > 0 {
		d.heal(routes[0].Range, rows)
	}
	return routes
}

func limit(req *wire.LookupRequest) uint32 { return min(max(req.Limit, 1), maxRoutes) }

// walk collects consecutive routes until one is missing.
func walk(req *wire.LookupRequest, find func(key []byte, reverse bool) *wire.Route) (routes []*wire.Route) {
	for key := req.Key; len(routes) < int(limit(req)); {
		route := find(key, req.Reverse)
		if route == nil {
			break
		}
		routes = append(routes, route)
		if req.Reverse {
			key = route.Range.Start
		} else if key = route.Range.End; len(req.End) > 0 && bytes.Compare(key, req.End) >= 0 {
			break
		}
	}
	return routes
}

// known returns the newest route that this node has heard of.
func (d *Directory) known(key []byte, reverse bool) *wire.Route {
	if local := d.store.Lookup(key, reverse); local != nil {
		d.router.Learn(local)
	}
	if inDirectory(key, reverse) {
		d.router.Learn(&wire.Route{Range: d.node.Members.DirectoryRange()})
	}
	return d.router.Cached(key, reverse)
}

func inDirectory(key []byte, reverse bool) bool {
	order := bytes.Compare(key, keys.Directory.End)
	return order < 0 || reverse && order == 0
}

// read puts the rows around a key in the cache. It returns their generations by range ID, and whether
// it could read them.
func (d *Directory) read(ctx context.Context, req *wire.LookupRequest) (map[uint64]uint64, bool) {
	if failed := d.readFailed.Load(); inDirectory(req.Key, req.Reverse) || failed != nil && time.Since(*failed) < readPause {
		return nil, false
	}
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	descs, err := d.rowsFor(readCtx, req)
	if err != nil {
		if ctx.Err() == nil {
			d.readFailed.Store(new(time.Now()))
		}
		return nil, false
	}
	generations := make(map[uint64]uint64, len(descs))
	routes := make([]*wire.Route, len(descs))
	for i, desc := range descs {
		generations[desc.Id], routes[i] = desc.Generation, &wire.Route{Range: desc}
	}
	d.router.Learn(routes...)
	return generations, true
}

func (d *Directory) rowsFor(ctx context.Context, req *wire.LookupRequest) ([]*wire.Descriptor, error) {
	if !req.Reverse {
		rows := rowsAfter(req.Key)
		descs, err := d.scan(ctx, rows, &wire.Scan{Limit: 1}, nil)
		if err != nil || len(descs) == 0 || len(req.End) > 0 && bytes.Compare(descs[0].End, req.End) >= 0 {
			return descs, err // a short span needs no page of rows
		}
		return d.scan(ctx, rows, &wire.Scan{Limit: limit(req)}, nil)
	}
	at := rowKey(req.Key)
	first, err := d.scan(ctx, span.Span{Start: at, End: keys.Directory.End}, &wire.Scan{Limit: 1}, nil)
	if err != nil {
		return nil, err
	}
	below, err := d.scan(ctx, span.Span{Start: keys.Directory.Start, End: at}, &wire.Scan{Limit: limit(req), Reverse: true}, nil)
	return append(first, below...), err
}

// heal publishes a descriptor that is newer than its row. A holder that dies just after a split may
// never have published it. The neighbours of a key that was looked up are left to their own holders,
// or a burst of splits would have every lookup publish a page of rows.
func (d *Directory) heal(desc *wire.Descriptor, rows map[uint64]uint64) {
	if generation, ok := rows[desc.Id]; !ok || generation < desc.Generation {
		probeHealed.Hit()
		d.enqueue(desc)
	}
}

// survey puts in the cache what the other members' replicas know of a key. It ends with the first answer
// if any will do, and otherwise with one from the holder.
func (d *Directory) survey(ctx context.Context, req *wire.LookupRequest, anyAnswer bool) {
	select {
	case d.surveys <- struct{}{}:
		defer func() { <-d.surveys }()
	case <-ctx.Done():
		return
	}
	probeSurveyed.Hit()
	ask := req.CloneVT()
	ask.Source = wire.LookupRequest_REPLICAS
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var members errgroup.Group
	members.SetLimit(surveyParallel)
	start := func(store wire.StoreID) {
		members.Go(func() error {
			routes := d.ask(ctx, store, ask)
			d.router.Learn(routes...)
			known := d.router.Cached(req.Key, req.Reverse)
			if known != nil && (anyAnswer || len(routes) > 0 && routes[0].Holder == store && known.Holder == store) {
				enough()
			}
			return nil
		})
	}
	likely, others := surveyOrder(d.node.Members.Stores(), d.node.Self, d.router.Around(req.Key))
	for _, store := range likely {
		start(store)
	}
	pace.Sleep(ctx, surveyHeadStart)
	asking, stop := context.WithTimeout(ctx, surveyTime)
	defer stop()
	cost := min(1+len(others)/surveyCrowd, surveyBurst)
	for _, store := range others {
		if anyAnswer && d.router.Cached(req.Key, req.Reverse) != nil || ctx.Err() != nil {
			enough()
			break
		}
		if d.surveyPace.WaitN(asking, cost) != nil {
			break
		}
		start(store)
	}
	_ = members.Wait()
}

// surveyOrder picks out the stores of the ranges around a key, since a range is born on its neighbour's.
// The others come at random, or a survey that runs out of time would always miss the same ones.
func surveyOrder(stores []wire.StoreID, self wire.StoreID, around []*wire.Route) (likely, others []wire.StoreID) {
	for _, i := range rand.Perm(len(stores)) {
		switch store := stores[i]; {
		case store == self:
		case slices.ContainsFunc(around, func(r *wire.Route) bool { return r.Range.ReplicaOn(store) != nil }):
			likely = append(likely, store)
		default:
			others = append(others, store)
		}
	}
	return likely, others
}

// ask returns nothing if the member cannot be asked.
func (d *Directory) ask(ctx context.Context, store wire.StoreID, req *wire.LookupRequest) []*wire.Route {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	conn, err := d.router.Conn(ctx, store)
	if err != nil {
		return nil
	}
	resp, _ := wire.NewRoutingClient(conn).Lookup(ctx, req)
	return resp.GetRoutes()
}
