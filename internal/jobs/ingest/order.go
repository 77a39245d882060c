package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// Resume is called before an owner goes on with a job. It fails if the job may have been cancelled in history that
// the cluster has lost, and no range shows its rows (I9).
func (p *Protocol) Resume(ctx context.Context, h *job.Handle) error {
	if !h.Inherited() || h.Irrevocable() {
		return nil
	}
	if h.Adopted() && p.AbortedInBackups != nil && p.AbortedInBackups(ctx, h.ID()) {
		return p.giveUp(ctx, h.ID(), "a backup lists it as aborted")
	}
	return p.checkOrder(ctx, h.ID())
}

// checkOrder gives up a job that was running when the cluster's own tables last lost history.
func (p *Protocol) checkOrder(ctx context.Context, id uint64) error {
	if !p.canInquire() {
		return nil
	}
	var lost hlc.Timestamp
	err := p.router.Each(ctx, span.Key(job.RecordKey(id)), 1, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, ImportStep: &wire.ImportStep{Import: id, Step: wire.ImportStep_INQUIRE}}
	}, func(_ span.Span, resp *wire.Response) error {
		lost = resp.Recovered
		return nil
	})
	if err != nil || lost == 0 {
		return err
	}
	if ran, err := job.RanAt(ctx, p.statuses.db, id, lost); err != nil || !ran {
		return err
	}
	return p.giveUp(ctx, id, "it may have been cancelled there")
}

// giveUp fails unless the import has committed. It waits for all its ranges, since any one may show that.
func (p *Protocol) giveUp(ctx context.Context, id uint64, why string) error {
	if _, err := p.recall(ctx, id, false); err != nil {
		return err
	}
	if entry, err := p.statuses.get(ctx, id); err != nil || entry.GetOutcome() == wire.ImportEntry_COMMITTED {
		return err
	}
	return api.Errorf(api.Code_ABORTED, "the end of job %d may lie in lost history, as after a recovery, and %s: run it again if it is wanted", id, why)
}
