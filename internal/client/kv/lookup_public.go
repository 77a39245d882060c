package kv

import (
	"cmp"
	"context"
	"math"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// This file has lookups as other programs ask for them.

var errBadRead = api.Errorf(api.Code_INVALID, "a lookup's read must be sent back as it came")

func queryOf(req *api.LookupRequest) (*wire.IndexQuery, error) {
	q := &wire.IndexQuery{Index: req.Index, AtLeast: []byte(req.AtLeast), Below: []byte(req.Below), Reverse: req.Reverse, Limit: req.Limit, Timestamp: req.AsOf}
	for _, value := range req.Equals {
		q.Equals = append(q.Equals, []byte(value))
	}
	resume, ok := fromText(scopeOf(q), req.After)
	if !ok {
		return nil, api.Errorf(api.Code_INVALID, "after is no place to go on from: send the last page's next as it came, with the same index, values and direction")
	}
	q.Resume = resume
	return q, nil
}

func (db *DB) publicPage(q *wire.IndexQuery, rows []*wire.Row, resume []byte) *api.LookupResponse {
	resp := &api.LookupResponse{Next: db.toText(scopeOf(q), resume)}
	for _, row := range rows {
		resp.Rows = append(resp.Rows, PublicRow(row))
	}
	return resp
}

// LookupFor is LookupPage for another program.
func (db *DB) LookupFor(ctx context.Context, req *api.LookupRequest) (*api.LookupResponse, error) {
	q, err := queryOf(req)
	if err != nil {
		return nil, err
	}
	if req.After != "" && req.AsOf == 0 {
		return nil, api.Errorf(api.Code_INVALID, "a lookup goes on as of its first page's read timestamp, and the request names none")
	}
	if len(req.Pending) > 0 && !req.ForTxn {
		return nil, api.Errorf(api.Code_INVALID, "pending writes go only with for_txn")
	}
	id, err := db.router.ParseStamp(req.Stamp, req.AsOf)
	if err != nil {
		return nil, err
	}
	q.Run = uint64(id)
	page, err := db.LookupPage(ctx, q)
	if err != nil {
		return nil, err
	}
	resp := db.publicPage(q, page.Rows, page.Resume)
	if req.ForTxn {
		if resp, err = db.forTxn(ctx, q, page, req.Pending); err != nil {
			return nil, err
		}
	}
	resp.ReadTimestamp, resp.Stamp = page.Timestamp, db.router.Stamp(run.ID(page.Run))
	return resp, nil
}

// forTxn returns a page as a transaction sees it that its caller keeps, with what that has read as text.
func (db *DB) forTxn(ctx context.Context, q *wire.IndexQuery, page *wire.IndexPage, pending []*api.TxnRequest_Write) (*api.LookupResponse, error) {
	if err := auth.Report(ctx, mayLookUp(db.caller(ctx), page.Index, true)); err != nil {
		return nil, err
	}
	var written writeSet
	for _, w := range pending {
		tagged, err := taggedWrite(w)
		if err == nil {
			err = written.set(tagged)
		}
		if err != nil {
			return nil, err
		}
	}
	found, reads, err := overlay(q, page, &written, cmp.Or(int(q.Limit), math.MaxInt))
	if err != nil {
		return nil, err
	}
	resp := db.publicPage(q, rowsOf(found), page.Resume)
	read, err := wire.EncodeLookupRead(page.Timestamp, reads)
	resp.Read = db.withChecksum(nil, read)
	return resp, err
}

func rowsOf(found []foundRow) (rows []*wire.Row) {
	for _, f := range found {
		rows = append(rows, f.row)
	}
	return rows
}

// addLookups takes the reads that forTxn gave. The text is the caller's to change, so each read is checked as if it had been named.
// moved says that locks may have raised the read timestamp since, which they do only while all reads hold.
func (db *DB) addLookups(ctx context.Context, txn *wire.Txn, reads []string, moved bool) error {
	for _, text := range reads {
		bare, whole := withoutChecksum(nil, text)
		page := wire.DecodeLookupRead(bare)
		if !whole || page == nil {
			return errBadRead
		}
		if page.ReadTimestamp < txn.ReadTimestamp && !moved {
			return api.Errorf(api.Code_INVALID, "a lookup was read as of %d, before the transaction's read timestamp", page.ReadTimestamp)
		}
		for _, read := range page.Reads {
			if err := db.checkLookedUp(ctx, read, true); err != nil {
				return err
			}
		}
		txn.Reads = append(txn.Reads, page.Reads...)
	}
	return nil
}

// checkLookedUp refuses what another program says that a lookup has read, unless its caller may have: entries or, with rows, a user's key.
func (db *DB) checkLookedUp(ctx context.Context, read *wire.Span, rows bool) error {
	if read == nil || keys.RowsOf(read.Span()).Empty() && (!rows || !keys.IsUser(read.Start) || len(read.End) > 0) {
		return errBadRead
	}
	if caller := db.caller(ctx); caller.Remit != nil {
		return auth.Report(ctx, caller.May(auth.Read, read.Span()))
	}
	return nil
}

// LookupFor is one page of Lookup, for another program.
func (tx *Tx) LookupFor(req *api.LookupRequest) (*api.LookupResponse, error) {
	q, err := queryOf(req)
	if err != nil {
		return nil, err
	}
	l := tx.newLookup(q)
	found, _, err := l.next()
	return tx.db.publicPage(q, rowsOf(found), l.query.Resume), err
}
