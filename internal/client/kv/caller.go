package kv

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// caller returns whom a node acts for. A client acts for itself, and its nodes know who that is.
func (db *DB) caller(ctx context.Context) auth.Caller {
	if db.router.Node() == nil {
		return auth.Caller{}
	}
	return auth.CallerOf(ctx)
}

// sign makes the caller the author of a node's commit on users' keys, or under its own ID (W1).
func (db *DB) sign(ctx context.Context, txn *wire.Txn, ownID string) {
	if ownID != "" || len(txn.Writes) > 0 && isUser(txn.Writes[0].Key) {
		txn.Author = []byte(db.caller(ctx).Name)
	}
}

// claim moves a limited caller's own ID into its space, and refuses it an ID that was generated for others' keys (W2).
// It returns the anchor that it has moved the ID from, if any.
func (db *DB) claim(ctx context.Context, id *wire.TxnID) (shared []byte, err error) {
	caller := db.caller(ctx)
	if id.Born == 0 && len(db.router.IDSpace())+len(caller.IDSpace()) > 0 {
		shared = bytes.Clone(id.Anchor)
		keys.InIDSpace(id.Anchor, db.router.IDSpace())
		keys.InIDSpace(id.Anchor, caller.IDSpace())
	}
	return shared, auth.Report(ctx, caller.May(auth.Nobody, span.Span{Start: id.Anchor}))
}
