package waybill

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/pace"
)

// Drain returns once a node holds no lease. It keeps its replicas, and takes no leases or new replicas
// until [DB.Undrain], even after a restart. Drain is refused, naming the ranges, if a lease has nowhere
// to go. If ctx ends first the error is [ErrOutcomeUnknown], and the node goes on draining.
func (db *DB) Drain(ctx context.Context, node int) error {
	return db.order(ctx, node, api.OrderNodeRequest_DRAIN, nil)
}

// Undrain ends a drain, or a decommission that has not finished.
func (db *DB) Undrain(ctx context.Context, node int) error {
	return db.order(ctx, node, api.OrderNodeRequest_UNDRAIN, nil)
}

// Decommission moves every replica off a node, live or dead, and then removes it from the cluster for
// good. Its process exits. The call is refused, naming the ranges, if a replica has nowhere to go. If
// ctx ends first the error is [ErrOutcomeUnknown]: the replicas go on moving, and another call finishes.
//
// progress, unless nil, is told now and then what is still to do.
func (db *DB) Decommission(ctx context.Context, node int, progress func(remaining string)) error {
	return db.order(ctx, node, api.OrderNodeRequest_DECOMMISSION, progress)
}

func (db *DB) order(ctx context.Context, node int, order api.OrderNodeRequest_Order, progress func(string)) error {
	if err := checkNode(node); err != nil {
		return err
	}
	req := &api.OrderNodeRequest{Node: uint32(node), Order: order}
	if err := db.administer(ctx, func(admin api.AdminClient) error {
		_, err := admin.OrderNode(ctx, req)
		return err
	}); err != nil {
		return err
	}
	remaining := "the cluster has not said how far it is"
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		err := db.administer(ctx, func(admin api.AdminClient) error {
			resp, err := admin.CheckOrder(ctx, req)
			if err == nil {
				remaining = resp.Remaining
			}
			return err
		})
		if remaining == "" || err != nil && ctx.Err() == nil {
			return err
		}
		if progress != nil {
			progress(remaining)
		}
		if !pace.Sleep(ctx, pause) {
			return api.Errorf(api.Code_OUTCOME_UNKNOWN, "node %d has its order, but is not done: %s", node, remaining)
		}
	}
}
