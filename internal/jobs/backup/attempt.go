package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
)

const (
	// maxSpansPerCall bounds the work that is lost with a node.
	maxSpansPerCall = 128
	// fullCallsPerExport lets a node's exports of a full backup finish at about the same time.
	fullCallsPerExport = 4
	// shelvedSpans is the number from which a full backup spreads its objects over the shelves.
	shelvedSpans = 64
)

// mayShelve reports whether a link's job may have objects outside its own folder. Incrementals need no shelves,
// since a restore reads those of many jobs at once.
func mayShelve(link *chainpb.Manifest) bool { return link.Link == 0 && link.Format != 0 }

// attempt is one owner's work on the link that a draft describes.
type attempt struct {
	*run
	link     *chainpb.Manifest
	progress *progress
	// every is that of wire.ExportSpansRequest.
	every int64
}

// write stores what earlier owners left undone of the link's objects, and returns its manifest.
func (r *run) write(ctx context.Context, catalog chain.Part) (*chainpb.Manifest, error) {
	every, err := r.scheduledEvery(ctx, r.saved.Draft)
	if err != nil {
		return nil, err
	}
	a := &attempt{r, r.saved.Draft.CloneVT(), newProgress(r.store, r.saved.Prefix, r.Limits.saveEvery()), every}
	if err := a.progress.recover(ctx); err != nil {
		return nil, err
	}
	if err := a.export(ctx); err != nil {
		return nil, err
	}
	if err := a.noteOwnIDs(ctx, a.link); err != nil {
		return nil, err
	}
	// Only now does the status table list every import that the exports met, and every commit at or below the
	// link's end: such a commit may be recorded after that end, but the exports waited for it (B1).
	if a.link.Ledger, a.link.LedgerAsOf, err = a.Protocol.Outcomes(ctx, a.link.LedgerAsOf); err != nil {
		return nil, err
	}
	if err := a.witnessStatuses(ctx, catalog, a.link); err != nil {
		return nil, err
	}
	met := map[uint64]hlc.Timestamp{}
	for _, call := range a.progress.calls {
		maps.Copy(met, call.Imports)
	}
	var before chain.Statuses
	if c := catalog.Find(a.link.Chain); c != nil {
		before = chain.StatusesOf(c.Links)
	}
	a.link.Ledger = chain.Statuses(a.link.Ledger).Completed(before, met)
	if err := a.describe(ctx, catalog); err != nil {
		return nil, err
	}
	return a.link, complete(ctx, a.link, a.progress.calls, a.store, uniqueName(r.saved.Prefix+"index-"), a.packing(a.link.Format > chain.RowsVersion, false))
}

func (a *attempt) export(ctx context.Context) error {
	byHolder, total, err := a.pieces(ctx)
	if err != nil {
		return err
	}
	done := a.progress.tiles
	total += done
	a.handle.Report("exporting", done, total, "ranges")
	perNode := a.Limits.exports()
	calls := perNode
	if a.link.Link == 0 {
		calls *= fullCallsPerExport
	}
	if a.link.Link == 0 && total <= uint64(calls*len(byHolder)) {
		// Calls this short spend much of their time on their last uploads, so others stand ready to use the memory meanwhile.
		// Long ones would only make other backups queue for longer.
		perNode *= 2
	}
	var tasks []dispatch.Task
	for _, holder := range slices.Sorted(maps.Keys(byHolder)) {
		pieces := byHolder[holder]
		for spans := range slices.Chunk(pieces, min((len(pieces)+calls-1)/calls, maxSpansPerCall)) {
			prefix := a.saved.Prefix
			if mayShelve(a.link) && total >= shelvedSpans {
				prefix = chain.Shelved(prefix, len(tasks))
			}
			tasks = append(tasks, dispatch.Task{Near: holder, Do: func(ctx context.Context, conn grpc.ClientConnInterface) error {
				return a.call(ctx, conn, prefix, spans, a.Limits.inlineBytes()/len(tasks), total)
			}})
		}
	}
	// Holders differ in speed and in leases. Calls that have to queue would all wait for the last of them.
	share := len(tasks) > perNode*len(byHolder)
	return dispatch.Run(ctx, a.DB.Router(), dispatch.Limits{PerNode: perNode, Share: share, Patience: a.Limits.Patience, LeftOut: a.doWithout}, tasks)
}

// pieces cuts what is left of the scope at the ranges' bounds, and where keys that are new to the chain
// meet older ones. Routes are hints: a wrong one only sends an export's pages over the network.
func (a *attempt) pieces(ctx context.Context) (byHolder map[wire.StoreID][]*wire.ExportSpan, count uint64, err error) {
	added := chainpb.Set(a.link.Introduced)
	parts := chain.Minus(slices.Concat(added, chain.Minus(chainpb.Set(a.link.Scope), added)), a.progress.recovered)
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
func (a *attempt) call(ctx context.Context, conn grpc.ClientConnInterface, prefix string, spans []*wire.ExportSpan, inlineBytes int, total uint64) error {
	resp, err := wire.NewBackupWorkerClient(conn).ExportSpans(ctx, &wire.ExportSpansRequest{
		Url: a.req.Url, Prefix: uniqueName(prefix), Start: a.link.Start, End: a.link.End, Spans: spans, InlineBytes: uint32(inlineBytes),
		Fingerprint: a.link.Link == 0 && a.link.Format != 0, Authors: a.link.Format != 0, BareOutcomes: !hasAllKeys(a.link), Every: a.every,
		Sheets: a.link.Format > chain.RowsVersion,
	})
	if err != nil {
		return err
	}
	a.handle.Report("exporting", a.progress.add(ctx, resp), total, "ranges")
	return nil
}

func uniqueName(prefix string) string { return fmt.Sprintf("%s%012x-", prefix, rand.Uint64N(1<<48)) }
