package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/cluster/lineage"
)

// serveFeeds answers what change feeds ask of a store. storeDir is the directory of its files.
func (inc *incarnation) serveFeeds(storeDir string) {
	wire.RegisterFeedServer(inc.server, &feed.Server{
		Find: inc.store.Idle, Incarnation: inc.liveness.Incarnation, Admitted: inc.store.Admitted, Lacks: inc.liveness.Lacks,
		Recorded: inc.lineages().Judge, WaivePositionRecords: inc.positionRecordWaiver(),
	})
	inc.background(inc.lineages().Record, func(ctx context.Context) { inc.dropFeedRecords(ctx, storeDir) })
}

func (inc *incarnation) lineages() *lineage.Table {
	return &lineage.Table{Self: inc.identity.Store, DB: inc.db, Members: inc.members, Liveness: inc.liveness, Store: inc.store, Logger: inc.log}
}

func (inc *incarnation) completeLineage(ctx context.Context, store wire.StoreID) {
	inc.lineages().Complete(ctx, store)
}

// positionRecordWaiver keeps the feeds of protocol version 4 going through an upgrade. They have a node record each position,
// which this one does not do. A node of their version would then refuse the position as lost, unless its table says
// that the records up to then have expired.
func (inc *incarnation) positionRecordWaiver() func(context.Context) error {
	var waived atomic.Bool
	return func(ctx context.Context) error {
		if waived.Load() || inc.members.Has(protocol.Cursors) {
			return nil
		}
		_, err := inc.db.Update(ctx, func(tx *kv.Tx) error {
			return systable.Put(tx, keys.System("receipts_swept", nil), &wire.PositionRecordsExpired{Version: 1, Until: hlc.Max})
		})
		waived.Store(err == nil)
		return err
	}
}

// dropFeedRecords deletes what protocol version 4 kept for feeds, once no node reads it.
func (inc *incarnation) dropFeedRecords(ctx context.Context, storeDir string) {
	for !inc.members.Has(protocol.Cursors) {
		if !pace.Sleep(ctx, time.Second) {
			return
		}
	}
	_ = inc.cfg.FS.Remove(inc.cfg.FS.PathJoin(storeDir, "outages")) // Most stores have none, and the next start tries again.
	for _, table := range []string{"receipts", "receipts_swept", "outages"} {
		inc.clearRows(ctx, keys.Table(table))
	}
}
