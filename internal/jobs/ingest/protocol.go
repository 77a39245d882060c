package ingest

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// ErrCommitted is Abort's answer for an import that has committed.
var ErrCommitted = errors.New("the import has committed")

var (
	probeLostDecision = probe.New("import_decision_lost_race")
	probePromiseLate  = probe.New("import_promise_timed_out")
	probeQueued       = probe.New("import_commit_waited_for_rival")
)

// rivalPoll is how often a commit looks whether its rival has been decided.
const rivalPoll = 100 * time.Millisecond

// Limits bounds a node's ingestion. A zero field means its default.
type Limits struct {
	// BlockBytes is the size at which a block of rows is sent.
	BlockBytes int
	// InFlightBytes bounds the blocks that all Writers together have under way.
	InFlightBytes int
	// GentleRequests bounds the requests that they have under way among live rows. Each has a quarter of a block, or a 32nd if ranges take it as a batch.
	GentleRequests int
	// MinSplitBytes and MaxSplitBytes bound how much Presplit leaves for one range.
	MinSplitBytes, MaxSplitBytes uint64
	// PromiseWithin is how long requests may wait for a commit that some range does not answer.
	PromiseWithin time.Duration
	// MendEvery is how often a Mender looks for imports that no job drives.
	MendEvery time.Duration
}

// Protocol runs imports' steps from one node. It is safe for concurrent use.
type Protocol struct {
	// Scatter, if it is set before use, moves the ranges at some keys to stores all over the cluster, for a job of so many bytes.
	Scatter func(ctx context.Context, starts [][]byte, bytes uint64)
	// Throttle, if it is set before use, paces whatever no request waits for.
	Throttle *pace.Throttle
	// Aborted, if it is set before use, hears of each abort before that ends.
	Aborted func(ctx context.Context, id uint64)
	// Exhausted, if it is set before use, reports whether any node's disk is past the limit for deletions.
	Exhausted func() bool
	// Room, if it is set before use, fails if a job's rows of some size on disk plainly cannot fit in the cluster.
	Room func(ctx context.Context, what string, bytes uint64) error
	// Has, if it is set before use, reports whether all nodes have a feature.
	Has func(protocol.Feature) bool

	statuses         statusTable
	router           *route.Router
	limits           Limits
	inFlight, gentle *semaphore.Weighted
	offers           *offers
	lastAnswer       atomic.Pointer[answer]
}

// New returns the protocol over a node's view of the cluster.
func New(db *kv.DB, limits Limits) *Protocol {
	limits.BlockBytes = cmp.Or(limits.BlockBytes, 4<<20)
	limits.InFlightBytes = cmp.Or(limits.InFlightBytes, 16*limits.BlockBytes)
	limits.GentleRequests = cmp.Or(limits.GentleRequests, 4)
	limits.MinSplitBytes = cmp.Or(limits.MinSplitBytes, 8<<20)
	limits.MaxSplitBytes = cmp.Or(limits.MaxSplitBytes, 256<<20)
	limits.PromiseWithin = cmp.Or(limits.PromiseWithin, 15*time.Second)
	limits.MendEvery = cmp.Or(limits.MendEvery, 2*time.Second)
	return &Protocol{
		statuses: statusTable{db}, router: db.Router(), limits: limits,
		inFlight: semaphore.NewWeighted(int64(limits.InFlightBytes)), gentle: semaphore.NewWeighted(int64(limits.GentleRequests)),
	}
}

// Begin starts an import with a rule for the keys that have live rows when it commits. Under the rule
// RESERVE it fails with an ExistsError if the span has any. Outcomes under callers' own IDs
// are always replaced. After any failure, call Abort.
func (p *Protocol) Begin(ctx context.Context, id uint64, s span.Span, rule wire.ImportStep_OnExisting) error {
	return p.BeginSince(ctx, id, s, rule, 0)
}

// BeginSince is Begin for an import that goes by whether its keys are written after a time. Under the rule PURGE it
// leaves such keys alone. Under any other it fails with CONFLICT, unless the time is zero.
func (p *Protocol) BeginSince(ctx context.Context, id uint64, s span.Span, rule wire.ImportStep_OnExisting, since hlc.Timestamp) error {
	return p.begin(ctx, id, s, terms{listed: rule, rule: rule, since: Since{At: since}})
}

// Since is a caller's time. It is unnamed if the caller has not said which cluster gave it (S11).
type Since struct {
	At      hlc.Timestamp
	Unnamed bool
	// Unproven says that it may lie before the present run.
	Unproven bool
}

// BeginGuarded is BeginSince for a caller's time.
func (p *Protocol) BeginGuarded(ctx context.Context, id uint64, s span.Span, rule wire.ImportStep_OnExisting, since Since) error {
	return p.begin(ctx, id, s, terms{listed: rule, rule: rule, since: since})
}

// Reserve is Begin for a restore, which takes the outcomes under own IDs, if it has those, back to a time (X6).
// sharedFrom is that of wire.ImportStep.
func (p *Protocol) Reserve(ctx context.Context, id uint64, s span.Span, asOf, sharedFrom hlc.Timestamp) error {
	return p.begin(ctx, id, s, terms{listed: wire.ImportStep_RESERVE, rule: wire.ImportStep_RESERVE, ownIDsAsOf: asOf, sharedFrom: sharedFrom})
}

// ReserveLive is Begin for a restore that replaces some of the users' keys. Foreign rows are those of another cluster.
func (p *Protocol) ReserveLive(ctx context.Context, id uint64, s span.Span, foreign bool, sharedFrom hlc.Timestamp) error {
	t := terms{listed: wire.ImportStep_RESERVE, rule: wire.ImportStep_REPLACE_SPAN, sharedFrom: sharedFrom}
	if foreign {
		t.rowsAsOf = 1
	}
	return p.begin(ctx, id, s, t)
}

// terms are what an import begins with.
type terms struct {
	// The ranges get rule. The status table gets listed, by which backups tell a restore from an import.
	rule, listed wire.ImportStep_OnExisting
	// These are the times of wire.ImportStep.
	since                            Since
	rowsAsOf, ownIDsAsOf, sharedFrom hlc.Timestamp
}

func (p *Protocol) begin(ctx context.Context, id uint64, s span.Span, t terms) error {
	for {
		// The status table comes first, so that Abort knows of every range that the import may have reached.
		undecidedAt, err := p.statuses.open(ctx, id, s, t.listed)
		if err != nil {
			return err
		}
		begin := func(part span.Span, rule wire.ImportStep_OnExisting, asOf hlc.Timestamp) error {
			err := p.beginWithEntries(ctx, s.Intersect(part), &wire.ImportStep{
				Import: id, Step: wire.ImportStep_BEGIN, OnExisting: rule, StatusTime: undecidedAt, Timestamp: asOf,
				UnchangedSince: t.since.At, Unnamed: t.since.Unnamed, Unproven: t.since.Unproven, SharedFrom: t.sharedFrom,
				KeepsOutcomes: t.listed == wire.ImportStep_REPLACE_SPAN,
			})
			return err
		}
		err = begin(keys.Users, t.rule, t.rowsAsOf)
		if err == nil {
			err = begin(keys.Txns, wire.ImportStep_REPLACE, t.ownIDsAsOf)
		}
		// A range has forgotten some import that was decided since, so the status table must say that it was not this one (I5).
		if !api.HasCode(err, api.Code_CONFLICT) {
			return err
		}
		if !pace.Sleep(ctx, rivalPoll) {
			return api.AsError(ctx.Err())
		}
	}
}

// Staged notes how many rows the import's Writers took in all, for the backups to list.
func (p *Protocol) Staged(ctx context.Context, id, rows uint64) error {
	_, err := p.statuses.whileUndecided(ctx, id, func(e *wire.ImportEntry) { e.Rows = &rows })
	return err
}

// Committed is the outcome of an import that committed.
type Committed struct {
	At hlc.Timestamp
	// Skipped counts the rows that did not appear, because their keys had live rows just before At or, in a purge, had been written.
	Skipped uint64
}

// Commit shows all of the import's rows at one timestamp (I2). Call it only once every Writer has
// closed without error. It fails with ABORTED if the import was aborted, and with an ExistsError if its
// rule says so, and with a job.Partial if ranges have lost their part. After any other failure requests may be waiting,
// so call Abort or Commit again.
func (p *Protocol) Commit(ctx context.Context, id uint64) (Committed, error) {
	entry, err := p.awaitRivals(ctx, id)
	if err != nil {
		return Committed{}, err
	}
	if entry.Outcome == wire.ImportEntry_UNDECIDED {
		at, err := p.promise(ctx, entry)
		if err != nil {
			return Committed{}, err
		}
		if entry, err = p.statuses.decide(ctx, id, wire.ImportEntry_COMMITTED, at); err != nil {
			return Committed{}, err
		}
	}
	if entry, err = p.finish(ctx, entry); err != nil {
		return Committed{}, err
	}
	if entry.Outcome == wire.ImportEntry_ABORTED {
		return Committed{}, errAborted(id)
	}
	return Committed{At: entry.Timestamp, Skipped: entry.Skipped}, errPartial(entry)
}

// awaitRivals waits until the import is decided, or no other that overlaps it is committing.
func (p *Protocol) awaitRivals(ctx context.Context, id uint64) (*wire.ImportEntry, error) {
	for {
		entry, err := p.statuses.lock(ctx, id)
		if err != nil || entry.Committing || entry.Outcome != wire.ImportEntry_UNDECIDED {
			return entry, err
		}
		probeQueued.Hit()
		if !pace.Sleep(ctx, rivalPoll) {
			return nil, api.AsError(ctx.Err())
		}
	}
}

// Abort makes sure that none of the import's rows ever shows, and returns once they are physically
// gone (I1). It also bars an import that has not begun.
func (p *Protocol) Abort(ctx context.Context, id uint64) error {
	entry, err := p.abort(ctx, id)
	if err == nil && entry.Outcome == wire.ImportEntry_COMMITTED {
		return ErrCommitted
	}
	return err
}

// abort takes the ranges to an import's outcome, which is an abort unless it has one.
func (p *Protocol) abort(ctx context.Context, id uint64) (*wire.ImportEntry, error) {
	entry, err := p.statuses.decide(ctx, id, wire.ImportEntry_ABORTED, 0)
	if err != nil {
		return nil, err
	}
	if p.Aborted != nil && entry.Outcome == wire.ImportEntry_ABORTED {
		p.Aborted(ctx, id)
	}
	return p.finish(ctx, entry)
}

// Undo is Abort as a job.Runner needs it. Unless it is to be listed, a job that no range knows is left out of the status table.
func (p *Protocol) Undo(ctx context.Context, h *job.Handle, listed bool) error {
	return p.undo(ctx, h, listed, false)
}

// UndoRestore is Undo for a job that begins with RESERVE. Its entry says so, even if it had not got that far.
func (p *Protocol) UndoRestore(ctx context.Context, h *job.Handle, begun bool) error {
	return p.undo(ctx, h, begun, true)
}

func (p *Protocol) undo(ctx context.Context, h *job.Handle, begun, restore bool) error {
	// The cluster's own tables lose history only while nodes are stopped.
	if h.Inherited() {
		if _, err := p.review(ctx, h.ID()); err != nil {
			return err
		}
		f, err := p.recall(ctx, h.ID(), true)
		if err != nil {
			return err
		}
		begun = begun || !f.known.Empty()
	}
	if !begun {
		return nil
	}
	if restore {
		if _, err := p.statuses.whileUndecided(ctx, h.ID(), func(e *wire.ImportEntry) { e.OnExisting = wire.ImportStep_RESERVE }); err != nil {
			return err
		}
	}
	err := p.Abort(ctx, h.ID())
	if errors.Is(err, ErrCommitted) {
		return job.ErrTookEffect
	}
	return err
}

// promise returns the highest vote of the span's ranges.
func (p *Protocol) promise(ctx context.Context, entry *wire.ImportEntry) (hlc.Timestamp, error) {
	id, s := entry.Id, spanOf(entry)
	if !entry.Promising {
		// This does most of the work while nothing is held. It also waits out any range that is down, since a
		// promise cannot be taken back.
		if _, err := overAll(ctx, entry, p.gradually, &wire.ImportStep{Import: id, Step: wire.ImportStep_RECONCILE}); err != nil {
			return 0, err
		}
		if err := p.checkRows(ctx, entry); err != nil {
			return 0, err
		}
		// The loss of disks that were put back may be noticed only after the job has resumed.
		if err := p.checkOrder(ctx, id); err != nil {
			return 0, err
		}
		// If it was aborted meanwhile, the caller's decision finds that out.
		if entry, err := p.statuses.whileUndecided(ctx, id, func(e *wire.ImportEntry) { e.Promising = true }); err != nil || !entry.Promising {
			return 0, err
		}
	}
	limited, cancel := context.WithTimeout(ctx, p.limits.PromiseWithin)
	defer cancel()
	// An earlier try may have been decided, and the decision lost. The import keeps the timestamp that it has.
	f, err := p.inquire(limited, id, s, 0)
	sum := tally{vote: f.shown}
	if err == nil && f.shown == 0 {
		sum, err = overAll(limited, entry, p.everywhere, &wire.ImportStep{Import: id, Step: wire.ImportStep_PROMISE})
	}
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		probePromiseLate.Hit()
		return 0, api.Errorf(api.Code_UNAVAILABLE,
			"a range did not answer within %s of the commit's start, while requests to the others waited; run the job again once `waybill status` is healthy: %v",
			p.limits.PromiseWithin, err)
	}
	return sum.vote, err
}

// finish takes every range to a decided entry's outcome, and returns the entry as it then stands.
func (p *Protocol) finish(ctx context.Context, entry *wire.ImportEntry) (_ *wire.ImportEntry, err error) {
	id := entry.Id
	if revocable(entry) {
		if entry, err = p.review(ctx, id); err != nil {
			return nil, err
		}
	}
	decided, err := p.statuses.decidedBy(ctx, id)
	if err != nil {
		return nil, err
	}
	switch fence := (&wire.ImportStep{Import: id, Step: wire.ImportStep_FENCE, StatusTime: decided}); {
	case entry.Outcome == wire.ImportEntry_COMMITTED:
		if entry, err = p.show(ctx, entry, decided); err == nil {
			entry, err = p.count(ctx, entry)
		}
	case entry.Promising || entry.OnExisting.Excludes():
		_, err = overAll(ctx, entry, p.announcing, fence)
	default:
		_, err = overAll(ctx, entry, p.gradually, fence)
	}
	if api.HasCode(err, api.Code_REFUSED) && entry.GetOutcome() == wire.ImportEntry_ABORTED {
		// Only a range that shows the import refuses its fence.
		if f, failure := p.recall(ctx, id, true); failure == nil && f.shown != 0 {
			return p.abort(ctx, id)
		}
	}
	if err == nil && (entry.Outcome == wire.ImportEntry_ABORTED || entry.Skipped > 0) {
		_, err = overAll(ctx, entry, p.gradually, &wire.ImportStep{Import: id, Step: wire.ImportStep_CLEAR})
	}
	return entry, err
}

// count records how many rows a committed import skipped. Clearing starts only after that, so the first
// count to be recorded is whole.
func (p *Protocol) count(ctx context.Context, entry *wire.ImportEntry) (*wire.ImportEntry, error) {
	if !entry.OnExisting.Skips() || entry.Counted {
		return entry, nil
	}
	sum, err := p.gradually(ctx, spanOf(entry), &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_COUNT})
	if err != nil {
		return nil, err
	}
	return p.statuses.update(ctx, entry.Id,
		func(e *wire.ImportEntry) bool { return !e.Counted },
		func(e *wire.ImportEntry) { e.Counted, e.Skipped = true, sum.skipped })
}
