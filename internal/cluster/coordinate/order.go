package coordinate

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// onceOrdered calls then, once, when no new add to the transaction's shared counters can commit below its timestamp (X17).
// That is when their holders have heard of it, or else when every clock has passed it.
//
// It sends a Resolve of no attempt, which only raises a holder's high-water mark. The real one may have to wait for its turn.
func (t *transaction) onceOrdered(committed uint64, then func()) {
	timer := time.AfterFunc(txn.OrderTime, then)
	if time.Since(t.came) >= txn.StuckTime { // A split may have divided a part, whose other half has another holder (X16).
		return
	}
	var open atomic.Int32
	heard := func() {
		if open.Add(-1) == 0 && timer.Stop() {
			then()
		}
	}
	open.Store(1)
	defer heard()
	for _, p := range t.others {
		if !slices.ContainsFunc(p.txn.Writes, (*wire.Write).MayShare) {
			continue
		}
		open.Add(1)
		req := &wire.Request{Key: p.key, Resolve: &wire.Resolve{Timestamp: committed}, Urgent: t.urgent}
		tried := func(served *wire.Response, _ bool) {
			if served != nil && served.Error == nil {
				heard()
				return
			}
			t.tasks.Go(func(ctx context.Context) {
				ctx, cancel := context.WithTimeout(ctx, txn.OrderTime)
				defer cancel()
				if _, _, err := t.router.Send(ctx, req); err == nil {
					heard()
				}
			})
		}
		if sent := t.tryAt(p.route, req, tried); !sent {
			tried(nil, false)
		}
	}
}
