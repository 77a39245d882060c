package restore

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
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

// storeRefusals leaves the outcomes that the cluster has. Each refusal names the restores that count on it, so that one which is undone can take its own back.
func (r *run) storeRefusals(ctx context.Context, anchors, refusals [][]byte) error {
	created, bare := r.handle.Created(), make([]command.Outcome, len(refusals))
	for i, row := range refusals {
		if err := bare[i].UnmarshalVT(row); err != nil {
			return err
		}
	}
	return editOutcomes(ctx, r.DB, anchors, func(i int, own *command.Outcome) *command.Outcome {
		if own == nil {
			own = bare[i].CloneVT()
		} else if len(own.Restores) == 0 || slices.Contains(own.Restores, created) {
			return own
		}
		own.Restores = append(own.Restores, created)
		return own
	})
}

// withdrawRefusals undoes storeRefusals for the job that was created at a time. None of its rows may ever show.
func withdrawRefusals(ctx context.Context, db *kv.DB, created hlc.Timestamp) error {
	withdraw := func(_ int, own *command.Outcome) *command.Outcome {
		if i := slices.Index(own.GetRestores(), created); i >= 0 && len(own.Restores) == 1 {
			own = nil
		} else if i >= 0 {
			own.Restores = slices.Delete(own.Restores, i, i+1)
		}
		return own
	}
	var anchors [][]byte
	for row, err := range db.Scan(ctx, keys.Txns, kv.ScanOptions{}) {
		var own command.Outcome
		if err == nil && own.UnmarshalVT(row.Value) == nil && slices.Contains(own.Restores, created) {
			anchors = append(anchors, bytes.Clone(row.Key))
		}
		if err == nil && len(anchors) == refuseAtOnce {
			anchors, err = nil, editOutcomes(ctx, db, anchors, withdraw)
		}
		if err != nil {
			return err
		}
	}
	return editOutcomes(ctx, db, anchors, withdraw)
}

// outcomeEdit returns what is to become of the i-th outcome. Nil stands for none.
type outcomeEdit func(i int, own *command.Outcome) *command.Outcome

// editOutcomes changes, in one transaction, which restores count on the outcomes at some anchors.
func editOutcomes(ctx context.Context, db *kv.DB, anchors [][]byte, edit outcomeEdit) error {
	if len(anchors) == 0 {
		return nil
	}
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		rows, err := tx.GetMany(anchors)
		for i := 0; i < len(rows) && err == nil; i++ {
			var own *command.Outcome
			if !rows[i].Deleted {
				own = &command.Outcome{}
				err = own.UnmarshalVT(rows[i].Value)
			}
			next := edit(i, own.CloneVT())
			switch {
			case err != nil || slices.Equal(next.GetRestores(), own.GetRestores()):
			case next == nil:
				err = tx.Delete(anchors[i])
			default:
				err = tx.Put(anchors[i], command.Encode(next))
			}
		}
		return err
	})
	if err == nil {
		// A read waits for the parts in other ranges, but the look-up of an ID's outcome does not.
		_, err = db.GetMany(ctx, anchors, 0)
	}
	return err
}
