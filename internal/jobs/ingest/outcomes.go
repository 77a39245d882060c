package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// Outcomes returns, in order of ID, the status table's entries that have changed after a time, as they are now. It also
// returns the time of that reading, from which a later call goes on.
func (p *Protocol) Outcomes(ctx context.Context, since hlc.Timestamp) (_ []*chainpb.Outcome, asOf hlc.Timestamp, err error) {
	if err := p.reviewRunning(ctx); err != nil {
		return nil, 0, err
	}
	table, asOf := keys.Table(statusTableName), since
	err = p.router.Each(ctx, table, 1, func(span.Span) *wire.Request { return &wire.Request{Observe: &wire.Observe{}} },
		func(_ span.Span, resp *wire.Response) error {
			asOf = max(asOf, resp.Timestamp)
			return nil
		})
	if err == nil {
		err = p.reviewRunning(ctx) // A decision that has come meanwhile could be taken back in another run.
	}
	if err != nil {
		return nil, 0, err
	}
	found := outcomes{}
	if since != 0 {
		err = found.addChanges(ctx, p.statuses.db, feed.Options{Span: table, Since: since, Until: asOf})
	}
	// The cluster keeps its own tables' history for an hour at most.
	if since == 0 || api.HasCode(err, api.Code_NOT_COVERED) {
		err = found.addScan(ctx, p.statuses.db, table, since, asOf)
	}
	return slices.SortedFunc(maps.Values(found), func(a, b *chainpb.Outcome) int { return cmp.Compare(a.Import, b.Import) }), asOf, err
}

// NoteUndone has the backups say that a recovery has reverted a committed import's rows.
func (p *Protocol) NoteUndone(ctx context.Context, id uint64) error {
	_, err := p.statuses.update(ctx, id, func(e *wire.ImportEntry) bool { return e.Outcome == wire.ImportEntry_COMMITTED }, func(e *wire.ImportEntry) { e.Undone = true })
	return err
}

type outcomes map[uint64]*chainpb.Outcome

func (o outcomes) addChanges(ctx context.Context, db *kv.DB, period feed.Options) error {
	for batch, err := range feed.Read(ctx, db, period) {
		for _, v := range batch.Versions {
			if !v.Deleted { // or else the import was retired
				err = cmp.Or(err, o.add(v.Value, v.Timestamp))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o outcomes) addScan(ctx context.Context, db *kv.DB, table span.Span, since, asOf hlc.Timestamp) error {
	for row, err := range db.Scan(ctx, table, kv.ScanOptions{At: asOf}) {
		if err == nil && row.Timestamp > since {
			err = o.add(row.Value, row.Timestamp)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// add takes a version of an entry. The one that aborts an import is its last.
func (o outcomes) add(value []byte, written hlc.Timestamp) error {
	entry, err := systable.Unmarshal[wire.ImportEntry](value, statusVersion)
	if err != nil {
		return err
	}
	outcome := &chainpb.Outcome{Import: entry.Id, Committed: entry.Timestamp, Restore: entry.OnExisting == wire.ImportStep_RESERVE, Undone: entry.Undone}
	switch entry.Outcome {
	case wire.ImportEntry_ABORTED:
		outcome.Aborted = &written
	case wire.ImportEntry_UNDECIDED:
		outcome.Aborted = new(uint64)
	default:
	}
	outcome.Partial, outcome.OwnIds = len(entry.Lost) > 0, spanOf(entry).Overlaps(keys.Txns)
	// How many rows a committed import skipped is known a little later.
	if counting := entry.Timestamp != 0 && entry.OnExisting.Skips() && !entry.Counted; entry.Rows != nil && !counting && !outcome.Partial {
		outcome.Rows = new(*entry.Rows - entry.Skipped)
	}
	o[entry.Id] = outcome
	return nil
}
