package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// maxRootRefs keeps manifests small, since a reader loads all of them.
	maxRootRefs = 128
	// inlineBlockBytes is small because a get, and each end of a restore's unit, reads a block of every link.
	inlineBlockBytes = 32 << 10
)

// complete turns a draft into the manifest of the calls' blocks, whose index and inline versions it stores
// under prefix.
func complete(ctx context.Context, draft *chainpb.Manifest, calls []*wire.ExportSpansResponse, store blob.Store, prefix string, limits pack.Limits) error {
	var tiles []*wire.ExportTile
	for _, call := range calls {
		tiles = append(tiles, call.Tiles...)
	}
	introduced, err := tally(draft, tiles)
	if err != nil {
		return err
	}
	limits.BlockBytes = cmp.Or(limits.BlockBytes, inlineBlockBytes)
	index, stored := pack.NewWriter(store, prefix, limits), &wire.ExportSpansResponse{Prefix: prefix}
	defer index.Discard()
	refs, err := gather(ctx, tiles, index)
	if err != nil {
		return err
	}
	if draft.Root, err = index.Fold(ctx, refs, maxRootRefs); err != nil {
		return err
	}
	if stored.Bytes, err = index.Close(ctx); err != nil {
		return err
	}
	draft.Introduced = chainpb.Spans(introduced)
	for _, call := range append(slices.Clip(calls), stored) {
		if call.Bytes > 0 {
			draft.Bytes, draft.Writers = draft.Bytes+call.Bytes, append(draft.Writers, call.Prefix)
		}
	}
	return nil
}

// gather returns the blocks of tiles that are in key order. Neighbours' inline versions share blocks
// and lie together, so a restore reads a small link with one request, and not with one for each range.
func gather(ctx context.Context, tiles []*wire.ExportTile, w *pack.Writer) (refs []*chainpb.Ref, err error) {
	for i, r := range tiles {
		if err := addBlock(ctx, w, r.Inline); err != nil {
			return nil, err
		}
		if len(r.Refs) > 0 || i == len(tiles)-1 {
			run, err := w.Cut(ctx)
			if err != nil {
				return nil, err
			}
			refs = append(append(refs, run...), r.Refs...)
		}
	}
	return refs, nil
}

// tally checks that tiles cover the draft's scope exactly, and introduce all that is new to the chain
// (B3). It puts them in key order, and returns everything that they introduce.
func tally(draft *chainpb.Manifest, tiles []*wire.ExportTile) (span.Set, error) {
	slices.SortFunc(tiles, func(a, b *wire.ExportTile) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	var received, introduced []*chainpb.Span
	for i, r := range tiles {
		if i > 0 && bytes.Compare(r.Span.Start, tiles[i-1].Span.End) < 0 {
			return nil, api.Errorf(api.Code_INTERNAL, "two tiles of the backup hold the key %q", r.Span.Start)
		}
		received, introduced = append(received, r.Span), append(introduced, r.Introduced...)
	}
	if got, scope := chainpb.Set(received), chainpb.Set(draft.Scope); !slices.EqualFunc(got, scope, span.Span.Equal) {
		return nil, api.Errorf(api.Code_INTERNAL, "the backup's tiles are for %s, not %s", chain.Describe(got), chain.Describe(scope))
	}
	all := chainpb.Set(introduced)
	if missed := chain.Minus(chainpb.Set(draft.Introduced), all); len(missed) > 0 {
		return nil, api.Errorf(api.Code_INTERNAL, "the backup did not introduce %s", chain.Describe(missed))
	}
	return all, nil
}
