package restore

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A restore of some keys may bring any part of a transaction. Its repeat can then neither be acknowledged
// nor applied, so each own ID that had been used is refused, unless the cluster has its outcome (X6). Even the backup's own
// cluster may have lost that.

const refuseAtOnce = 1000

// planUsedIDs finds none in a link from before protocol 6 that lacks some keys.
func (r *run) planUsedIDs(chains chain.Part, plan *chainpb.Plan) (err error) {
	if r.req.DryRun || len(r.req.IntoPrefix) > 0 || r.restoresOwnIDs() {
		return nil
	}
	if r.usedIDs, err = chains.PlanAt(plan.AsOf, span.Set{keys.Txns}); api.HasCode(err, api.Code_NOT_COVERED) {
		return nil
	}
	return err
}

func (r *run) refuseUsedIDs(ctx context.Context, store blob.Store) error {
	if r.usedIDs == nil {
		return nil
	}
	var anchors, refusals [][]byte
	for e, err := range restoredRows(ctx, store, r.usedIDs) {
		if err == nil {
			e.Value, err = command.Bare(e.Value)
			anchors, refusals = append(anchors, bytes.Clone(e.Key)), append(refusals, e.Value)
		}
		if err == nil && len(anchors) == refuseAtOnce {
			anchors, refusals, err = nil, nil, r.storeRefusals(ctx, anchors, refusals)
		}
		if err != nil {
			return err
		}
	}
	return r.storeRefusals(ctx, anchors, refusals)
}

// storeRefusals leaves the outcomes that the cluster has. One that it overwrites in a race still bars a repeat.
func (r *run) storeRefusals(ctx context.Context, anchors, refusals [][]byte) error {
	if len(anchors) == 0 {
		return nil
	}
	own, err := r.DB.GetMany(ctx, anchors, 0)
	if err != nil {
		return err
	}
	_, err = r.DB.Update(ctx, func(tx *kv.Tx) (err error) {
		for i := 0; i < len(anchors) && err == nil; i++ {
			if own[i].Deleted {
				err = tx.Put(anchors[i], refusals[i])
			}
		}
		return err
	})
	if err == nil {
		// A read waits for the parts in other ranges, but the look-up of an ID's outcome does not.
		_, err = r.DB.GetMany(ctx, anchors, 0)
	}
	return err
}
