package ingest

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// reviewEvery is how often a job looks whether its decision is still blocked.
const reviewEvery = time.Second

// Resume is called before an owner goes on with a job. It fails if the job may have been cancelled in history that
// the cluster has lost, and no range shows its rows (I9).
func (p *Protocol) Resume(ctx context.Context, h *job.Handle) error {
	if !h.Inherited() || h.Irrevocable() {
		return nil
	}
	if entry, err := p.awaitReview(ctx, h); err != nil || entry.GetOutcome() == wire.ImportEntry_COMMITTED {
		return err
	}
	restarted, err := p.StartedAfter(ctx, h.Created())
	if err != nil {
		return err
	}
	ranIntoLoss, err := p.RanIntoLoss(ctx, h.ID())
	e := evidence{history: historyOfJob(ranIntoLoss, restarted, h.Adopted())}
	if err == nil && e.history != intact {
		e.backups, err = p.hearBackups(ctx, h, restarted && !h.Adopted())
	}
	if err != nil {
		return err
	}
	return p.goOnOrGiveUp(ctx, h.ID(), e)
}

// hearBackups asks the backups about a job. One that was held until now can afford to wait until all can be read, since no
// range holds requests back for it yet.
func (p *Protocol) hearBackups(ctx context.Context, h *job.Handle, patient bool) (Testimony, error) {
	defer h.SetBlocked(nil)
	for {
		word, err := p.AskBackups(ctx, h.ID(), h.Created())
		if err != nil || word.Unread == "" || !patient {
			return word, err
		}
		h.SetBlocked(api.Errorf(api.Code_UNAVAILABLE, "job %d was held during a restart, so its abort may lie in lost history, and %s: "+
			"mend that, or run 'waybill backup release'", h.ID(), word.Unread))
		if !pace.Sleep(ctx, reviewEvery) {
			return word, api.AsError(ctx.Err())
		}
	}
}

// Testimony is what the cluster's backups say of an import. After all disks were put back, only they remember an abort (I9).
type Testimony struct {
	// Aborted is when it was aborted, if one lists that.
	Aborted hlc.Timestamp
	// Unread otherwise names one that cannot be read, if there is any.
	Unread string
}

// StartedAfter reports whether this node has started since a time. If not, the cluster's disks were not all put back since.
func (p *Protocol) StartedAfter(ctx context.Context, at hlc.Timestamp) (bool, error) {
	started, err := latestTimeOf(p.started, func() (hlc.Timestamp, error) { return systable.Now(ctx, p.statuses.db) })
	return started > at, err
}

// latestTimeOf returns a time of the cluster that is no earlier than a past moment, however slow its clock is to answer.
func latestTimeOf(moment time.Time, clock func() (hlc.Timestamp, error)) (hlc.Timestamp, error) {
	ago := time.Since(moment)
	now, err := clock()
	return hlc.Add(now, -ago), err
}

// checkOrder gives up a job that was running or held when the cluster's own tables last lost history.
func (p *Protocol) checkOrder(ctx context.Context, id uint64) error {
	ranIntoLoss, err := p.RanIntoLoss(ctx, id)
	if err != nil {
		return err
	}
	return p.goOnOrGiveUp(ctx, id, evidence{history: historyOfJob(ranIntoLoss, false, false)})
}

// RanIntoLoss reports whether a job of any kind was running or held when its record last lost history.
func (p *Protocol) RanIntoLoss(ctx context.Context, id uint64) (bool, error) {
	until, err := p.LostUntil(ctx, span.Key(job.RecordKey(id)))
	if err != nil || until == 0 {
		return false, err
	}
	return job.RanAt(ctx, p.statuses.db, id, until)
}

// LostUntil returns when some of the cluster's own rows last lost history, or zero.
func (p *Protocol) LostUntil(ctx context.Context, s span.Span) (until hlc.Timestamp, err error) {
	anyImport := &wire.ImportStep{Import: 1, Step: wire.ImportStep_INQUIRE}
	err = p.router.Each(ctx, s, 1, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, ImportStep: anyImport}
	}, func(_ span.Span, resp *wire.Response) error {
		until = max(until, resp.Recovered)
		return nil
	})
	return until, err
}

// goOnOrGiveUp fails if an undecided import is to be given up. It first waits for all its ranges, since any one may show a commit.
func (p *Protocol) goOnOrGiveUp(ctx context.Context, id uint64, e evidence) error {
	if e.rule() == goOn {
		return nil
	}
	if _, err := p.recall(ctx, id, false); err != nil {
		return err
	}
	if committed, err := p.HasCommitted(ctx, id); err != nil || committed {
		return err
	}
	return api.Errorf(api.Code_ABORTED, "the end of job %d may lie in lost history, as after a recovery, and %s: run it again if it is wanted", id, e.reason())
}

// HasCommitted reports whether the status table has a commit of an import that counts.
func (p *Protocol) HasCommitted(ctx context.Context, id uint64) (bool, error) {
	entry, err := p.statuses.get(ctx, id)
	if err == nil {
		entry, err = p.confirm(ctx, entry, evidence{})
	}
	return entry.GetOutcome() == wire.ImportEntry_COMMITTED, err
}

// reviewRunning reviews the decisions of unfinished jobs, which may not have got to that since a loss.
func (p *Protocol) reviewRunning(ctx context.Context) error {
	ids, err := job.UnfinishedIDs(ctx, p.statuses.db)
	for i := 0; i < len(ids) && err == nil; i++ {
		_, err = p.review(ctx, ids[i])
	}
	return err
}

// blockedError says why a decision can be neither carried out nor taken back, and what an operator can do about that.
type blockedError struct{ error }

func (e blockedError) Unwrap() error { return e.error }

// awaitReview is review for a job's owner. A decision that is blocked is no failure of the job, which says why it waits.
func (p *Protocol) awaitReview(ctx context.Context, h *job.Handle) (*wire.ImportEntry, error) {
	for {
		entry, err := p.review(ctx, h.ID())
		if !errors.As(err, new(blockedError)) {
			h.SetBlocked(nil)
			return entry, err
		}
		h.SetBlocked(err)
		if !pace.Sleep(ctx, reviewEvery) {
			return nil, api.AsError(ctx.Err())
		}
	}
}

// review is confirm for whoever finds a decision that another has made. It asks the backups if history may have been lost since.
func (p *Protocol) review(ctx context.Context, id uint64) (*wire.ImportEntry, error) {
	row, err := p.statuses.db.Get(ctx, entryKey(id), 0)
	entry, err := decodeEntry(row, err)
	if err != nil || !revocable(entry) {
		return entry, err
	}
	record, err := job.Record(ctx, p.statuses.db, id)
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return p.confirm(ctx, entry, evidence{})
	} else if err != nil || record.Irrevocable || record.Job.State == api.Job_SUCCEEDED {
		return entry, err
	}
	restarted, err := p.StartedAfter(ctx, row.Timestamp)
	if err != nil {
		return nil, err
	}
	lostUntil, err := p.LostUntil(ctx, span.Key(entryKey(id)))
	e := evidence{history: historyOfDecision(row.Timestamp, lostUntil, restarted, record.OwnersLost > 0)}
	if err != nil || e.history == intact {
		return entry, err
	}
	if e.backups, err = p.AskBackups(ctx, id, record.Job.Created); err != nil {
		return nil, err
	}
	return p.confirm(ctx, entry, e)
}

// revocable reports whether an entry has a decision to commit, and no sign that anybody has acted on it.
func revocable(entry *wire.ImportEntry) bool {
	return entry.GetOutcome() == wire.ImportEntry_COMMITTED && len(entry.Lost) == 0 && !entry.Counted
}

// confirm returns an entry as it stands once a commit that may never have been decided is taken back. Nobody tells a range
// of a commit before this check. It adds to the evidence that the caller has, which may have taken long to gather.
func (p *Protocol) confirm(ctx context.Context, entry *wire.ImportEntry, e evidence) (*wire.ImportEntry, error) {
	if !revocable(entry) {
		return entry, nil
	}
	id := entry.Id
	lostUntil, err := p.LostUntil(ctx, span.Key(entryKey(id)))
	if err != nil || lostUntil == 0 && e.backups == (Testimony{}) {
		return entry, err
	}
	row, err := p.statuses.db.Get(ctx, entryKey(id), 0)
	entry, err = decodeEntry(row, err)
	if err != nil || !revocable(entry) {
		return entry, err
	}
	e.decided = row.Timestamp
	e.history = historyOfDecision(e.decided, lostUntil, e.history >= possible, e.history == suspected)
	if e.rule() == goOn {
		return entry, nil
	}
	if record, err := job.Record(ctx, p.statuses.db, id); record.GetIrrevocable() || err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
		return entry, err
	}
	f, err := p.inquire(ctx, id, spanOf(entry), entry.Timestamp)
	e.ranges = &f
	switch ruling := e.rule(); {
	case ruling == goOn: // One range's word is enough for that, whatever became of the others'.
		return entry, nil
	case err != nil:
		return nil, err
	case ruling == wait:
		return nil, blockedError{api.Errorf(api.Code_UNAVAILABLE, "an abort of job %d may lie in lost history, and %s: "+
			"make it readable or, if it is gone, run 'waybill backup release' on it", id, e.backups.Unread)}
	case ruling == inPart:
		return p.statuses.noteLost(ctx, id, append(f.promised, f.forgotten...))
	}
	return p.statuses.update(ctx, id, func(now *wire.ImportEntry) bool { return proto.Equal(now, entry) },
		func(now *wire.ImportEntry) { now.Outcome, now.Timestamp = wire.ImportEntry_ABORTED, 0 })
}
