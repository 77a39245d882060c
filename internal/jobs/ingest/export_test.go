package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Step and Decide let a test act as a coordinator that stops partway.

func (p *Protocol) Step(ctx context.Context, s span.Span, step *wire.ImportStep) (hlc.Timestamp, error) {
	sum, err := p.everywhere(ctx, s, step)
	return sum.vote, err
}

func (p *Protocol) Hidden(ctx context.Context, id uint64, s span.Span) (uint64, error) {
	sum, err := p.everywhere(ctx, s, &wire.ImportStep{Import: id, Step: wire.ImportStep_COUNT})
	return sum.skipped, err
}

func (p *Protocol) Decide(ctx context.Context, id uint64, outcome wire.ImportEntry_Outcome, at hlc.Timestamp) error {
	_, err := p.statuses.decide(ctx, id, outcome, at)
	return err
}

func (p *Protocol) Open(ctx context.Context, id uint64, s span.Span, rule wire.ImportStep_OnExisting) (hlc.Timestamp, error) {
	return p.statuses.open(ctx, id, s, rule)
}

// Unsent returns how many rows the writer's block has, and how large a block is meant to be.
func (s *SheetWriter) Unsent() (rows, blockBytes int) { return int(s.block.rows), s.blockBytes }
