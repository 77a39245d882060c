package kv

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/client/route"
)

// Lookup yields the rows that a query finds in one snapshot, in the index's order. An error ends it.
func (db *DB) Lookup(ctx context.Context, query *wire.IndexQuery) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		for q := query.CloneVT(); ; {
			page, err := db.LookupPage(ctx, q)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
			if len(page.Resume) == 0 || len(page.Rows) == int(q.Limit) {
				return
			}
			q.Resume, q.Timestamp, q.Run, q.Limit = page.Resume, page.Timestamp, page.Run, q.Limit-min(q.Limit, uint32(len(page.Rows)))
		}
	}
}

// Lookup yields the rows that a query finds, with the writes that the transaction made before the loop began. It has then read
// those rows, and the entries as far as it came. So it conflicts with a row that leaves the result, and with one that enters (N4).
func (tx *Tx) Lookup(query *wire.IndexQuery) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		l := tx.newLookup(query)
		for l.left > 0 {
			found, read, err := l.next()
			if err != nil {
				yield(nil, err)
				return
			}
			for _, f := range found {
				if tx.err != nil {
					yield(nil, tx.err)
					return
				}
				l.left--
				if !yield(f.row, nil) || l.left == 0 {
					l.stopAt(read, f.entry)
					return
				}
			}
			if len(l.query.Resume) == 0 {
				return
			}
		}
	}
}

type txLookup struct {
	tx    *Tx
	query *wire.IndexQuery
	left  int
	// written is the transaction's own writes as the loop began.
	written writeSet
}

type foundRow struct {
	entry []byte
	row   *wire.Row
}

func (tx *Tx) newLookup(query *wire.IndexQuery) *txLookup {
	written := writeSet{list: slices.Clone(tx.writes.list), index: maps.Clone(tx.writes.index)}
	return &txLookup{tx: tx, query: query.CloneVT(), left: cmp.Or(int(query.Limit), math.MaxInt), written: written}
}

// next reads one page, all of which counts as read. read is that of its entries.
func (l *txLookup) next() (_ []foundRow, read *wire.Span, _ error) {
	page, err := l.fetch()
	if err != nil {
		return nil, nil, err
	}
	found, reads, err := overlay(l.query, page, &l.written, l.left)
	if l.query.Resume = page.Resume; len(reads) > 0 {
		l.tx.snapshot.reads, read = append(l.tx.snapshot.reads, reads...), reads[0]
	}
	return found, read, err
}

// overlay lays a transaction's writes over a page, and cuts that down to a limit. It returns the rows, and what has been read: first
// the entries that the page has passed, and then the stored rows.
func overlay(q *wire.IndexQuery, page *wire.IndexPage, written *writeSet, limit int) (found []foundRow, reads []*wire.Span, _ error) {
	covered, err := coveredBy(q, page)
	if err != nil || covered.Empty() {
		return nil, nil, err
	}
	rows := slices.DeleteFunc(page.Rows, func(row *wire.Row) bool { return written.find(row.Key) >= 0 })
	for _, w := range written.list {
		if w.Kind == wire.Write_PUT && page.Index.Covers(w.Key) {
			rows = append(rows, writtenRow(w))
		}
	}
	if found, err = inOrder(page.Index, q, rows, covered); len(found) >= limit {
		found, page.Resume = found[:limit], found[limit-1].entry
		covered = upToEntry(covered, page.Resume, q.Reverse)
	}
	reads = append(reads, wire.NewSpan(covered))
	for _, f := range found {
		if written.find(f.row.Key) < 0 {
			reads = append(reads, &wire.Span{Start: bytes.Clone(f.row.Key)})
		}
	}
	return found, reads, err
}

// coveredBy returns the entries that a page has passed.
func coveredBy(q *wire.IndexQuery, page *wire.IndexPage) (span.Span, error) {
	ahead, err := entriesAhead(page.Index, q)
	if len(page.Resume) > 0 {
		ahead = upToEntry(ahead, page.Resume, q.Reverse)
	}
	return ahead, err
}

func upToEntry(s span.Span, entry []byte, reverse bool) span.Span {
	if reverse {
		return span.Span{Start: entry, End: s.End}
	}
	return span.Span{Start: s.Start, End: span.Next(entry)}
}

// inOrder returns those of some rows that a query finds among a span of entries.
func inOrder(x *wire.Index, q *wire.IndexQuery, rows []*wire.Row, within span.Span) (found []foundRow, _ error) {
	for _, row := range rows {
		entry, err := indexing.Append(nil, x, row.Key, row.Value)
		if err != nil {
			return nil, err
		}
		if within.Contains(entry) && indexing.Equals(x, len(q.Equals), row.Value, entry) {
			found = append(found, foundRow{entry, row})
		}
	}
	sortFound(found, q.Reverse)
	return found, nil
}

// stopAt cuts a page's read down to what the loop has passed, unless the transaction has ended meanwhile.
func (l *txLookup) stopAt(read *wire.Span, entry []byte) {
	if l.tx.err == nil {
		passed := upToEntry(read.Span(), entry, l.query.Reverse)
		read.Start, read.End = passed.Start, passed.End
	}
}

// fetch is Tx.read for a page.
func (l *txLookup) fetch() (page *wire.IndexPage, err error) {
	tx, s := l.tx, &l.tx.snapshot
	if err := tx.confirm(); err != nil {
		return nil, err
	}
	err = tx.inOneRun(func() (err error) {
		page, err = l.readPage()
		if err == nil && tx.locksAll() {
			page, err = l.lockRows(page)
		}
		return err
	})
	if api.HasCode(err, api.Code_NOT_COVERED) {
		err = api.Errorf(api.Code_CONFLICT, "the transaction's snapshot cannot be read: %v", err)
	}
	if api.HasCode(err, api.Code_CONFLICT) {
		refreshFailed.Hit()
		noKeys := &wire.Span{Start: keys.Users.End, End: keys.Users.End} // Without a page, the index's are not known.
		if tx.err, s.lost = err, noKeys; page != nil {
			s.lost = wire.NewSpan(page.Index.Rows())
		}
	}
	return page, err
}

// readPage moves the snapshot up to the page's time. If that fails, it still returns the page.
func (l *txLookup) readPage() (*wire.IndexPage, error) {
	tx, s, q := l.tx, &l.tx.snapshot, l.query
	q.InTxn, q.Timestamp, q.Run, q.Limit, q.Fresh = true, s.at, s.stamp(), uint32(min(l.left, lookupPageRows)), nil
	for _, fresh := range s.fresh {
		q.Fresh = append(q.Fresh, wire.NewSpan(fresh))
	}
	if tx.locksAll() {
		tx.ownLocks()
		tx.claim.Several = true
		q.LockOwner, q.Claim = tx.lockOwner, tx.claim.CloneVT()
	}
	page, err := tx.db.LookupPage(tx.ctx, q)
	if err != nil {
		return nil, err
	}
	for _, key := range page.Held {
		tx.scanned = append(tx.scanned, key)
		tx.renewal.add(tx.lockOwner, key)
	}
	return page, tx.moveUp(page.Timestamp)
}

// withRowsForEntries puts the keys of indexes in place of their entries. A time that is fresh for the one is so for the other.
func withRowsForEntries(set span.Set) span.Set {
	spans := slices.Clone(set)
	for i, s := range spans {
		if keys.IsEntry(s.Start) {
			spans[i] = keys.RowsOf(s)
		}
	}
	return span.NewSet(spans...)
}

func (db *DB) pageAtNode(ctx context.Context, q *wire.IndexQuery) (page *wire.IndexPage, err error) {
	if hasPresentTime(ctx) {
		ctx = metadata.AppendToOutgoingContext(ctx, OfPresentHeader, "1")
	}
	err = db.atAnyNode(ctx, func(ctx context.Context, node wire.LookupsClient) (err error) {
		page, err = node.Page(ctx, q)
		return err
	})
	return page, err
}

func (db *DB) refreshAtNode(ctx context.Context, req *wire.RefreshLookup) error {
	return db.atAnyNode(ctx, func(ctx context.Context, node wire.LookupsClient) error {
		_, err := node.Refresh(ctx, req)
		return err
	})
}

// atAnyNode makes a read at one node after another, until one has served it.
func (db *DB) atAnyNode(ctx context.Context, call func(context.Context, wire.LookupsClient) error) error {
	ctx, cancel := db.pageContext(ctx)
	defer cancel()
	round := db.router.Round()
	for tries := 1; ; tries++ {
		conn, err := round.NextWatched(ctx)
		if err == nil {
			err = call(ctx, wire.NewLookupsClient(conn))
		}
		if err == nil {
			return nil
		}
		failure := api.AsError(err)
		if failure.Code == api.Code_OUTCOME_UNKNOWN { // A read has no outcome.
			failure = api.Errorf(api.Code_UNAVAILABLE, "%s", failure.Message)
		}
		if failure.Code != api.Code_UNAVAILABLE && failure.Code != api.Code_OVERLOADED {
			return failure
		}
		if db.router.Closed() || !route.Soon.Wait(ctx, tries) {
			return route.Ended(ctx, failure)
		}
	}
}
