package server

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// recordOutages keeps a copy in the cluster's own tables (F3). A disk that no peer has accepted may be old, and its outage none.
func (inc *incarnation) recordOutages(ctx context.Context, o *outages) {
	var recorded []*wire.Outage
	for pause := liveness.Tick; pace.Sleep(ctx, pause); {
		down := o.downs(inc.identity.Store)
		if slices.EqualFunc(down, recorded, func(a, b *wire.Outage) bool { return a.Start == b.Start && a.End == b.End }) {
			pause = 10 * time.Second
		} else if inc.liveness.Accepted() && feed.RecordOutages(ctx, inc.db, inc.identity.Store, down) == nil {
			recorded = down
		}
	}
}

// recordLineage does the same for where the store's earlier runs ended, once a range has admitted this one (F5).
func (inc *incarnation) recordLineage(ctx context.Context) {
	for pace.Sleep(ctx, liveness.Tick) {
		runs := inc.liveness.Runs()
		if len(runs) == 1 || len(runs) > 1 && inc.store.Admitted() && feed.RecordLineage(ctx, inc.db, inc.identity.Store, runs) == nil {
			return
		}
	}
}

// completeLineage acts for a store that may have died before it could. A replacement must not depend on it, so it has one short try.
func (inc *incarnation) completeLineage(ctx context.Context, store wire.StoreID) {
	runs := inc.members.Runs(store)
	if len(runs) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	extends := func(a, b []*wire.LogPosition) bool { return liveness.Further(a, b) && !liveness.Forked(a, b) }
	if err := feed.CompleteLineage(ctx, inc.db, store, runs, extends); err != nil {
		inc.log.Debug("cannot record the lineage of a store that is replaced", "node", wire.NodeOf(store), "error", err)
	}
}

func (o *outages) downs(store wire.StoreID) (down []*wire.Outage) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, outage := range o.list {
		// A later life stands for a store that may have served, but before its first the node did not exist.
		if outage.State == wire.Outage_DOWN || wire.LifeOf(store) == 0 {
			down = append(down, &wire.Outage{State: outage.State, Start: outage.Start, End: outage.End, Store: store})
		}
	}
	return down
}
