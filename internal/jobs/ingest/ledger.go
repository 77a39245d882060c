package ingest

import (
	"context"
	"encoding/binary"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	ledgerTable   = "import"
	ledgerVersion = 1
)

// ledger is the system table that holds each import's span and its one outcome.
type ledger struct{ db *kv.DB }

func entryKey(id uint64) []byte {
	return keys.System(ledgerTable, binary.BigEndian.AppendUint64(nil, id))
}

func decodeEntry(row *wire.Row, readErr error) (*wire.ImportEntry, error) {
	return systable.Decode[wire.ImportEntry](row, readErr, ledgerVersion)
}

func spanOf(entry *wire.ImportEntry) span.Span { return span.Span{Start: entry.Start, End: entry.End} }

func errAborted(id uint64) error { return api.Errorf(api.Code_ABORTED, "job %d was aborted", id) }

// open enters an undecided import, unless it is there already. It returns a time at which that was undecided.
func (l ledger) open(ctx context.Context, id uint64, s span.Span, rule wire.ImportStep_OnExisting) (hlc.Timestamp, error) {
	return l.db.Update(ctx, func(tx *kv.Tx) error {
		entry, err := decodeEntry(tx.Get(entryKey(id)))
		switch {
		case err != nil:
			return err
		case entry == nil:
			return systable.Put(tx, entryKey(id), &wire.ImportEntry{Version: ledgerVersion, Id: id, Start: s.Start, End: s.End, OnExisting: rule})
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

// decidedBy returns a time at or above that of an import's decision, which must have been made.
func (l ledger) decidedBy(ctx context.Context, id uint64) (hlc.Timestamp, error) {
	row, err := l.db.Get(ctx, entryKey(id), 0)
	return row.GetTimestamp(), err
}

// lock marks an import as committing, unless it is decided or overlaps another that is committing. It returns
// the entry that stands. Two imports that were both promised in some ranges would wait for each other.
func (l ledger) lock(ctx context.Context, id uint64) (*wire.ImportEntry, error) {
	var entry *wire.ImportEntry
	_, err := l.db.Update(ctx, func(tx *kv.Tx) (err error) {
		if entry, err = decodeEntry(tx.Get(entryKey(id))); err != nil {
			return err
		}
		if entry == nil {
			return api.Errorf(api.Code_NOT_FOUND, "job %d has not begun to ingest", id)
		}
		if entry.Committing || entry.Outcome != wire.ImportEntry_UNDECIDED {
			return nil
		}
		for row, err := range tx.Scan(keys.Table(ledgerTable), kv.ScanOptions{}) {
			other, err := decodeEntry(row, err)
			if err != nil || other.Committing && other.Outcome == wire.ImportEntry_UNDECIDED && spanOf(other).Overlaps(spanOf(entry)) {
				return err
			}
		}
		entry.Committing = true
		return systable.Put(tx, entryKey(id), entry)
	})
	return entry, err
}

// decide sets the import's outcome unless it has one, and returns the entry that stands.
func (l ledger) decide(ctx context.Context, id uint64, outcome wire.ImportEntry_Outcome, at hlc.Timestamp) (*wire.ImportEntry, error) {
	entry, err := l.whileUndecided(ctx, id, func(e *wire.ImportEntry) { e.Outcome, e.Timestamp = outcome, at })
	if err == nil && entry.Outcome != outcome {
		probeLostDecision.Hit()
	}
	return entry, err
}

// whileUndecided edits an entry, new or old, only if it has no outcome.
func (l ledger) whileUndecided(ctx context.Context, id uint64, edit func(*wire.ImportEntry)) (*wire.ImportEntry, error) {
	return l.update(ctx, id, func(e *wire.ImportEntry) bool { return e.Outcome == wire.ImportEntry_UNDECIDED }, edit)
}

// update is the compare-and-set. It returns the entry that stands.
func (l ledger) update(ctx context.Context, id uint64, allowed func(*wire.ImportEntry) bool, edit func(*wire.ImportEntry)) (*wire.ImportEntry, error) {
	var entry *wire.ImportEntry
	_, err := l.db.Update(ctx, func(tx *kv.Tx) (err error) {
		if entry, err = decodeEntry(tx.Get(entryKey(id))); err != nil {
			return err
		}
		if entry == nil {
			entry = &wire.ImportEntry{Version: ledgerVersion, Id: id}
		}
		if !allowed(entry) {
			return nil
		}
		edit(entry)
		return systable.Put(tx, entryKey(id), entry)
	})
	return entry, err
}

// Outcomes reads the ledger as it is now. It maps every import that has begun to its commit
// timestamp, which is zero if it is undecided or aborted.
func (p *Protocol) Outcomes(ctx context.Context) (map[uint64]hlc.Timestamp, error) {
	outcomes := map[uint64]hlc.Timestamp{}
	for row, err := range p.ledger.db.Scan(ctx, keys.Table(ledgerTable), kv.ScanOptions{}) {
		entry, err := decodeEntry(row, err)
		if err != nil {
			return nil, err
		}
		outcomes[entry.Id] = entry.Timestamp
	}
	return outcomes, nil
}
