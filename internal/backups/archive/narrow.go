package archive

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
)

// keptIndexBytes is half of what a Narrower keeps. That has one index of each of 170 links for three places in the keys.
const keptIndexBytes = 12 << 20

// Narrower clips a plan to its units for other nodes to merge. Hundreds of neighbouring units lie beneath the same upper
// indexes, so it reads those once for all of them. It is safe for concurrent use.
type Narrower struct {
	src  pack.Source
	read memo[indexPlace, []byte]
}

type indexPlace struct {
	object       string
	offset, size int64
}

// NewNarrower returns one that has read nothing yet.
func NewNarrower(src pack.Source) *Narrower {
	return &Narrower{src: limitedSource{src, semaphore.NewWeighted(parallelSmallReads)}, read: memo[indexPlace, []byte]{bytes: keptIndexBytes}}
}

// Clip is [chain.Clip] with layers that start as low in their trees as the span allows. It leaves an index that it cannot
// read to the merge, which knows what to do about that.
func (n *Narrower) Clip(ctx context.Context, plan *chainpb.Plan, s span.Span) *chainpb.Plan {
	plan = chain.Clip(plan, s)
	var group panics.Group
	group.SetLimit(parallelSmallReads)
	for _, layer := range plan.Layers {
		group.Go(func() error {
			if root, err := pack.Narrow(ctx, n, layer.Root, chainpb.Set(layer.Spans)); err == nil {
				layer.Root = root
			}
			return nil
		})
	}
	_ = group.Wait()
	return plan
}

// CopyRange implements pack.Source.
func (n *Narrower) CopyRange(ctx context.Context, name string, off, size int64, to io.WriterAt) error {
	stored, err := n.read.get(ctx, indexPlace{name, off, size}, func() ([]byte, int, error) {
		stored := make([]byte, size)
		return stored, len(stored), n.src.CopyRange(ctx, name, off, size, blob.Slice(stored))
	})
	if err == nil {
		_, err = to.WriteAt(stored, 0)
	}
	return err
}
