package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/dispatch"
	"github.com/tallowmere/waybill/internal/job"
	"github.com/tallowmere/waybill/internal/pack"
	"github.com/tallowmere/waybill/internal/span"
)

const (
	// maxSpansPerCall bounds the work that is lost with a node.
	maxSpansPerCall = 128
	// observeAtOnce is how many ranges are asked for their oldest time together.
	observeAtOnce = 256
)

// attempt is one try at writing the link that a draft describes.
type attempt struct {
	Config
	handle *job.Handle
	url    string
	store  blob.Store
	// prefix starts the names of the attempt's objects.
	prefix string
	link   *chainpb.Manifest

	mu       sync.Mutex
	receipts []*wire.ExportReceipt
}

// write stores the link's objects, and completes its manifest.
func (a *attempt) write(ctx context.Context) error {
	if err := a.chooseTimes(ctx); err != nil {
		return err
	}
	if err := a.export(ctx); err != nil {
		if api.HasCode(err, api.Code_NOT_COVERED) && a.link.Link > 0 {
			return fmt.Errorf("the cluster no longer has the history since the chain's last link, so start a new chain with --full: %w", err)
		}
		return err
	}
	// Only now does the ledger list every import that the exports met, and every commit at or below the
	// link's end: such a commit may be recorded after that end, but the exports waited for it (B1).
	outcomes, err := a.Protocol.Outcomes(ctx)
	if err != nil {
		return err
	}
	a.link.Ledger = chain.NewLedger(outcomes)
	return complete(ctx, a.link, a.receipts, pack.NewWriter(a.store, a.prefix+"index-", a.Limits.Pack))
}

func (a *attempt) chooseTimes(ctx context.Context) error {
	router := a.DB.Router()
	if a.link.Link == 0 {
		for _, s := range chainpb.Set(a.link.Scope) {
			err := router.Each(ctx, s, observeAtOnce, func(s span.Span) *wire.Request {
				return &wire.Request{Key: s.Start, End: s.End, Observe: &wire.Observe{}}
			}, func(_ span.Span, resp *wire.Response) error {
				a.link.Start = max(a.link.Start, resp.Oldest)
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	now, err := router.Now(ctx)
	a.link.End = max(now, a.link.Start+1)
	return err
}

func (a *attempt) export(ctx context.Context) error {
	byHolder, total, err := a.pieces(ctx)
	if err != nil {
		return err
	}
	a.handle.Report("exporting", 0, total, "ranges")
	perNode := a.Limits.exports()
	var tasks []dispatch.Task
	for _, holder := range slices.Sorted(maps.Keys(byHolder)) {
		pieces := byHolder[holder]
		for spans := range slices.Chunk(pieces, min((len(pieces)+perNode-1)/perNode, maxSpansPerCall)) {
			tasks = append(tasks, dispatch.Task{Near: holder, Do: func(ctx context.Context, conn grpc.ClientConnInterface) error {
				return a.call(ctx, conn, spans, total)
			}})
		}
	}
	return dispatch.Run(ctx, a.DB.Router(), dispatch.Limits{PerNode: perNode, Patience: a.Limits.Patience}, tasks)
}

// pieces cuts the scope at the ranges' bounds, and where keys that are new to the chain meet older ones.
// Routes are hints: a wrong one only sends an export's pages over the network.
func (a *attempt) pieces(ctx context.Context) (byHolder map[wire.StoreID][]*wire.ExportSpan, count uint64, err error) {
	added := chainpb.Set(a.link.Introduced)
	parts := slices.Concat(added, chain.Minus(chainpb.Set(a.link.Scope), added))
	slices.SortFunc(parts, func(a, b span.Span) int { return bytes.Compare(a.Start, b.Start) })
	byHolder = map[wire.StoreID][]*wire.ExportSpan{}
	for _, part := range parts {
		introduce := chain.Overlaps(added, part)
		for route, err := range a.DB.Router().Ranges(ctx, part) {
			if err != nil {
				return nil, 0, err
			}
			piece := part.Intersect(span.Span{Start: part.Start, End: route.Range.End})
			if piece.Empty() {
				continue
			}
			byHolder[route.Holder] = append(byHolder[route.Holder],
				&wire.ExportSpan{Span: &chainpb.Span{Start: piece.Start, End: piece.End}, Introduce: introduce})
			part.Start, count = piece.End, count+1
		}
	}
	return byHolder, count, nil
}

// call has one node export some spans. Each call has its own names, because a node that was given up
// on may still be writing.
func (a *attempt) call(ctx context.Context, conn grpc.ClientConnInterface, spans []*wire.ExportSpan, total uint64) error {
	resp, err := wire.NewBackupWorkerClient(conn).ExportSpans(ctx, &wire.ExportSpansRequest{
		Url: a.url, Prefix: uniqueName(a.prefix), Start: a.link.Start, End: a.link.End, Spans: spans,
	})
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.receipts = append(a.receipts, resp.Receipts...)
	a.link.Bytes += resp.Bytes
	a.handle.Report("exporting", uint64(len(a.receipts)), total, "ranges")
	return nil
}

func uniqueName(prefix string) string { return fmt.Sprintf("%s%012x-", prefix, rand.Uint64N(1<<48)) }
