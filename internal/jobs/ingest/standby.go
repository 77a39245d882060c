package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// NewMirror returns a Writer for a standby's versions up to a time. Give it those with Mirror.
func (p *Protocol) NewMirror(ctx context.Context, job uint64, until hlc.Timestamp) *Writer {
	w := p.NewWriter(ctx, job, nil)
	w.until = until
	return w
}

// Mirror is Add for a version that has appeared, whatever import it came from. A key may have several.
func (w *Writer) Mirror(v rows.Entry) error {
	v.Import, v.Attributes, w.Author = 0, 0, v.Author
	return w.add(&v)
}

func (w *Writer) step() *wire.ImportStep {
	if w.until != 0 {
		return &wire.ImportStep{Import: w.id, Step: wire.ImportStep_MIRROR, Timestamp: w.until}
	}
	return &wire.ImportStep{Import: w.id, Step: wire.ImportStep_INGEST, Indexes: w.entries.listed}
}

// Tell takes a span through one of a standby's steps.
func (p *Protocol) Tell(ctx context.Context, s span.Span, step *wire.ImportStep) error {
	_, err := p.everywhere(ctx, s, step)
	return err
}
