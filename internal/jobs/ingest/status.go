package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	statusTableName = "import"
	statusVersion   = 1
)

// statusTable is the system table that holds each import's span and its one outcome.
type statusTable struct{ db *kv.DB }

func entryKey(id uint64) []byte {
	return keys.System(statusTableName, binary.BigEndian.AppendUint64(nil, id))
}

func commitsKey() []byte { return keys.System("import-commits", nil) }

// lockCommits reads the imports that are committing. Those who would change them queue for the row.
func lockCommits(tx *kv.Tx) (*wire.ImportCommits, error) {
	row, err := tx.GetForUpdate(commitsKey())
	commits, err := systable.Decode[wire.ImportCommits](row, err, statusVersion)
	return cmp.Or(commits, &wire.ImportCommits{Version: statusVersion}), err
}

func decodeEntry(row *wire.Row, readErr error) (*wire.ImportEntry, error) {
	return systable.Decode[wire.ImportEntry](row, readErr, statusVersion)
}

func spanOf(entry *wire.ImportEntry) span.Span {
	return span.Span{Start: entry.GetStart(), End: entry.GetEnd()}
}

func lostOf(entry *wire.ImportEntry) (lost span.Set) {
	for _, s := range entry.Lost {
		lost = append(lost, s.Span())
	}
	return lost
}

func errAborted(id uint64) error { return api.Errorf(api.Code_ABORTED, "job %d was aborted", id) }

// open enters an undecided import, unless it is there already. It returns a time at which that was undecided.
func (l statusTable) open(ctx context.Context, id uint64, s span.Span, rule wire.ImportStep_OnExisting) (hlc.Timestamp, error) {
	return l.db.Update(ctx, func(tx *kv.Tx) error {
		entry, err := decodeEntry(tx.Get(entryKey(id)))
		switch {
		case err != nil:
			return err
		case entry == nil:
			if err := job.CheckKnown(tx, id); err != nil {
				return err
			}
			return systable.Put(tx, entryKey(id), &wire.ImportEntry{Version: statusVersion, Id: id, Start: s.Start, End: s.End, OnExisting: rule})
		case entry.Outcome == wire.ImportEntry_ABORTED:
			return errAborted(id)
		case entry.Outcome == wire.ImportEntry_COMMITTED:
			return ErrCommitted
		case !spanOf(entry).Equal(s):
			return api.Errorf(api.Code_REFUSED, "job %d began with other keys, so its input has changed; run it again", id)
		}
		return nil
	})
}

// get returns an import's entry, or nil.
func (l statusTable) get(ctx context.Context, id uint64) (*wire.ImportEntry, error) {
	return decodeEntry(l.db.Get(ctx, entryKey(id), 0))
}

// learn takes from the ranges the span and the commit that an entry lacks. Rows that have shown overrule an abort.
func (l statusTable) learn(ctx context.Context, id uint64, f findings) error {
	if f.known.Empty() {
		return nil
	}
	_, err := l.update(ctx, id, func(e *wire.ImportEntry) bool {
		return spanOf(e).Empty() || f.shown != 0 && e.Outcome != wire.ImportEntry_COMMITTED
	}, func(e *wire.ImportEntry) {
		if spanOf(e).Empty() {
			e.Start, e.End = f.known.Start, f.known.End
		}
		if f.shown != 0 {
			e.Outcome, e.Timestamp = wire.ImportEntry_COMMITTED, f.shown
		}
	})
	return err
}

// noteLost adds to the keys that have lost their part of a committed import.
func (l statusTable) noteLost(ctx context.Context, id uint64, more []span.Span) (*wire.ImportEntry, error) {
	return l.update(ctx, id, func(*wire.ImportEntry) bool { return true }, func(e *wire.ImportEntry) {
		lost := span.NewSet(append(lostOf(e), more...)...)
		e.Lost = nil
		for _, s := range lost {
			e.Lost = append(e.Lost, wire.NewSpan(s))
		}
	})
}

// decidedBy returns a time at or above that of an import's decision, which must have been made.
func (l statusTable) decidedBy(ctx context.Context, id uint64) (hlc.Timestamp, error) {
	row, err := l.db.Get(ctx, entryKey(id), 0)
	return row.GetTimestamp(), err
}

// lock marks an import as committing, unless it is decided or overlaps another that is committing. It returns
// the entry that stands. Two imports that were both promised in some ranges would wait for each other.
func (l statusTable) lock(ctx context.Context, id uint64) (*wire.ImportEntry, error) {
	var entry *wire.ImportEntry
	_, err := l.db.Update(ctx, func(tx *kv.Tx) (err error) {
		if entry, err = decodeEntry(tx.Get(entryKey(id))); err != nil {
			return err
		}
		if entry == nil {
			return api.Errorf(api.Code_NOT_FOUND, "job %d has not begun to ingest", id)
		}
		if entry.Outcome != wire.ImportEntry_UNDECIDED {
			return nil
		}
		// One that the first release left committing is not on the list yet.
		commits, err := lockCommits(tx)
		if err != nil || slices.ContainsFunc(commits.Imports, func(other *wire.ImportEntry) bool {
			return other.Id == id || !entry.Committing && overlap(other, entry)
		}) {
			return err
		}
		entry.Committing = true
		commits.Imports = append(commits.Imports, &wire.ImportEntry{Id: id, Start: entry.Start, End: entry.End, Indexes: entry.Indexes})
		if err := systable.Put(tx, commitsKey(), commits); err != nil {
			return err
		}
		return systable.Put(tx, entryKey(id), entry)
	})
	return entry, err
}

// decide sets the import's outcome unless it has one, and returns the entry that stands.
func (l statusTable) decide(ctx context.Context, id uint64, outcome wire.ImportEntry_Outcome, at hlc.Timestamp) (*wire.ImportEntry, error) {
	entry, err := l.whileUndecided(ctx, id, func(e *wire.ImportEntry) { e.Outcome, e.Timestamp = outcome, at })
	if err == nil && entry.Outcome != outcome {
		probeLostDecision.Hit()
	}
	return entry, err
}

// whileUndecided edits an entry, new or old, only if it has no outcome.
func (l statusTable) whileUndecided(ctx context.Context, id uint64, edit func(*wire.ImportEntry)) (*wire.ImportEntry, error) {
	return l.update(ctx, id, func(e *wire.ImportEntry) bool { return e.Outcome == wire.ImportEntry_UNDECIDED }, edit)
}

// update is the compare-and-set. It returns the entry that stands.
func (l statusTable) update(ctx context.Context, id uint64, allowed func(*wire.ImportEntry) bool, edit func(*wire.ImportEntry)) (*wire.ImportEntry, error) {
	var entry *wire.ImportEntry
	_, err := l.db.Update(ctx, func(tx *kv.Tx) (err error) {
		if entry, err = decodeEntry(tx.Get(entryKey(id))); err != nil {
			return err
		}
		if entry == nil {
			if err := job.CheckKnown(tx, id); err != nil {
				return err
			}
			entry = &wire.ImportEntry{Version: statusVersion, Id: id}
		}
		if !allowed(entry) {
			return nil
		}
		wasCommitting := entry.Committing && entry.Outcome == wire.ImportEntry_UNDECIDED
		edit(entry)
		if wasCommitting && entry.Outcome != wire.ImportEntry_UNDECIDED {
			if err := endCommit(tx, id); err != nil {
				return err
			}
		}
		return systable.Put(tx, entryKey(id), entry)
	})
	return entry, err
}

func endCommit(tx *kv.Tx, id uint64) error {
	commits, err := lockCommits(tx)
	if err != nil {
		return err
	}
	commits.Imports = slices.DeleteFunc(commits.Imports, func(e *wire.ImportEntry) bool { return e.Id == id })
	return systable.Put(tx, commitsKey(), commits)
}

// Retire deletes a finished job's entry, unless that is undecided. Its ranges have all had the outcome, and a
// backup that meets its rows takes their commit timestamp from those.
func (p *Protocol) Retire(tx *kv.Tx, id uint64) (bool, error) {
	entry, err := decodeEntry(tx.Get(entryKey(id)))
	if err != nil || entry != nil && entry.Outcome == wire.ImportEntry_UNDECIDED {
		return false, err
	}
	return true, tx.Delete(entryKey(id))
}
