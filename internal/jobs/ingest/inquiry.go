package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// A recovery, or disks that are put back, can leave the status table and each range at a different point of an import.
// The steps here find that out, and change nothing in a cluster that has lost no history (I8).

// findings is what ranges know of an import.
type findings struct {
	// shown is its commit timestamp, if any range has that.
	shown hlc.Timestamp
	// promised are the keys of the ranges that wait for its outcome.
	promised []span.Span
	// forgotten are those of the ranges that may have had the commit that they were asked about, and dropped it since.
	forgotten []span.Span
	fenced    bool
	// known reaches over all the keys that ranges know it at, and on over recovered ranges that may have missed it.
	known span.Span
	// lacking are the keys of the ranges that cannot show it at the timestamp that they were asked about.
	lacking []span.Span
}

// inquire gives what it has found even if it fails. The timestamp is zero, or that of a commit which is decided.
func (p *Protocol) inquire(ctx context.Context, id uint64, s span.Span, at hlc.Timestamp) (f findings, err error) {
	if s.Empty() {
		return f, nil
	}
	type stranger struct {
		keys                 span.Span
		forgotten, recovered hlc.Timestamp
	}
	var strangers []stranger
	step := &wire.ImportStep{Import: id, Step: wire.ImportStep_INQUIRE, Timestamp: at}
	err = p.router.Each(ctx, s, rangesAtOnce, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, ImportStep: step}
	}, func(piece span.Span, resp *wire.Response) error {
		if resp.Stage == wire.ImportStep_SHOWN {
			f.shown = resp.Timestamp
		}
		if resp.Stage == wire.ImportStep_PROMISED {
			f.promised = append(f.promised, piece)
		}
		f.fenced = f.fenced || resp.Stage == wire.ImportStep_FENCED
		switch {
		case resp.Stage == wire.ImportStep_UNKNOWN:
			strangers = append(strangers, stranger{piece, resp.Timestamp, resp.Recovered})
			if at != 0 && !lacks(resp.Stage, resp.Timestamp, at) {
				f.forgotten = append(f.forgotten, piece)
			}
		case resp.Covered != nil:
			f.known = hull(f.known, resp.Covered.Span())
		default:
			f.known = hull(f.known, piece)
		}
		if at != 0 && lacks(resp.Stage, resp.Timestamp, at) {
			f.lacking = append(f.lacking, piece)
		}
		return nil
	})
	if f.shown == 0 {
		return f, err
	}
	missed := []span.Span{f.known}
	for _, r := range strangers {
		// In a range of own IDs, an earlier release may have left a restore's time for that of a recovery.
		if r.forgotten < f.shown && f.shown < r.recovered && !keys.Txns.Contains(r.keys.Start) {
			missed = append(missed, r.keys)
		}
	}
	for _, joined := range span.NewSet(missed...) {
		if joined.Covers(f.known) {
			f.known = joined
		}
	}
	return f, err
}

func hull(a, b span.Span) span.Span {
	set := span.NewSet(a, b)
	return span.Span{Start: set[0].Start, End: set[len(set)-1].End}
}

// lacks reports whether a range has lost its promise to an import that committed at a time. It may then have lost
// rows too, and has not held back reads and writes of the others.
func lacks(stage wire.ImportStep_Stage, since, committed hlc.Timestamp) bool {
	switch stage {
	case wire.ImportStep_SHOWN:
		return false
	case wire.ImportStep_PROMISED:
		return since > committed
	case wire.ImportStep_UNKNOWN:
		return since < committed
	default:
		return true
	}
}

// recall gives the status table back what it has lost of an import and some range still knows: its span, and its commit.
// In a hurry it passes over ranges that are down, if it knows the span: their fence will find a commit that they have.
func (p *Protocol) recall(ctx context.Context, id uint64, hurry bool) (findings, error) {
	entry, err := p.statuses.get(ctx, id)
	if err != nil || entry.GetOutcome() == wire.ImportEntry_COMMITTED {
		return findings{}, err
	}
	s, asking := spanOf(entry), ctx
	if s.Empty() {
		s, hurry = keys.BackedUp, false
	}
	if hurry {
		var cancel context.CancelFunc
		asking, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	f, err := p.inquire(asking, id, s, 0)
	if err != nil && !hurry {
		return f, err
	}
	return f, p.statuses.learn(ctx, id, f)
}

// checkRows fails unless the ranges have all the rows that were staged. They take no more by now, and one that
// loses any from here on also loses the phase in which it could promise.
func (p *Protocol) checkRows(ctx context.Context, entry *wire.ImportEntry) error {
	if entry.Rows == nil {
		return nil
	}
	sum, err := p.gradually(ctx, spanOf(entry).Intersect(keys.Users), &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_COUNT})
	if err == nil && sum.skipped < *entry.Rows {
		return api.Errorf(api.Code_ABORTED, "job %d staged %d rows, and the ranges have only %d of them, as after a recovery: run it again",
			entry.Id, *entry.Rows, sum.skipped)
	}
	return err
}

// show takes the ranges to a committed entry's outcome. Those that have lost their part drop what is left of it.
func (p *Protocol) show(ctx context.Context, entry *wire.ImportEntry, decided hlc.Timestamp) (*wire.ImportEntry, error) {
	var entries panics.Group
	entries.Go(func() error { return p.showEntries(ctx, entry, decided) })
	shown, err := p.showRows(ctx, entry, decided)
	return shown, cmp.Or(err, entries.Wait())
}

func (p *Protocol) showRows(ctx context.Context, entry *wire.ImportEntry, decided hlc.Timestamp) (*wire.ImportEntry, error) {
	id, commit := entry.Id, &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_COMMIT, Timestamp: entry.Timestamp, StatusTime: decided}
	for _, s := range lostOf(entry).Gaps(spanOf(entry)) {
		refusal := p.announce(ctx, s, commit)
		if refusal != nil && !outOfStep(refusal) {
			return nil, refusal
		}
		f, err := p.inquire(ctx, id, s, entry.Timestamp)
		if err == nil && len(f.lacking) > 0 {
			if entry, err = p.statuses.noteLost(ctx, id, f.lacking); err == nil {
				return p.showRows(ctx, entry, decided)
			}
		}
		if err != nil || refusal != nil {
			return nil, errors.Join(err, refusal)
		}
	}
	for _, s := range lostOf(entry) {
		// One that refuses has since merged with a range that shows the import.
		if err := p.announce(ctx, s, &wire.ImportStep{Import: id, Step: wire.ImportStep_FENCE, StatusTime: decided}); err != nil && !outOfStep(err) {
			return nil, err
		}
		if _, err := p.gradually(ctx, s, &wire.ImportStep{Import: id, Step: wire.ImportStep_CLEAR}); err != nil {
			return nil, err
		}
	}
	return entry, nil
}

func outOfStep(err error) bool {
	return api.HasCode(err, api.Code_REFUSED) || api.HasCode(err, api.Code_ABORTED)
}

// errPartial is the end of an import that is neither whole nor absent. It is nil for any other.
func errPartial(entry *wire.ImportEntry) error {
	lost := lostOf(entry)
	if len(lost) == 0 {
		return nil
	}
	where := "outcomes under own IDs"
	if users := hull(lost[0], lost[len(lost)-1]).Intersect(keys.Users); !users.Empty() {
		where = fmt.Sprintf("rows among the keys from %q to %q", keys.Bare(users.Start), keys.Bare(users.End))
	}
	return job.Partial(fmt.Sprintf("job %d committed at %d, but ranges that lost history, as in a recovery, may lack its %s. Its other rows stay: "+
		"import it again with --on-existing skip or replace, or empty those keys and restore them", entry.Id, entry.Timestamp, where))
}

// Shown yields the users' rows that a committed import made appear, for a job that has lost its own count.
func (p *Protocol) Shown(ctx context.Context, id uint64) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		entry, err := p.statuses.get(ctx, id)
		if err != nil {
			yield(nil, err)
			return
		}
		for row, err := range p.statuses.db.Scan(ctx, spanOf(entry).Intersect(keys.Users), kv.ScanOptions{At: entry.GetTimestamp()}) {
			if (err != nil || row.Timestamp == entry.GetTimestamp()) && !yield(row, errUncounted(entry, err)) {
				return
			}
		}
	}
}

// errUncounted explains a read of a committed import's rows that failed for lack of history. It returns any other error as it is.
func errUncounted(entry *wire.ImportEntry, err error) error {
	if api.HasCode(err, api.Code_NOT_COVERED) {
		return job.Partial(fmt.Sprintf("job %d committed at %d, but the cluster has lost the count of its rows: check them", entry.GetId(), entry.GetTimestamp()))
	}
	return err
}
