package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/run"
)

var errTimeUp = fmt.Errorf("%w: %w", api.Errorf(api.Code_UNAVAILABLE, "the commit was not sent"), context.DeadlineExceeded)

// UnknownOutcome is the error of a transaction that may or may not have committed.
type UnknownOutcome struct {
	id    string
	cause error
}

// TxnID returns the ID under which the outcome can be asked for.
func (e *UnknownOutcome) TxnID() string { return e.id }

func (e *UnknownOutcome) Error() string {
	return fmt.Sprintf("%v; ask for the status of transaction %s", e.cause, e.id)
}

func (e *UnknownOutcome) Unwrap() error { return e.cause }

// Put sets one key's value.
func (db *DB) Put(ctx context.Context, key, value []byte) (hlc.Timestamp, error) {
	return db.Update(ctx, func(tx *Tx) error { return tx.Put(key, value) })
}

// Delete removes one key, whether or not it exists.
func (db *DB) Delete(ctx context.Context, key []byte) (hlc.Timestamp, error) {
	return db.Update(ctx, func(tx *Tx) error { return tx.Delete(key) })
}

// commit sends a transaction. ownID is the caller's name for it, if it has one.
func (db *DB) commit(ctx context.Context, ownID string, c *wire.Commit, readIn run.ID, urgent bool) (*wire.Response, error) {
	db.sign(ctx, c.Txn, ownID)
	if err := cmp.Or(checkTxnBytes(c.Txn.Bytes()), api.CheckTxnRows(c.Txn.Rows())); err != nil {
		return nil, err
	}
	if ctx.Err() == nil && !pace.InTime(ctx) { // Its timer is late.
		return nil, errTimeUp
	}
	resp, err := db.router.SendCommit(ctx, c, readIn, urgent)
	if key := resp.GetHotKey(); len(key) > 0 {
		db.hot.add(key)
	}
	if api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
		if errors.Is(ctx.Err(), context.Canceled) && (c.Txn.Rows() > 1 || ownID != "") { // It may be waiting in another range.
			gone := &wire.Unlock{LockOwner: c.Ticket(), Gone: true}
			go db.unlock(context.WithoutCancel(ctx), [][]byte{bytes.Clone(c.Id.Anchor)}, gone, false) //nolint:errcheck // The wait also ends by itself.
		}
		return nil, &UnknownOutcome{id: db.shownID(ownID, c.Id), cause: err}
	}
	return resp, err
}

func (db *DB) shownID(ownID string, id *wire.TxnID) string {
	if ownID != "" {
		return ownID
	}
	return formatID(id, db.router.Cluster())
}
