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

// stretchWeight is how much of a key with more versions is read at once. A version may weigh a tenth of versionBytes.
const stretchWeight = heldBytes / 16

// Changes yields the versions that appeared in a period, in key order and each key's oldest first. They are the
// caller's to keep. It ends after an error.
func Changes(ctx context.Context, src pack.Source, period chain.Period) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		if err := changes(ctx, src, period, func(e rows.Entry) bool { return yield(e, nil) }); err != nil {
			yield(rows.Entry{}, err)
		}
	}
}

func changes(ctx context.Context, src pack.Source, period chain.Period, give func(rows.Entry) bool) error {
	var run keyRun
	flush := func() (more bool, err error) {
		if run.bytes > heldBytes {
			return run.readBackward(ctx, src, period, give)
		}
		return run.give(give), nil
	}
	for e, err := range visible(ctx, src, period.Plan) {
		if err != nil {
			return err
		}
		if e.Timestamp <= period.Since {
			continue
		}
		if !bytes.Equal(e.Key, run.key) {
			if more, err := flush(); !more {
				return err
			}
			run = keyRun{key: bytes.Clone(e.Key), held: run.held[:0], given: period.Since}
		}
		if run.bytes <= heldBytes {
			run.add(e)
		}
	}
	_, err := flush()
	return err
}

// keyRun gathers one key's versions, which a link has newest first.
type keyRun struct {
	key   []byte
	held  []rows.Entry
	bytes int
	// given is the time up to which the versions are dealt with.
	given hlc.Timestamp
}

func (r *keyRun) add(e rows.Entry) {
	e = e.Clone()
	r.held, r.bytes = append(r.held, e), r.bytes+len(e.Key)+len(e.Value)+versionBytes
}

// give hands the held versions over. A resent ingest can leave an import's row twice.
func (r *keyRun) give(to func(rows.Entry) bool) (more bool) {
	for _, e := range slices.Backward(r.held) {
		if e.Timestamp <= r.given {
			continue
		}
		if r.given = e.Timestamp; !to(e) {
			return false
		}
	}
	return true
}

// readBackward is for a key whose versions did not fit. It reads them once more, a few blocks at a time from the last.
func (r *keyRun) readBackward(ctx context.Context, src pack.Source, period chain.Period, to func(rows.Entry) bool) (more bool, err error) {
	plan := chain.Clip(period.Plan, span.Key(r.key))
	layer := plan.Layers[0]
	root := layer.Root
	layer.Root = nil
	giveStretch := func() (more bool, err error) {
		r.held = r.held[:0]
		for e, err := range visible(ctx, src, plan) {
			if err != nil {
				return false, err
			}
			r.add(e)
		}
		layer.Root = nil
		return r.give(to), nil
	}
	for ref, err := range pack.WalkBack(ctx, src, root, chainpb.Set(layer.Spans)) {
		if err != nil {
			return false, err
		}
		if layer.Root = slices.Insert(layer.Root, 0, ref); chainpb.Weight(layer.Root) >= stretchWeight {
			if more, err := giveStretch(); !more {
				return false, err
			}
		}
	}
	return giveStretch()
}
