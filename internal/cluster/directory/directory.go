// Package directory keeps a node's table of all routes up to date, and hands out range IDs.
//
// The directory is stored nowhere: each range's replicas are the truth about it. A node puts what its own
// replicas say in its router's table, and follows the tables of three other nodes, so that every table soon has
// every route. Any node then answers a lookup from memory. The routes are hints (R5).
package directory

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/client/route/table"
)

const (
	// reviewEvery is how often a node looks for changes that its replicas have not told of, such as those that came
	// in a snapshot or with a log that was applied after a restart.
	reviewEvery, firstReview = 2 * pace.Grain, 100 * time.Millisecond
	// lookupBytes bounds the routes in an answer to a client, which others may have to wait behind.
	lookupBytes = 64 << 10
)

// Store is the node's replicas.
type Store interface {
	// Lookup returns the route of a local replica, or nil.
	Lookup(key []byte, reverse bool) *wire.Route
	// Routes returns those of all local replicas, in key order. One that changes is replaced by a new one.
	Routes() []*wire.Route
	// Changed is signalled when TakeChanged or MovesSince has news.
	Changed() <-chan struct{}
	TakeChanged() []*wire.Descriptor
	MovesSince(seq uint64) (moves []*wire.Move, next uint64)
}

// Directory is one node's share in the directory. It is safe for concurrent use.
type Directory struct {
	store   Store
	router  *route.Router
	table   *table.Table
	node    *route.NodeConfig
	logger  *slog.Logger
	tasks   *route.Tasks
	session uint64

	ids chan idBlock // holds the block while nobody is taking an ID from it
}

// Start begins to keep the table of a node's router up to date.
func Start(store Store, router *route.Router, logger *slog.Logger) *Directory {
	d := &Directory{
		store: store, router: router, table: router.Table(), node: router.Node(), logger: logger, tasks: route.NewTasks(),
		session: rand.Uint64() | 1, ids: make(chan idBlock, 1),
	}
	d.ids <- idBlock{}
	d.table.Overhear(store.Routes()...)
	d.tasks.Go(d.watchStore)
	d.tasks.Go(d.followPartners)
	return d
}

// Close ends the directory's goroutines.
func (d *Directory) Close() { d.tasks.Close() }

func (d *Directory) watchStore(ctx context.Context) {
	var moves []*wire.Move
	var seq uint64
	var reviewed []*wire.Route
	for review := time.After(firstReview); ; {
		select {
		case <-d.store.Changed():
			d.table.Learn(d.changedRoutes()...)
			moves, seq = d.store.MovesSince(seq)
			d.table.Move(moves)
		case <-review:
			routes := d.store.Routes()
			d.table.Overhear(replaced(reviewed, routes)...)
			reviewed, review = routes, time.After(pace.Coarse(reviewEvery))
		case <-ctx.Done():
			return
		}
	}
}

// replaced returns the routes that are not in the same place in an earlier list.
func replaced(earlier, routes []*wire.Route) (changed []*wire.Route) {
	for i, route := range routes {
		if i >= len(earlier) || earlier[i] != route {
			changed = append(changed, route)
		}
	}
	return changed
}

// changedRoutes adds leases to the changed descriptors, which may be newer than those that the replicas show yet.
func (d *Directory) changedRoutes() (routes []*wire.Route) {
	for _, desc := range d.store.TakeChanged() {
		route := &wire.Route{Range: desc}
		if local := d.store.Lookup(desc.Start, false); local.GetRange().GetId() == desc.Id {
			route.Holder, route.Term = local.Holder, local.Term
		}
		routes = append(routes, route)
	}
	return routes
}

// Lookup answers a client.
func (d *Directory) Lookup(req *wire.Request) *wire.Response {
	if len(req.End) > 0 {
		routes, resume := d.table.Encode(req.Key, req.End, 0, lookupBytes)
		return &wire.Response{Block: routes, Resume: resume}
	}
	d.table.Overhear(d.store.Lookup(req.Key, req.Lookup.Reverse))
	return &wire.Response{Block: d.table.EncodeAround(req.Key, req.Lookup.Reverse)}
}
