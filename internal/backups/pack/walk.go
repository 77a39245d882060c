package pack

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Walk yields, in key order, the blocks of versions that may hold keys in want. It ends after an error.
func Walk(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set) iter.Seq2[*chainpb.Ref, error] {
	return Walker{Source: src, Want: want}.Walk(ctx, root)
}

// WalkBack yields the blocks of versions that may hold keys in want, the last first.
func WalkBack(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set) iter.Seq2[*chainpb.Ref, error] {
	return Walker{Source: src, Want: want, backward: true}.Walk(ctx, root)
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
		children, err := ReadIndex(ctx, src, ref)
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

// Walker goes through trees in key order.
type Walker struct {
	Source Source
	Want   span.Set
	// Closed, unless nil, picks among the indexes that are wholly wanted those that are yielded in place of their blocks.
	Closed func(*chainpb.Ref) bool
	// Ahead is how many of an index's later neighbours are fetched beside it.
	Ahead    int
	backward bool
}

func (w Walker) opens(ref *chainpb.Ref) bool {
	return ref.Level > 0 && chain.Overlaps(w.Want, ref.Span()) && (w.Closed == nil || !w.Closed(ref) || len(w.Want.Gaps(ref.Span())) > 0)
}

// Walk yields references that together hold all that root has of the wanted keys. It ends after an error.
func (w Walker) Walk(ctx context.Context, root []*chainpb.Ref) iter.Seq2[*chainpb.Ref, error] {
	return func(yield func(*chainpb.Ref, error) bool) {
		var reading sync.WaitGroup
		defer reading.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if _, err := w.visit(ctx, root, &reading, yield); err != nil {
			yield(nil, err)
		}
	}
}

type fetchedIndex struct {
	stored []byte
	err    error
}

func (w Walker) visit(ctx context.Context, refs []*chainpb.Ref, reading *sync.WaitGroup, yield func(*chainpb.Ref, error) bool) (more bool, _ error) {
	if w.backward {
		refs = slices.Clone(refs)
		slices.Reverse(refs)
	}
	var coming []chan fetchedIndex
	unasked := refs
	for _, ref := range refs {
		if !w.opens(ref) {
			if chain.Overlaps(w.Want, ref.Span()) && !yield(ref, nil) {
				return false, nil
			}
			continue
		}
		for ; len(unasked) > 0 && len(coming) <= w.Ahead; unasked = unasked[1:] {
			if next := unasked[0]; w.opens(next) {
				result := make(chan fetchedIndex, 1)
				coming = append(coming, result)
				reading.Go(func() {
					var index fetchedIndex
					index.err = panics.Catch(func() (err error) {
						index.stored, err = ReadBlock(ctx, w.Source, next)
						return err
					})
					result <- index
				})
			}
		}
		index := <-coming[0]
		coming = coming[1:]
		if index.err != nil {
			return false, index.err
		}
		children, err := decodeIndex(ref, index.stored)
		if err != nil {
			return false, err
		}
		if more, err := w.visit(ctx, children, reading, yield); !more {
			return false, err
		}
	}
	return true, nil
}

// ReadIndex fetches and checks an index block, and returns its references.
func ReadIndex(ctx context.Context, src Source, ref *chainpb.Ref) ([]*chainpb.Ref, error) {
	stored, err := ReadBlock(ctx, src, ref)
	if err != nil {
		return nil, err
	}
	return decodeIndex(ref, stored)
}
