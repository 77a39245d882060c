package server

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/cluster/lineage"
	"github.com/tallowmere/waybill/internal/node/serving"
)

// serveFeeds answers what change feeds ask of a store. storeDir is the directory of its files.
func (inc *incarnation) serveFeeds(storeDir string) {
	wire.RegisterFeedServer(inc.server, &feed.Server{
		Find: inc.store.Idle, Incarnation: inc.liveness.Incarnation, Admitted: inc.store.Admitted, Lacks: inc.liveness.Lacks,
		Recorded: inc.lineages().Judge, Run: inc.members.Run,
		WatchKey: inc.store.WatchKey, Serving: func() error { return inc.may(serving.HoldKeys) },
	})
	inc.background(inc.lineages().Record, func(ctx context.Context) { inc.dropFeedRecords(ctx, storeDir) })
}

func (inc *incarnation) lineages() *lineage.Table {
	return &lineage.Table{Self: inc.identity.Store, DB: inc.db, Members: inc.members, Liveness: inc.liveness, Store: inc.store, Logger: inc.log}
}

func (inc *incarnation) completeLineage(ctx context.Context, store wire.StoreID) {
	inc.lineages().Complete(ctx, store)
}

// dropFeedRecords deletes what protocol version 4 kept for feeds.
func (inc *incarnation) dropFeedRecords(ctx context.Context, storeDir string) {
	_ = inc.cfg.FS.Remove(inc.cfg.FS.PathJoin(storeDir, "outages")) // Most stores have none, and the next start tries again.
	for _, table := range []string{"receipts", "receipts_swept", "outages"} {
		inc.clearRows(ctx, keys.Table(table))
	}
}
