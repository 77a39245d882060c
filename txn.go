package waybill

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Txn is a one-shot transaction for [DB.Exec]: conditions, reads and writes that are all known
// beforehand. It is decided where the keys are, so it never conflicts, however hot they are.
//
// Its methods return the Txn, for chaining. It refers to their arguments until Exec returns.
type Txn api.TxnRequest

// NewTxn returns an empty one-shot transaction.
func NewTxn() *Txn { return &Txn{} }

// WithID names the transaction. A repeat then returns the first outcome, also from another process,
// and other content under the same ID fails with [ErrIDReused]. An empty ID fails with [ErrInvalid].
func (t *Txn) WithID(id string) *Txn {
	t.Id = cmp.Or(id, kv.EmptyID)
	return t
}

// IfValue makes the transaction fail with [ErrConditionFailed] unless key holds value.
func (t *Txn) IfValue(key, value []byte) *Txn {
	t.Conditions = append(t.Conditions, &api.TxnRequest_Condition{Key: key, Value: value})
	return t
}

// IfAbsent makes the transaction fail with [ErrConditionFailed] if key exists.
func (t *Txn) IfAbsent(key []byte) *Txn {
	t.Conditions = append(t.Conditions, &api.TxnRequest_Condition{Key: key, Absent: true})
	return t
}

// Get asks for a key as it is just before the transaction's writes.
func (t *Txn) Get(key []byte) *Txn {
	t.Gets = append(t.Gets, key)
	return t
}

// Put sets a key's value.
func (t *Txn) Put(key, value []byte) *Txn {
	return t.write(&api.TxnRequest_Write{Key: key, Value: value})
}

// Delete removes a key, whether or not it exists.
func (t *Txn) Delete(key []byte) *Txn {
	return t.write(&api.TxnRequest_Write{Kind: api.TxnRequest_Write_DELETE, Key: key})
}

// Add adds delta to a counter: a value in decimal digits, or zero if absent. It must be the
// transaction's only write to the key.
func (t *Txn) Add(key []byte, delta int64) *Txn {
	return t.write(&api.TxnRequest_Write{Kind: api.TxnRequest_Write_ADD, Key: key, Delta: delta})
}

func (t *Txn) write(w *api.TxnRequest_Write) *Txn {
	t.Writes = append(t.Writes, w)
	return t
}

// Result is what a committed one-shot transaction returns.
type Result struct {
	ID        string
	Timestamp Timestamp
	// Gets has a row for each Get, and Counters one with the new value for each Add.
	Gets, Counters []Row
}

// Exec commits a one-shot transaction.
func (db *DB) Exec(ctx context.Context, t *Txn) (Result, error) {
	if traced(ctx) {
		return inSpan(ctx, "txn", func(ctx context.Context) (Result, error) { return db.Exec(ctx, t) })
	}
	req := (*api.TxnRequest)(t)
	if req.GetReadTimestamp() != 0 && req.Stamp == "" {
		req = req.CloneVT()
		if req.Stamp = string(db.StampOf(Timestamp(req.ReadTimestamp))); !db.named {
			ctx = kv.WithUnnamedReads(ctx)
		}
	}
	resp, err := db.kv.Exec(ctx, req)
	if err != nil {
		return Result{}, err
	}
	return Result{ID: resp.Id, Timestamp: Timestamp(resp.Timestamp), Gets: resultRows(resp.Gets), Counters: resultRows(resp.Counters)}, nil
}

func resultRows(found []*api.KeyValue) (rows []Row) {
	for _, row := range found {
		rows = append(rows, Row{Key: row.Key, Value: row.Value, Timestamp: Timestamp(row.Timestamp), Deleted: row.Absent})
	}
	return rows
}

// TxnState says what became of a transaction.
type TxnState string

const (
	// TxnCommitted means that the transaction was applied.
	TxnCommitted TxnState = "committed"
	// TxnAborted means that it was not applied and never will be. This includes a failed condition.
	TxnAborted TxnState = "aborted"
	// TxnNotCommitted means that a caller's own ID has no outcome so far. It may still commit.
	TxnNotCommitted TxnState = "not_committed"
	// TxnUnknown is TxnNotCommitted where the cluster lacks some of the last day's outcomes, as after a partial
	// restore. The transaction may have committed by [Outcome.KnownSince].
	TxnUnknown TxnState = "unknown"
)

// Outcome is a transaction's state and, if it committed, when.
type Outcome struct {
	State     TxnState  `json:"state"`
	Timestamp Timestamp `json:"timestamp,omitempty"`
	// KnownSince is set for a caller's own ID with no outcome, if outcomes up to then have expired or were lost.
	KnownSince Timestamp `json:"known_since,omitempty"`
}

// TxnStatus returns the outcome of the transaction with the given ID. If Waybill made the ID, a
// transaction that has not committed is aborted, so that the answer is final. If such a
// transaction may have committed unknown to the cluster, it fails with [ErrTooOld], whose window is what is known.
func (db *DB) TxnStatus(ctx context.Context, id string) (Outcome, error) {
	resp, err := db.kv.Status(ctx, id)
	if err != nil {
		return Outcome{}, err
	}
	return Outcome{TxnState(strings.ToLower(resp.State.String())), Timestamp(resp.Timestamp), Timestamp(resp.KnownSince)}, nil
}

// TxnIDOf returns the ID of the transaction whose outcome err says is unknown, if it does.
func TxnIDOf(err error) (id string, ok bool) {
	unknown, ok := errors.AsType[*kv.UnknownOutcome](err)
	if !ok {
		return "", false
	}
	return unknown.TxnID(), true
}
