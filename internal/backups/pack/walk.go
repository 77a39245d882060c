package pack

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Source is the part of a blob store that reading needs.
type Source interface {
	GetRange(ctx context.Context, name string, off, n int64) ([]byte, error)
}

// Walk yields, in key order, references that together hold all that root has of the keys in want.
// It opens each index that weighs more than grain or is only partly wanted, so a grain of zero yields
// blocks of versions alone. It ends after an error.
func Walk(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, grain uint64) iter.Seq2[*chainpb.Ref, error] {
	return walk(ctx, src, root, want, grain, slices.All)
}

// WalkBack yields the blocks of versions that may hold keys in want, the last first.
func WalkBack(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set) iter.Seq2[*chainpb.Ref, error] {
	return walk(ctx, src, root, want, 0, slices.Backward)
}

func walk(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, grain uint64,
	order func([]*chainpb.Ref) iter.Seq2[int, *chainpb.Ref],
) iter.Seq2[*chainpb.Ref, error] {
	return func(yield func(*chainpb.Ref, error) bool) {
		for _, ref := range order(root) {
			if !chain.Overlaps(want, ref.Span()) {
				continue
			}
			if ref.Level == 0 || grain > 0 && ref.Weight <= grain && len(want.Gaps(ref.Span())) == 0 {
				if !yield(ref, nil) {
					return
				}
				continue
			}
			children, err := readIndex(ctx, src, ref)
			if err != nil {
				yield(nil, err)
				return
			}
			for child, err := range walk(ctx, src, children, want, grain, order) {
				if !yield(child, err) || err != nil {
					return
				}
			}
		}
	}
}

func readIndex(ctx context.Context, src Source, ref *chainpb.Ref) ([]*chainpb.Ref, error) {
	b := &block{ref: ref}
	if err := fetch(ctx, src, []*block{b}); err != nil {
		return nil, err
	}
	return decodeIndex(ref, b.stored)
}

// block is a reference and, once fetched and checked, its bytes.
type block struct {
	ref    *chainpb.Ref
	stored []byte
}

func (b *block) end() uint64 { return b.ref.Offset + uint64(b.ref.Size) }

// fetch reads blocks that lie in one object, in order and near each other, with one request.
func fetch(ctx context.Context, src Source, blocks []*block) error {
	first := blocks[0].ref
	for _, b := range blocks {
		if b.ref.Size == 0 || b.ref.Size > maxBlockBytes || b.ref.Offset >= 1<<62 {
			return damaged(b.ref, "has an impossible place")
		}
	}
	last := blocks[len(blocks)-1]
	data, err := src.GetRange(ctx, first.Object, int64(first.Offset), int64(last.end()-first.Offset))
	switch {
	case api.HasCode(err, api.Code_NOT_FOUND):
		return &Damage{first.Span(), api.Errorf(api.Code_DAMAGED, "the backup's object %s is missing from every server that the URL names", first.Object)}
	case api.HasCode(err, api.Code_DAMAGED):
		return &Damage{last.ref.Span(), fmt.Errorf("reading %s: %w", first.Object, err)}
	case err != nil:
		return fmt.Errorf("reading %s: %w", first.Object, err)
	}
	for _, b := range blocks {
		b.stored = data[b.ref.Offset-first.Offset : b.end()-first.Offset]
		if err := check(b.ref, b.stored); err != nil {
			return err
		}
	}
	return nil
}
