package archive

import (
	"bytes"
	"container/heap"
	"context"
	"iter"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/pack"
	"github.com/tallowmere/waybill/internal/rows"
)

const (
	// readAheadBytes is what one merge has fetched and not yet used, however many links it reads.
	readAheadBytes = 32 << 20
	// maxBatchBytes keeps a short chain from waiting long for its first rows.
	maxBatchBytes = 2 << 20
)

// State yields, in key order, the rows that are live at the plan's time. Their timestamps say when
// they appeared, and they carry no import's mark. Rows stay valid. It ends after an error.
func State(ctx context.Context, src pack.Source, plan *chainpb.Plan) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		var decided []byte
		for e, err := range visible(ctx, src, plan) {
			if err == nil && bytes.Equal(e.Key, decided) {
				continue
			}
			decided, e.Import = e.Key, 0
			if !e.Deleted && !yield(e, err) {
				return
			}
		}
	}
}

// visible merges all of a plan's links at once, and yields the versions that had appeared by the plan's
// time, in key order and newest first. There are no partial merges in which a deletion could be lost.
func visible(ctx context.Context, src pack.Source, plan *chainpb.Plan) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		if err := merge(ctx, src, plan, yield); err != nil {
			yield(rows.Entry{}, err)
		}
	}
}

func merge(ctx context.Context, src pack.Source, plan *chainpb.Plan, yield func(rows.Entry, error) bool) error {
	readers := openReaders(ctx, src, plan.Layers)
	defer func() {
		for _, r := range readers {
			r.Close()
		}
	}()
	next := &queue[*pack.Reader]{less: func(a, b *pack.Reader) bool { return pack.Compare(a.Entry, b.Entry) < 0 }}
	for _, r := range readers {
		if r.Next() {
			heap.Push(next, r)
		} else if r.Err() != nil {
			return r.Err()
		}
	}
	ledger := chain.Ledger(plan.Ledger)
	for next.Len() > 0 {
		e := next.items[0].Entry
		var err error
		if e.Timestamp, err = ledger.VisibleFrom(e); err != nil {
			return err
		}
		if e.Timestamp <= plan.AsOf && !yield(e, nil) {
			return nil
		}
		if err := advance(next); err != nil {
			return err
		}
	}
	return nil
}

// advance moves the reader on top to its next version.
func advance(next *queue[*pack.Reader]) error {
	top := next.items[0]
	key := top.Entry.Key
	switch {
	case !top.Next():
		heap.Pop(next)
		return top.Err()
	case !bytes.Equal(key, top.Entry.Key): // links cover separate times, so a key's next version is still first
		heap.Fix(next, 0)
	}
	return nil
}

// openReaders gives out half of the read-ahead evenly, and half by weight.
func openReaders(ctx context.Context, src pack.Source, layers []*chainpb.Layer) []*pack.Reader {
	src = limitedSource{src, semaphore.NewWeighted(parallelReads)}
	total := float64(max(Weight(layers), 1))
	readers := make([]*pack.Reader, len(layers))
	for i, layer := range layers {
		share := (1/float64(len(layers)) + float64(chainpb.Weight(layer.Root))/total) / 2
		readers[i] = pack.NewReader(ctx, src, layer.Root, chainpb.Set(layer.Spans), min(int(share*readAheadBytes/2), maxBatchBytes))
	}
	return readers
}

// Weight returns the uncompressed size of the links that layers come from.
func Weight(layers []*chainpb.Layer) (weight uint64) {
	for _, layer := range layers {
		weight += chainpb.Weight(layer.Root)
	}
	return weight
}

// limitedSource keeps a long chain from opening a connection for each link.
type limitedSource struct {
	pack.Source
	slots *semaphore.Weighted
}

func (s limitedSource) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.slots.Release(1)
	return s.Source.GetRange(ctx, name, off, n)
}
