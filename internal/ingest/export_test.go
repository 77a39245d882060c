package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/span"
)

// Step and Decide let a test act as a coordinator that stops partway.

func (p *Protocol) Step(ctx context.Context, s span.Span, step *wire.ImportStep) (hlc.Timestamp, error) {
	return p.everywhere(ctx, s, step)
}

func (p *Protocol) Decide(ctx context.Context, id uint64, outcome wire.ImportEntry_Outcome, at hlc.Timestamp) error {
	_, err := p.ledger.decide(ctx, id, outcome, at)
	return err
}
