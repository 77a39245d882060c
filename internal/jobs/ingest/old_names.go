package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// Testimony is not used.
type Testimony struct{}

func (p *Protocol) awaitReview(ctx context.Context, h *job.Handle) (*wire.ImportEntry, error) {
	return p.review(ctx, h.ID())
}

func (p *Protocol) confirm(ctx context.Context, entry *wire.ImportEntry, _ evidence) (*wire.ImportEntry, error) {
	if !revocable(entry) {
		return entry, nil
	}
	return p.review(ctx, entry.Id)
}
