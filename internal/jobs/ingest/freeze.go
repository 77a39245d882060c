package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Freeze is Begin for an import whose rows depend on what its span holds. It returns a time from which nothing
// else changes the span until the import is decided.
func (p *Protocol) Freeze(ctx context.Context, id uint64, s span.Span) (since hlc.Timestamp, err error) {
	if err := p.Begin(ctx, id, s, wire.ImportStep_REPLACE_SPAN); err != nil {
		return 0, err
	}
	entry, err := p.statuses.get(ctx, id)
	if err != nil {
		return 0, err
	}
	// Transactions that were prepared before may still commit, at any timestamp. A range answers a block, even one of no rows,
	// only once they are resolved.
	if _, err := p.everywhere(ctx, s, &wire.ImportStep{Import: id, Step: wire.ImportStep_INGEST, Indexes: wire.IndexIDs(entry.GetIndexes())}); err != nil {
		return 0, err
	}
	err = p.router.Each(ctx, s, rangesAtOnce, func(span.Span) *wire.Request {
		return &wire.Request{Observe: &wire.Observe{}, Begun: true}
	}, func(_ span.Span, resp *wire.Response) error {
		since = max(since, resp.Timestamp)
		return nil
	})
	return since, err
}
