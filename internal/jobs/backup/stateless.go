package backup

import (
	"context"
	"encoding/binary"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// This file has a link name the periods that have no state (P7).

// fillsTable has a row for each period in which the cluster waited to be filled by a restore.
const fillsTable = "filled"

// NoteFill has every later link refuse such a period.
func NoteFill(ctx context.Context, db *kv.DB, period *chainpb.Reverted) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		return systable.Put(tx, keys.System(fillsTable, binary.BigEndian.AppendUint64(nil, period.Until)), period)
	})
	return err
}

func (r *run) noteStateless(ctx context.Context, catalog chain.Part, draft *chainpb.Manifest) error {
	draft.Reverted = nil
	if err := r.noteReverted(ctx, draft); err != nil {
		return err
	}
	return r.noteFills(ctx, catalog, draft)
}

// noteReverted names only the link's own times. The links before it are from before the loss, or name theirs.
func (r *run) noteReverted(ctx context.Context, draft *chainpb.Manifest) error {
	periods, err := r.Reverted(ctx, r.DB)
	before := draft.Start
	if draft.Link == 0 {
		before = max(before, 1) - 1
	}
	for _, p := range periods {
		if p.Until > draft.Start {
			draft.Reverted = append(draft.Reverted, &chainpb.Reverted{After: max(p.After, before), Until: min(p.Until, draft.End)})
		}
	}
	return err
}

// noteFills names each period whole, once in a chain, since the links that were made while the cluster waited could not know of it.
func (r *run) noteFills(ctx context.Context, catalog chain.Part, draft *chainpb.Manifest) error {
	start, own := draft.Start, catalog.Find(draft.Chain)
	for _, l := range catalog.Links() {
		start = min(start, l.Start)
	}
	// An earlier chain that was not read may have any time, and may outlast those in between.
	if draft.Chain > 1 && catalog.Find(1) == nil {
		start = 0
	}
	for row, err := range r.DB.Scan(ctx, keys.Table(fillsTable), kv.ScanOptions{}) {
		p := &chainpb.Reverted{}
		if err == nil {
			err = p.UnmarshalVT(row.Value)
		}
		if err != nil {
			return err
		}
		if start < p.Until && p.Until <= draft.End && (own == nil || !own.Names(p)) {
			draft.Reverted = append(draft.Reverted, p)
		}
	}
	return nil
}
