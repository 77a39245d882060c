package archive

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// heldBytes is how much of one key's versions is kept while they are turned round. A version costs at least versionBytes.
const heldBytes, versionBytes = 16 << 20, 128

// Changes yields the versions that appeared in a period, in key order and each key's oldest first. They are the
// caller's to keep. It ends after an error.
func Changes(ctx context.Context, src pack.Source, period chain.Period) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		if _, err := changes(ctx, src, period, func(e rows.Entry) bool { return yield(e, nil) }); err != nil {
			yield(rows.Entry{}, err)
		}
	}
}

func changes(ctx context.Context, src pack.Source, period chain.Period, give func(rows.Entry) bool) (more bool, err error) {
	var run keyRun
	for e, err := range visible(ctx, src, period.Plan) {
		if err != nil {
			return false, err
		}
		if e.Timestamp <= period.Since {
			continue
		}
		if !bytes.Equal(e.Key, run.key) {
			if more, err := run.give(ctx, src, period.Plan, give); !more {
				return false, err
			}
			run = keyRun{key: bytes.Clone(e.Key), held: run.held[:0]}
		}
		run.add(e)
	}
	return run.give(ctx, src, period.Plan, give)
}

// keyRun gathers one key's versions, which a link has newest first.
type keyRun struct {
	key   []byte
	held  []rows.Entry
	bytes int
	// dropped has the newest timestamp of each stretch of versions that there was no room for.
	dropped []hlc.Timestamp
}

func (r *keyRun) add(e rows.Entry) {
	// A resent ingest can leave an import's row twice.
	if len(r.held) > 0 && r.held[len(r.held)-1].Timestamp == e.Timestamp {
		return
	}
	if r.bytes >= heldBytes {
		r.dropped, r.held, r.bytes = append(r.dropped, r.held[0].Timestamp), nil, 0
	}
	e.Key, e.Value = bytes.Clone(e.Key), bytes.Clone(e.Value)
	r.held, r.bytes = append(r.held, e), r.bytes+len(e.Key)+len(e.Value)+versionBytes
}

// give starts with the held versions, which are the oldest, and then reads each dropped stretch again.
func (r *keyRun) give(ctx context.Context, src pack.Source, plan *chainpb.Plan, give func(rows.Entry) bool) (more bool, err error) {
	var since hlc.Timestamp
	for _, e := range slices.Backward(r.held) {
		if since = e.Timestamp; !give(e) {
			return false, nil
		}
	}
	for _, until := range slices.Backward(r.dropped) {
		stretch := chain.Period{Since: since, Plan: chain.Clip(plan, span.Key(r.key))}
		stretch.AsOf, since = until, until
		if more, err := changes(ctx, src, stretch, give); !more {
			return false, err
		}
	}
	return true, nil
}
