package waybill

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/jobs/export"
)

// Get returns a key's row as of a time, or ErrNotFound. It fetches only the blocks that may hold the key.
func (a *Archive) Get(ctx context.Context, asOf Timestamp, key []byte) (Row, error) {
	if err := checkArchivedKey(key); err != nil {
		return Row{}, err
	}
	plan, err := a.reader.Plan(uint64(asOf), &api.BackupSpan{From: key, To: append(bytes.Clone(key), 0)})
	if err != nil {
		return Row{}, err
	}
	row, err := archive.Get(ctx, a.reader.Store, plan)
	if row == nil {
		return Row{}, cmp.Or(err, error(api.Errorf(api.Code_NOT_FOUND, "key %q not found", key)))
	}
	row.Import, row.Author = 0, nil // as in a live read
	return *archivedRow(row), nil
}

// Scan yields the rows of a span as of a time, in key order. It ends after an error.
func (a *Archive) Scan(ctx context.Context, asOf Timestamp, s *Span) iter.Seq2[Row, error] {
	plan, err := a.reader.Plan(uint64(asOf), s.message())
	return archivedRows(archive.State(ctx, a.reader.Store, plan), err)
}

// History yields a key's versions up to a time, newest first, as far back as the backup has no gap. If it has the key
// from before that gap too, the last item is [ErrNotCovered].
func (a *Archive) History(ctx context.Context, asOf Timestamp, key []byte) iter.Seq2[Row, error] {
	return archivedRows(archive.History(ctx, a.reader.Store, a.reader.Catalog, keys.User(key), uint64(asOf)), checkArchivedKey(key))
}

func checkArchivedKey(key []byte) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return api.Errorf(api.Code_INVALID, "a key of %d bytes is outside the limit of 1 to %d bytes", len(key), MaxKeyBytes)
	}
	return nil
}

// archivedRows yields entries as rows or, if it is not nil, only failure.
func archivedRows(entries iter.Seq2[rows.Entry, error], failure error) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if failure != nil {
			yield(Row{}, failure)
			return
		}
		for e, err := range entries {
			if err != nil {
				yield(Row{}, err)
			} else if !yield(*archivedRow(&e), nil) {
				return
			}
		}
	}
}

func archivedRow(e *rows.Entry) *Row {
	if e == nil {
		return nil
	}
	return &Row{Key: bytes.Clone(keys.Bare(e.Key)), Value: bytes.Clone(e.Value), Timestamp: Timestamp(e.Timestamp), Deleted: e.Deleted, Import: JobID(e.Import), Author: string(e.Author)}
}

// Fingerprint returns what DB.Fingerprint returned for the span as of that time.
func (a *Archive) Fingerprint(ctx context.Context, asOf Timestamp, s *Span) (Fingerprint, error) {
	sum, err := a.reader.Fingerprint(ctx, uint64(asOf), s.message())
	if err != nil {
		return Fingerprint{}, err
	}
	return Fingerprint{Rows: sum.Rows, Sum: sum.String()}, nil
}

// Change is a key whose value differs between two times. The row is nil on a side where it is absent.
type Change struct {
	Key           []byte
	Before, After *Row
}

// Diff yields, in key order, what differs between a span's states at two times. It ends after an error.
func (a *Archive) Diff(ctx context.Context, since, until Timestamp, s *Span) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		before, after, err := a.reader.PlanDiff(uint64(since), uint64(until), s.message())
		if err != nil {
			yield(Change{}, err)
			return
		}
		for c, err := range archive.Diff(ctx, a.reader.Store, before, after) {
			change := Change{Before: archivedRow(c.Before), After: archivedRow(c.After)}
			if err == nil {
				change.Key = bytes.Clone(cmp.Or(change.After, change.Before).Key)
			}
			if !yield(change, err) {
				return
			}
		}
	}
}

// Changes is [Archive.Feed] for the times in (since, until].
func (a *Archive) Changes(ctx context.Context, since, until Timestamp, s *Span) iter.Seq2[Event, error] {
	return a.Feed(ctx, s, FeedOptions{Since: since, Until: until})
}

// Feed is [DB.Feed] from the backup, with a resolved time at the end of each link. It cannot follow. The cluster's cursors
// hold here, and these hold in the cluster. If the links have a gap in the feed's time, it yields nothing but [ErrNotCovered].
func (a *Archive) Feed(ctx context.Context, s *Span, o FeedOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for step, err := range a.reader.Feed(ctx, s.message(), o.of(Span{})) {
			event := Event{Resolved: Timestamp(step.Resolved), Cursor: Cursor(step.Cursor)}
			if step.Version.Key != nil {
				event.Row = versionRow(step.Version)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// Cursor returns the cursor from which a feed of the span, or of any part of it, goes on after the rows that [Archive.Scan] gives.
func (a *Archive) Cursor(asOf Timestamp, s *Span) (Cursor, error) {
	cursor, err := a.reader.Cursor(uint64(asOf), s.message())
	return Cursor(cursor), err
}

// Export is [DB.Export] from the backup, by this program alone, or by several that each have an [ExportOptions.Part].
// The first part to start settles what the latest time is. One that fails or is stopped goes on when it is run again.
func (a *Archive) Export(ctx context.Context, dest string, s *Span, o ExportOptions) (Exported, error) {
	if o.Until == Latest {
		o.Until = 0
	}
	return newExported(export.FromBackup(ctx, a.reader, dest, s.message(), o.spec(*cmp.Or(s, &Span{})), rows.Part(o.Part), o.report))
}
