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
	if h.Adopted() && p.DoubtOrder != nil {
		if why, err := p.DoubtOrder(ctx, h); err != nil {
			return err
		} else if why != "" {
			return p.giveUp(ctx, h.ID(), why)
		}
	}
	return p.checkOrder(ctx, h.ID())
}

// checkOrder gives up a job that was running when the cluster's own tables last lost history.
func (p *Protocol) checkOrder(ctx context.Context, id uint64) error {
	if doubted, err := p.RanIntoLoss(ctx, id); err != nil || !doubted {
		return err
	}
	return p.giveUp(ctx, id, "it may have been cancelled there")
}

// RanIntoLoss reports whether a job of any kind was running when its record last lost history.
func (p *Protocol) RanIntoLoss(ctx context.Context, id uint64) (bool, error) {
	lost, err := p.LostUntil(ctx, span.Key(job.RecordKey(id)))
	if err != nil || lost == 0 {
		return false, err
	}
	return job.RanAt(ctx, p.statuses.db, id, lost)
}

// LostUntil returns when some of the cluster's own rows last lost history, or zero. Their ranges tell that for an hour.
func (p *Protocol) LostUntil(ctx context.Context, s span.Span) (lost hlc.Timestamp, err error) {
	if !p.canInquire() {
		return 0, nil
	}
	anyImport := &wire.ImportStep{Import: 1, Step: wire.ImportStep_INQUIRE}
	err = p.router.Each(ctx, s, 1, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, ImportStep: anyImport}
	}, func(_ span.Span, resp *wire.Response) error {
		lost = max(lost, resp.Recovered)
		return nil
	})
	return lost, err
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
