// Package kv is the client logic of Waybill: reads, scans and transactions on top of a router.
// The Go client, the gateway and the cluster's own tables all use it.
//
// Keys carry their tag, except in the messages of package api. Keys and values that are passed in
// are kept, not copied, and must not change afterwards.
//
// # Fresh reads
//
// A read of the present must see every commit acknowledged before it began (P5). Only a range's
// holder knows a timestamp that high for its keys, so the client never picks one from a clock. It
// lets the holder pick, and where several ranges are read at one timestamp it takes the highest that
// their holders name. Clocks matter only where that would take too many requests or too many tries.
package kv

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/route"
)

// fanOut bounds the requests that one call has in flight.
const fanOut = 64

// DB is a client of one cluster. It is safe for concurrent use.
type DB struct {
	// PageTimeout, unless zero, bounds each step of a read of a span, however long the whole takes.
	// It must be set before the DB is used.
	PageTimeout time.Duration
	// Remote says that Update's functions run in other programs, so they never read early and are never replayed (X8).
	Remote bool
	// Indexes is set on nodes. A client asks a node for its lookups.
	Indexes Indexes

	router    *route.Router
	hot       hotKeys
	crowded   crowdedKeys
	losers    losers
	batches   batches
	standings standings
}

// New returns a client that sends through router.
func New(router *route.Router) *DB { return &DB{router: router} }

// Router returns the router that the client sends through.
func (db *DB) Router() *route.Router { return db.router }

func (db *DB) pageContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if db.PageTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, db.PageTimeout)
}

// inParallel calls do for each index below n, at most width at a time, until one call fails.
func inParallel(ctx context.Context, n, width int, do func(ctx context.Context, i int) error) error {
	if n == 1 {
		return do(ctx, 0)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(width)
	for i := range n {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return route.Ended(groupCtx, api.AsError(err))
			}
			return do(groupCtx, i)
		})
	}
	return group.Wait()
}
