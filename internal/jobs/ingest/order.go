package ingest

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// Resume is called before an owner goes on with a job. It fails if the job may have been cancelled in history that
// the cluster has lost, and no range shows its rows (I9), or if it is a restore that may have lost outcomes (I8).
func (p *Protocol) Resume(ctx context.Context, h *job.Handle) error {
	if !h.Inherited() || h.Irrevocable() {
		return nil
	}
	if committed, err := p.HasCommitted(ctx, h.ID()); err != nil || committed {
		return err
	}
	if err := p.checkOrder(ctx, h.ID()); err != nil {
		return err
	}
	return p.checkOwnIDs(ctx, h.ID())
}

// checkOwnIDs fails a restore during which a range of own IDs was recovered. What it has stored there is not counted with
// its rows. Every recovery takes restores from their owners, so this comes before any commit.
func (p *Protocol) checkOwnIDs(ctx context.Context, id uint64) error {
	entry, err := p.statuses.get(ctx, id)
	// Once it is promising, a range that lacks any of its rows refuses, and requests may be waiting for the outcome.
	if err != nil || entry.GetOnExisting() != wire.ImportStep_RESERVE || entry.Outcome != wire.ImportEntry_UNDECIDED || entry.Promising {
		return err
	}
	if lost, err := p.ranIntoLossIn(ctx, id, keys.Txns); !lost {
		return err
	}
	return api.Errorf(api.Code_ABORTED, "job %d may have lost outcomes under own IDs in a recovery: nothing of it was applied, so run it again", id)
}

// checkOrder fails if an undecided import is to be given up. It first waits for all its ranges, since any one may show a commit.
func (p *Protocol) checkOrder(ctx context.Context, id uint64) error {
	e, err := p.evidenceOfJob(ctx, id)
	if err != nil || e.rule() == goOn {
		return err
	}
	if _, err := p.recall(ctx, id, false); err != nil {
		return err
	}
	if committed, err := p.HasCommitted(ctx, id); err != nil || committed {
		return err
	}
	return errGivenUp(id, e)
}

func errGivenUp(id uint64, e evidence) error {
	return api.Errorf(api.Code_ABORTED, "an abort of job %d may lie in lost history, %s: nothing of it was applied, so run it again if it is wanted", id, e.reason())
}

// evidenceOfJob is for an import that has no decision.
func (p *Protocol) evidenceOfJob(ctx context.Context, id uint64) (e evidence, _ error) {
	record, err := job.Record(ctx, p.statuses.db, id)
	if err == nil {
		e.otherRun, err = p.inOtherRun(ctx, record)
	} else if api.HasCode(err, api.Code_NOT_FOUND) {
		err = nil // No job drives it, so a Mender aborts it.
	}
	if err == nil {
		e.lost, err = p.RanIntoLoss(ctx, id)
	}
	return e, err
}

func (p *Protocol) inOtherRun(ctx context.Context, record *wire.JobRecord) (bool, error) {
	current, err := p.router.AwaitRun(ctx)
	if err != nil || !job.BeganIn(record, current) {
		return err == nil, err
	}
	return p.tablesStoppedSince(ctx, record.Job.Created)
}

// tablesStoppedSince counts like another run: the nodes that have kept this one going know nothing of any abort.
func (p *Protocol) tablesStoppedSince(ctx context.Context, at hlc.Timestamp) (bool, error) {
	up, err := job.TablesUpSince(ctx, p.router, at)
	return err == nil && !up, err
}

// RanIntoLoss reports whether a job of any kind was running or held when its record last lost history.
func (p *Protocol) RanIntoLoss(ctx context.Context, id uint64) (bool, error) {
	return p.ranIntoLossIn(ctx, id, span.Key(job.RecordKey(id)))
}

func (p *Protocol) ranIntoLossIn(ctx context.Context, id uint64, s span.Span) (bool, error) {
	until, err := LostUntil(ctx, p.router, s)
	if err != nil || until == 0 {
		return false, err
	}
	return job.RanAt(ctx, p.statuses.db, id, until)
}

// LostUntil returns when some keys last lost history, or zero. Users' ranges tell only of a loss within their history.
func LostUntil(ctx context.Context, router *route.Router, s span.Span) (until hlc.Timestamp, err error) {
	anyImport := &wire.ImportStep{Import: 1, Step: wire.ImportStep_INQUIRE}
	err = router.Each(ctx, s, rangesAtOnce, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, ImportStep: anyImport}
	}, func(_ span.Span, resp *wire.Response) error {
		until = max(until, resp.Recovered)
		return nil
	})
	return until, err
}

// HasCommitted reports whether the status table has a commit of an import that counts.
func (p *Protocol) HasCommitted(ctx context.Context, id uint64) (bool, error) {
	entry, err := p.review(ctx, id)
	return entry.GetOutcome() == wire.ImportEntry_COMMITTED, err
}

// reviewRunning reviews the decisions of unfinished jobs, which may not have got to that yet.
func (p *Protocol) reviewRunning(ctx context.Context) error {
	ids, err := job.UnfinishedIDs(ctx, p.statuses.db)
	for i := 0; i < len(ids) && err == nil; i++ {
		_, err = p.review(ctx, ids[i])
	}
	return err
}

// revocable reports whether an entry has a decision to commit, and no sign that any range has acted on it.
func revocable(entry *wire.ImportEntry) bool {
	return entry.GetOutcome() == wire.ImportEntry_COMMITTED && len(entry.Lost) == 0 && !entry.Counted
}

// review returns an import's entry, or nil, once a decision to commit is either confirmed or taken back. Nobody tells a
// range of a commit before this. Both are changes of one row, so two nodes that judge differently cannot both act.
func (p *Protocol) review(ctx context.Context, id uint64) (*wire.ImportEntry, error) {
	row, err := p.statuses.db.Get(ctx, entryKey(id), 0)
	entry, err := decodeEntry(row, err)
	if err != nil || !revocable(entry) {
		return entry, err
	}
	record, err := job.Record(ctx, p.statuses.db, id)
	if err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
		return nil, err
	}
	if record.GetIrrevocable() {
		return entry, nil
	}
	e, err := p.evidenceOfDecision(ctx, entry, row.Timestamp, record)
	if err != nil {
		return nil, err
	}
	edit := func(now *wire.ImportEntry) { now.Confirmed = true }
	switch e.rule() {
	case inPart:
		return p.statuses.noteLost(ctx, id, append(e.ranges.promised, e.ranges.forgotten...))
	case giveUp:
		edit = func(now *wire.ImportEntry) {
			now.Outcome, now.Timestamp, now.Confirmed = wire.ImportEntry_ABORTED, 0, false
		}
	default:
		if entry.Confirmed {
			return entry, nil
		}
	}
	edited := false
	now, err := p.statuses.update(ctx, id, func(now *wire.ImportEntry) bool { edited = proto.Equal(now, entry); return edited }, edit)
	if err != nil || edited {
		return now, err
	}
	return p.review(ctx, id)
}

// evidenceOfDecision is for a decision to commit that was written at a time. It asks the ranges if the ruling depends on them.
func (p *Protocol) evidenceOfDecision(ctx context.Context, entry *wire.ImportEntry, written hlc.Timestamp, record *wire.JobRecord) (evidence, error) {
	e := evidence{decided: true, confirmed: entry.Confirmed}
	if !e.confirmed {
		current, err := p.router.AwaitRun(ctx)
		if err != nil {
			return e, err
		}
		// A node of protocol 6 confirms nothing, and may be carrying out at this moment what it has decided in this run.
		e.otherRun = !job.BeganIn(record, current) && written <= current.Began
		if !e.otherRun {
			if e.otherRun, err = p.tablesStoppedSince(ctx, written); err != nil {
				return e, err
			}
		}
	}
	lostUntil, err := LostUntil(ctx, p.router, span.Key(entryKey(entry.Id)))
	if e.lost = lostUntil >= written; err != nil || e.rule() != askRanges {
		return e, err
	}
	f, err := p.inquire(ctx, entry.Id, spanOf(entry), entry.Timestamp)
	if e.ranges = &f; f.shown != 0 { // One range's word is enough for that, whatever became of the others'.
		return e, nil
	}
	return e, err
}
