package archive

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/backups/spool"
)

const (
	// readAheadBytes is what one merge has in memory and not yet used, however many links it reads.
	readAheadBytes = 32 << 20
	// maxBatchBytes keeps a query from waiting long for its first rows. A node's merges make larger requests, and more at once.
	maxBatchBytes, maxNodeBatchBytes = 2 << 20, 4 << 20
	parallelNodeReads                = 64
)

// nodeSource is what [OnNode] returns.
type nodeSource struct {
	pack.Source
	spool *spool.Spool
}

// OnNode returns a source for merges that read all of their plans. However many links share the memory, the spool
// lets them read megabytes of each at a time.
func OnNode(src pack.Source, spool *spool.Spool) pack.Source { return nodeSource{src, spool} }

// wideSource is for a merge that is too short to ask its links in turn.
type wideSource struct{ pack.Source }

// openReaders gives out half of the read-ahead evenly, and half by weight.
func openReaders(ctx context.Context, src pack.Source, layers []*chainpb.Layer) []*pack.Reader {
	largest, requests := maxBatchBytes, int64(parallelReads)
	node, onNode := src.(nodeSource)
	if onNode {
		largest, requests = maxNodeBatchBytes, parallelNodeReads
	}
	if _, wide := src.(wideSource); wide {
		requests = cacheRequests
	}
	src = limitedSource{src, semaphore.NewWeighted(requests)}
	total := float64(max(Weight(layers), 1))
	readers := make([]*pack.Reader, len(layers))
	for i, layer := range layers {
		share := int((1/float64(len(layers)) + float64(chainpb.Weight(layer.Root))/total) / 2 * readAheadBytes)
		ahead := pack.Ahead{BatchBytes: min(share/2, largest), Batches: share/largest - 1, Spool: node.spool}
		readers[i] = pack.NewReader(ctx, src, layer.Root, chainpb.Set(layer.Spans), ahead)
	}
	return readers
}

// limitedSource keeps a long chain from opening a connection for each link.
type limitedSource struct {
	pack.Source
	slots *semaphore.Weighted
}

func (s limitedSource) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.slots.Release(1)
	return s.Source.CopyRange(ctx, name, off, n, to)
}
