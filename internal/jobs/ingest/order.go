package ingest

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// Resume is called before an owner goes on with a job. It fails if the job may have been cancelled in history that
// the cluster has lost, and no range shows its rows (I9).
func (p *Protocol) Resume(ctx context.Context, h *job.Handle) error {
	if !h.Inherited() || h.Irrevocable() {
		return nil
	}
	if why, err := p.askBackups(ctx, h); err != nil {
		return err
	} else if why != "" {
		return p.giveUp(ctx, h.ID(), why)
	}
	return p.checkOrder(ctx, h.ID())
}

// askBackups says why they leave a doubt that an inherited job is still wanted. An abort that one lists overtakes an earlier decision.
func (p *Protocol) askBackups(ctx context.Context, h *job.Handle) (why string, _ error) {
	if p.DoubtOrder == nil {
		return "", nil
	}
	why, aborted, err := p.DoubtOrder(ctx, h)
	if err == nil && aborted != 0 {
		_, err = p.confirmed(ctx, h.ID(), aborted)
	}
	return why, err
}

// checkOrder gives up a job that was running or held when the cluster's own tables last lost history.
func (p *Protocol) checkOrder(ctx context.Context, id uint64) error {
	if doubted, err := p.RanIntoLoss(ctx, id); err != nil || !doubted {
		return err
	}
	return p.giveUp(ctx, id, "it may have been cancelled there")
}

// RanIntoLoss reports whether a job of any kind was running or held when its record last lost history.
func (p *Protocol) RanIntoLoss(ctx context.Context, id uint64) (bool, error) {
	lost, err := p.LostUntil(ctx, span.Key(job.RecordKey(id)))
	if err != nil || lost == 0 {
		return false, err
	}
	return job.RanAt(ctx, p.statuses.db, id, lost)
}

// LostUntil returns when some of the cluster's own rows last lost history, or zero.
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
	if committed, err := p.HasCommitted(ctx, id); err != nil || committed {
		return err
	}
	return api.Errorf(api.Code_ABORTED, "the end of job %d may lie in lost history, as after a recovery, and %s: run it again if it is wanted", id, why)
}

// HasCommitted reports whether the status table has a commit of an import that counts.
func (p *Protocol) HasCommitted(ctx context.Context, id uint64) (bool, error) {
	entry, err := p.confirmed(ctx, id, 0)
	return entry.GetOutcome() == wire.ImportEntry_COMMITTED, err
}

// confirmRunning confirms the decisions of unfinished jobs, which may not have got to that since a loss.
func (p *Protocol) confirmRunning(ctx context.Context) error {
	if lost, err := p.LostUntil(ctx, keys.Table(statusTableName)); err != nil || lost == 0 {
		return err
	}
	ids, err := job.UnfinishedIDs(ctx, p.statuses.db)
	for i := 0; i < len(ids) && err == nil; i++ {
		_, err = p.confirmed(ctx, ids[i], 0)
	}
	return err
}

func (p *Protocol) confirmed(ctx context.Context, id uint64, aborted hlc.Timestamp) (*wire.ImportEntry, error) {
	entry, err := p.statuses.get(ctx, id)
	if err != nil {
		return nil, err
	}
	return p.confirm(ctx, entry, aborted)
}

// confirm returns an entry as it stands once a commit that may never have been decided is taken back. A recovery applies
// a log's whole tail, which the lost replicas may have replaced with an abort. So a decision from before a loss, or before
// an abort that a backup lists, counts only if something has followed from it. Nobody tells a range of it before this check.
func (p *Protocol) confirm(ctx context.Context, entry *wire.ImportEntry, aborted hlc.Timestamp) (*wire.ImportEntry, error) {
	if entry.GetOutcome() != wire.ImportEntry_COMMITTED || !p.canInquire() {
		return entry, nil
	}
	id := entry.Id
	lost, err := p.LostUntil(ctx, span.Key(entryKey(id)))
	if lost = max(lost, aborted); err != nil || lost == 0 {
		return entry, err
	}
	row, err := p.statuses.db.Get(ctx, entryKey(id), 0)
	if entry, err = decodeEntry(row, err); err != nil || row.Timestamp > lost || len(entry.Lost) > 0 || entry.Counted {
		return entry, err
	}
	if record, err := job.Record(ctx, p.statuses.db, id); record.GetIrrevocable() || err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
		return entry, err
	}
	f, err := p.inquire(ctx, id, spanOf(entry), entry.Timestamp)
	switch {
	case f.shown != 0:
		return entry, nil
	case err != nil:
		return nil, err
	case len(f.forgotten) > 0 && row.Timestamp > aborted:
		// Those ranges may show the rows, or have cleared them.
		return p.statuses.noteLost(ctx, id, append(f.promised, f.forgotten...))
	}
	return p.statuses.update(ctx, id, func(e *wire.ImportEntry) bool { return proto.Equal(e, entry) },
		func(e *wire.ImportEntry) { e.Outcome, e.Timestamp = wire.ImportEntry_ABORTED, 0 })
}
