package restore

import (
	"bytes"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// restoredRows is liveRows, with the refusals that a recovery wrote later for the commits up to the plan's time (X7).
func restoredRows(ctx context.Context, src pack.Source, plan *chainpb.Plan) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		doubted, err := laterDoubts(ctx, src, plan)
		if err != nil {
			yield(rows.Entry{}, err)
			return
		}
		for e, err := range liveRows(ctx, src, plan) {
			for ; err == nil && len(doubted) > 0 && bytes.Compare(doubted[0].Key, e.Key) <= 0; doubted = doubted[1:] {
				if bytes.Equal(doubted[0].Key, e.Key) {
					e = doubted[0]
				} else if !yield(doubted[0], nil) {
					return
				}
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
		for len(doubted) > 0 && yield(doubted[0], nil) {
			doubted = doubted[1:]
		}
	}
}

// laterDoubts returns those refusals in key order. No link ends during a recovery, so the plan's newest has them all.
func laterDoubts(ctx context.Context, src pack.Source, plan *chainpb.Plan) (doubted []rows.Entry, _ error) {
	if !chain.Overlaps(chainpb.Set(plan.Spans), keys.Txns) {
		return nil, nil
	}
	newest := chain.Clip(plan, keys.Txns)
	newest.AsOf, newest.Layers = hlc.Max, newest.Layers[:min(len(newest.Layers), 1)]
	for e, err := range archive.VersionsAfter(ctx, src, newest, plan.AsOf) {
		if err != nil {
			return nil, err
		}
		if command.IsDoubted(e.Value, plan.AsOf) && (len(doubted) == 0 || !bytes.Equal(doubted[len(doubted)-1].Key, e.Key)) {
			doubted = append(doubted, rows.Entry{Key: bytes.Clone(e.Key), Value: bytes.Clone(e.Value)})
		}
	}
	return doubted, nil
}
