package pack

import (
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Walk yields, in key order, the blocks of versions that may hold keys in want. It ends after an error.
func Walk(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set) iter.Seq2[*chainpb.Ref, error] {
	return walk(ctx, src, root, want, never, slices.All)
}

// WalkUpTo is Walk, but yields an index in place of its blocks if it is wholly wanted and closed says so.
func WalkUpTo(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, closed func(*chainpb.Ref) bool) iter.Seq2[*chainpb.Ref, error] {
	return walk(ctx, src, root, want, closed, slices.All)
}

// WalkBack yields the blocks of versions that may hold keys in want, the last first.
func WalkBack(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set) iter.Seq2[*chainpb.Ref, error] {
	return walk(ctx, src, root, want, never, slices.Backward)
}

// Narrow returns a root that has the same of the keys in want. It opens the indexes of indexes that are only partly wanted.
func Narrow(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set) (narrowed []*chainpb.Ref, _ error) {
	for _, ref := range root {
		if !chain.Overlaps(want, ref.Span()) {
			continue
		}
		if ref.Level <= 1 || len(want.Gaps(ref.Span())) == 0 {
			narrowed = append(narrowed, ref)
			continue
		}
		children, err := readIndex(ctx, src, ref)
		if err == nil {
			children, err = Narrow(ctx, src, children, want)
		}
		if err != nil {
			return nil, err
		}
		narrowed = append(narrowed, children...)
	}
	return narrowed, nil
}

func never(*chainpb.Ref) bool { return false }

func walk(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, closed func(*chainpb.Ref) bool,
	order func([]*chainpb.Ref) iter.Seq2[int, *chainpb.Ref],
) iter.Seq2[*chainpb.Ref, error] {
	return func(yield func(*chainpb.Ref, error) bool) {
		for _, ref := range order(root) {
			if !chain.Overlaps(want, ref.Span()) {
				continue
			}
			if ref.Level == 0 || closed(ref) && len(want.Gaps(ref.Span())) == 0 {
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
			for child, err := range walk(ctx, src, children, want, closed, order) {
				if !yield(child, err) || err != nil {
					return
				}
			}
		}
	}
}

func readIndex(ctx context.Context, src Source, ref *chainpb.Ref) ([]*chainpb.Ref, error) {
	stored, err := readBlock(ctx, src, ref)
	if err != nil {
		return nil, err
	}
	return decodeIndex(ref, stored)
}
