package kv

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/auth"
)

var resultsRecovered = probe.New("txn_results_recovered")

var errEmpty = api.Errorf(api.Code_INVALID, "the transaction is empty: it needs a write, a condition or a read")

// Exec commits a one-shot transaction on users' keys, in one round trip.
func (db *DB) Exec(ctx context.Context, req *api.TxnRequest) (*api.TxnResponse, error) {
	return db.ExecWithin(ctx, req, 0)
}

// ExecWithin is Exec, but does nothing and fails with [wire.WantsRoom] if its gets return more than room, unless that is zero.
func (db *DB) ExecWithin(ctx context.Context, req *api.TxnRequest, room uint32) (*api.TxnResponse, error) {
	if req == nil {
		return nil, errEmpty
	}
	txn, err := taggedTxn(req)
	if err == nil {
		err = db.addLookups(ctx, txn, req.ReadLookups, req.LockOwner != nil && db.locksLookups())
	}
	if err != nil {
		return nil, err
	}
	readIn, err := db.router.ParseStamp(req.Stamp, req.ReadTimestamp)
	if err != nil {
		return nil, err
	}
	owner := req.LockOwner
	for tries := 1; ; tries++ {
		txn.Room, txn.LockOwner, txn.Claim, txn.Author, txn.Unnamed = 0, 0, nil, nil, false // They are no part of the content that an ID names.
		c, err := db.identify(ctx, req.Id, txn)
		if err != nil {
			return nil, err
		}
		txn.Unnamed = len(txn.Reads) > 0 && readIn == 0 && hasUnnamedReads(ctx)
		if len(txn.Gets) > 0 {
			txn.Room = room
		}
		if c.Since = req.LockOwner.GetSince(); owner != nil {
			txn.LockOwner, txn.Claim = owner.Id, &wire.Claim{}
			setClaim(txn.Claim, owner)
		}
		resp, err := db.commit(ctx, req.Id, c, readIn, db.holdsUpOthers(txn))
		if err == nil {
			done, err := db.results(ctx, db.shownID(req.Id, c.Id), c, resp)
			if err != nil && len(c.Digest) == 0 && backOff(ctx, tries, err) == nil {
				continue // It has written nothing, so its results were not kept.
			}
			return done, err
		}
		if owner != nil && api.HasCode(err, api.Code_CONFLICT) {
			// With a claim, that may be a guess. The caller takes a conflict as proof that no copy can commit (X4).
			// The repeat keeps its age, since it learns of the conflict only when it has its turn.
			owner = nil
			continue
		}
		// Stale reads stay stale, and a caller's own ID stays aborted.
		final := api.HasCode(err, api.Code_CONFLICT) && len(txn.Reads) > 0 || api.HasCode(err, api.Code_ABORTED) && req.Id != ""
		if key := resp.GetHotKey(); final && req.LockOwner == nil && len(key) > 0 {
			db.crowded.add(key)
			db.losers.await(ctx, key, time.Duration(db.router.Time()-txn.ReadTimestamp))
		}
		if final || !mayRunAgain(err) {
			return nil, err
		}
		if err := backOff(ctx, tries, err); err != nil {
			return nil, err
		}
	}
}

// holdsUpOthers reports whether others probably queue for the locks that a thin client's commit gives up.
func (db *DB) holdsUpOthers(txn *wire.Txn) bool {
	return txn.LockOwner != 0 && txn.Small() && slices.ContainsFunc(txn.Writes, func(w *wire.Write) bool { return db.crowded.has(w.Key) })
}

// identify puts a transaction under the caller's own ID or, without one, a new ID.
func (db *DB) identify(ctx context.Context, name string, txn *wire.Txn) (*wire.Commit, error) {
	anchor := db.anchorOf(txn)
	if anchor == nil {
		return nil, errEmpty
	}
	if name == "" {
		c := &wire.Commit{Id: db.newID(anchor), Txn: txn}
		if slices.ContainsFunc(txn.Writes, func(w *wire.Write) bool { return len(txn.Gets) > 0 || w.Kind == wire.Write_ADD }) {
			c.Digest = binary.BigEndian.AppendUint64(nil, nonce())
		}
		return c, nil
	}
	id, err := ownID(name)
	if err != nil {
		return nil, err
	}
	shared, err := db.claim(ctx, id)
	if err != nil {
		return nil, err
	}
	content, err := txn.MarshalVT()
	digest := sha256.Sum256(content)
	return &wire.Commit{Id: id, SharedAnchor: shared, IdsApart: db.caller(ctx).IDs() == auth.OwnIDs, Txn: txn, Digest: digest[:]}, err
}

func (db *DB) anchorOf(txn *wire.Txn) []byte {
	switch {
	case len(txn.Writes) > 0:
		return db.anchor(txn, nil)
	case len(txn.Conditions) > 0:
		return txn.Conditions[0].Key
	case len(txn.Gets) > 0:
		return txn.Gets[0]
	case len(txn.Reads) > 0:
		// A span's bound may be too short or too long for a key.
		if rows := keys.RowsOf(txn.Reads[0].Span()); !rows.Empty() {
			return append(rows.Start, 0)
		}
		if start := txn.Reads[0].Start; checkKey(start) == nil {
			return start
		}
		return keys.User([]byte{0})
	}
	return nil
}

// results returns what a committed transaction got and counted.
func (db *DB) results(ctx context.Context, id string, c *wire.Commit, resp *wire.Response) (*api.TxnResponse, error) {
	txn := c.Txn
	named := slices.Clone(txn.Gets)
	for _, w := range txn.Writes {
		if w.Kind == wire.Write_ADD {
			named = append(named, w.Key)
		}
	}
	rows := resp.Rows
	if len(rows) != len(named) {
		var err error
		if rows, err = db.recoverRows(ctx, c, named, resp.Timestamp); err != nil {
			// Any other code would tell the caller that nothing was applied.
			return nil, &UnknownOutcome{id: id, cause: api.Errorf(api.Code_OUTCOME_UNKNOWN,
				"the transaction committed at %d, but its results could not be read back: %v", resp.Timestamp, err)}
		}
	}
	public := make([]*api.KeyValue, len(rows))
	for i, row := range rows {
		row.Key = named[i]
		if i >= len(txn.Gets) {
			row.Timestamp = resp.Timestamp
		}
		public[i] = PublicRow(row)
	}
	n := len(txn.Gets)
	return &api.TxnResponse{Id: id, Timestamp: resp.Timestamp, Gets: public[:n:n], Counters: public[n:]}, nil
}
