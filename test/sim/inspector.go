package sim

import (
	"context"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// inspect keeps comparing replicas, which no fault may make differ. Where disks fail, it also has sound replicas take new copies
// as damaged ones do, since few of a tiny store's blocks are any one range's.
func (o operator) inspect(ctx context.Context) {
	for pace.Sleep(ctx, between(o.dice, 500*time.Millisecond, 4*time.Second)) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		if o.harsh && o.dice.oneIn(2) {
			o.replaceReplica(ctx)
		} else if report, _ := o.clients[0].CheckRanges(ctx, waybill.Span{}, waybill.CheckOptions{}); len(report.Differences) > 0 {
			o.fail("replicas differ: %+v", report.Differences)
		}
		cancel()
	}
}

func (o operator) replaceReplica(ctx context.Context) {
	db := oneOf(o.dice, o.machines...).node.Load().KV()
	if db == nil {
		return
	}
	d, err := describe(ctx, db.Router(), o.someKey())
	if err != nil {
		return
	}
	store := oneOf(o.dice, d.Replicas...).Store
	conn, err := db.Router().Conn(ctx, store)
	if err == nil {
		_, err = wire.NewReplicasClient(conn).Replace(ctx, &wire.ReplaceReplicaRequest{Range: d.Id})
	}
	o.logf("new copy of range %d for store %d: %v", d.Id, store, err)
}
