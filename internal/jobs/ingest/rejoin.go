package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// GiveUp clears the rows of the imports that committed in a period, and lists those as undone. A rejoin has fenced them in all ranges (S15).
func (p *Protocol) GiveUp(ctx context.Context, after, until hlc.Timestamp) error {
	listed, _, err := p.Outcomes(ctx, 0)
	if err != nil {
		return err
	}
	for _, o := range listed {
		if after < o.Committed && o.Committed <= until {
			if err := p.giveUp(ctx, o.Import); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Protocol) giveUp(ctx context.Context, id uint64) error {
	hasRows := func(e *wire.ImportEntry) bool { return spanOf(e).Overlaps(keys.BackedUp) }
	entry, err := p.statuses.get(ctx, id)
	if err != nil || !hasRows(entry) {
		return err
	}
	if _, err := p.everywhere(ctx, spanOf(entry), &wire.ImportStep{Import: id, Step: wire.ImportStep_CLEAR}); err != nil {
		return err
	}
	// With no keys, no range counts as having missed it (I8), and a restore has ended no outcome under an own ID (X6).
	_, err = p.statuses.update(ctx, id, hasRows, func(e *wire.ImportEntry) { e.Undone, e.Start, e.End = true, nil, nil })
	return err
}
