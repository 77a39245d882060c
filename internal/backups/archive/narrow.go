package archive

import (
	"context"
	"io"
	"sync"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/span"
)

// keptIndexBytes is half of what a Narrower keeps. That has one index of each of 170 links for three places in the keys.
const keptIndexBytes = 12 << 20

// Narrower clips a plan to its units for other nodes to merge. Hundreds of neighbouring units lie beneath the same upper
// indexes, so it reads those once for all of them. It is safe for concurrent use.
type Narrower struct {
	src pack.Source

	mu            sync.Mutex
	recent, older map[indexPlace]*indexRead
	recentBytes   int64
}

type indexPlace struct {
	object       string
	offset, size int64
}

type indexRead struct {
	done   chan struct{}
	stored []byte
	err    error
}

// NewNarrower returns one that has read nothing yet.
func NewNarrower(src pack.Source) *Narrower { return &Narrower{src: src} }

// Clip is [chain.Clip] with layers that start as low in their trees as the span allows. It leaves an index that it cannot
// read to the merge, which knows what to do about that.
func (n *Narrower) Clip(ctx context.Context, plan *chainpb.Plan, s span.Span) *chainpb.Plan {
	plan = chain.Clip(plan, s)
	_ = inParallel(ctx, plan.Layers, func(ctx context.Context, layer *chainpb.Layer) error {
		if root, err := pack.Narrow(ctx, n, layer.Root, chainpb.Set(layer.Spans)); err == nil {
			layer.Root = root
		}
		return nil
	})
	return plan
}

// CopyRange implements pack.Source.
func (n *Narrower) CopyRange(ctx context.Context, name string, off, size int64, to io.WriterAt) error {
	read, isNew := n.find(indexPlace{name, off, size})
	if isNew {
		read.err = n.src.CopyRange(ctx, name, off, size, blob.Slice(read.stored))
		close(read.done)
	}
	<-read.done
	if read.err != nil {
		return read.err
	}
	_, err := to.WriteAt(read.stored, 0)
	return err
}

func (n *Narrower) find(at indexPlace) (read *indexRead, isNew bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	read = n.recent[at]
	if read != nil {
		return read, false
	}
	read = n.older[at]
	if read == nil {
		read, isNew = &indexRead{done: make(chan struct{}), stored: make([]byte, at.size)}, true
	}
	n.recentBytes += at.size
	if n.recent == nil || n.recentBytes > keptIndexBytes {
		n.older, n.recent, n.recentBytes = n.recent, map[indexPlace]*indexRead{}, at.size
	}
	n.recent[at] = read
	return read, isNew
}
