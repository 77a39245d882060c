package waybill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Tx is a serializable transaction. Its reads come from one snapshot, with its own writes on top,
// and the writes stay in the client until it commits. Goroutines may share it, and their calls take turns.
//
// A read that cannot be made consistent with the earlier ones fails with [ErrConflict]. That, or any
// other error but [ErrNotFound], fails every later call too, the commit included.
type Tx kv.Tx

// Update runs fn in a transaction and commits it. It returns the commit's timestamp.
//
// If fn returns an error, nothing is applied and Update returns that error. If its keys are contended, fn runs
// again until ctx ends, so it should have no effects outside tx. It never runs again while an earlier
// run might still commit.
func (db *DB) Update(ctx context.Context, fn func(tx *Tx) error) (Timestamp, error) {
	if traced(ctx) {
		return inSpan(ctx, "update", func(ctx context.Context) (Timestamp, error) { return db.Update(ctx, fn) })
	}
	at, err := db.kv.Update(ctx, inside(fn))
	return stamped(at, outOfTime(ctx, err))
}

// View runs fn in a transaction that only reads, and returns the timestamp of what it saw. As with
// Update, fn may run again, but only a few times however busy the keys are.
func (db *DB) View(ctx context.Context, fn func(tx *Tx) error) (Timestamp, error) {
	if traced(ctx) {
		return inSpan(ctx, "view", func(ctx context.Context) (Timestamp, error) { return db.View(ctx, fn) })
	}
	at, err := db.kv.View(ctx, inside(fn))
	return stamped(at, outOfTime(ctx, err))
}

// outOfTime gives a transaction whose context has ended between two runs the same code as one in a run.
func outOfTime(ctx context.Context, err error) error {
	if err != nil && errors.Is(err, ctx.Err()) && (api.HasCode(err, api.Code_CONFLICT) || api.HasCode(err, api.Code_ABORTED)) {
		return fmt.Errorf("%w: %w", api.Errorf(api.Code_UNAVAILABLE, "the transaction could not run again"), err)
	}
	return err
}

func inside(fn func(*Tx) error) func(*kv.Tx) error {
	return func(tx *kv.Tx) error {
		if fn == nil {
			return api.Errorf(api.Code_INVALID, "the transaction's function is nil")
		}
		return fn((*Tx)(tx))
	}
}

// Begin starts a transaction whose calls all run under ctx. End it with Commit or Rollback.
func (db *DB) Begin(ctx context.Context) *Tx { return (*Tx)(db.kv.BeginByHand(ctx)) }

// Put sets one key's value, and returns the commit's timestamp.
func (db *DB) Put(ctx context.Context, key, value []byte) (Timestamp, error) {
	if traced(ctx) {
		return inSpan(ctx, "put", func(ctx context.Context) (Timestamp, error) { return db.Put(ctx, key, value) })
	}
	return stamped(db.kv.Put(ctx, keys.User(key), bytes.Clone(value)))
}

// Delete removes one key, whether or not it exists, and returns the commit's timestamp.
func (db *DB) Delete(ctx context.Context, key []byte) (Timestamp, error) {
	if traced(ctx) {
		return inSpan(ctx, "delete", func(ctx context.Context) (Timestamp, error) { return db.Delete(ctx, key) })
	}
	return stamped(db.kv.Delete(ctx, keys.User(key)))
}

func (tx *Tx) inner() *kv.Tx { return (*kv.Tx)(tx) }

// Get returns a key's value, or [ErrNotFound]. An absent key counts as read too.
//
// Once [DB.Update] has found the key contended, it may return what another transaction is still committing, as
// [Tx.GetForUpdate] may.
func (tx *Tx) Get(key []byte) ([]byte, error) {
	return kv.Read(tx.inner(), (*kv.Tx).Value, keys.User(key))
}

// GetForUpdate is Get for a key that the transaction is going to write. Transactions that read a hot
// key this way take turns instead of conflicting. It is never needed for correctness.
//
// In [DB.Update], it may return what another transaction is still committing.
// Nothing comes out of Update until that has committed. If it does not, the run is thrown away.
func (tx *Tx) GetForUpdate(key []byte) ([]byte, error) {
	return kv.Read(tx.inner(), (*kv.Tx).ValueForUpdate, keys.User(key))
}

// GetRow is like Get, but also tells when the value was written.
func (tx *Tx) GetRow(key []byte) (Row, error) {
	return ownRow(kv.Read(tx.inner(), (*kv.Tx).Get, keys.User(key)))
}

// GetRowForUpdate is like GetForUpdate, but also tells when the value was written, and so waits until it has been.
func (tx *Tx) GetRowForUpdate(key []byte) (Row, error) {
	return ownRow(kv.Read(tx.inner(), (*kv.Tx).GetForUpdate, keys.User(key)))
}

// GetMany reads keys in parallel, usually in one round trip. It returns a row for each, in the same
// order. An absent key's is marked as deleted.
func (tx *Tx) GetMany(keys [][]byte) ([]Row, error) {
	return ownRows(kv.Read(tx.inner(), (*kv.Tx).GetMany, userKeys(keys)))
}

// GetManyForUpdate is GetMany for keys that the transaction is going to write. See [Tx.GetForUpdate].
func (tx *Tx) GetManyForUpdate(keys [][]byte) ([]Row, error) {
	return ownRows(kv.Read(tx.inner(), (*kv.Tx).GetManyForUpdate, userKeys(keys)))
}

// Scan streams a span's rows, with the writes that the transaction made before the loop began. If it
// stops early, by a limit or a break, only the keys that it passed can cause a conflict.
func (tx *Tx) Scan(s Span, opts ...ScanOption) iter.Seq2[Row, error] {
	return scannedRows(tx.inner().ReadEach(tx.inner().Scan(s.tagged(), scanOptions(0, opts))), opts)
}

// Put sets a key's value.
func (tx *Tx) Put(key, value []byte) error {
	return tx.inner().Write(func() error { return tx.inner().Put(keys.User(key), bytes.Clone(value)) })
}

// Delete removes a key, whether or not it exists.
func (tx *Tx) Delete(key []byte) error {
	return tx.inner().Write(func() error { return tx.inner().Delete(keys.User(key)) })
}

// Add adds delta to a counter: a value in decimal digits, or zero if absent. It does not read the key, so any
// number of transactions add to it at once, and none conflicts with another. A value that is no 64-bit integer,
// or a sum that overflows, fails the whole transaction with [ErrInvalid].
//
// A later read of the key in the same transaction sees the sum, and contends for the key like any other.
func (tx *Tx) Add(key []byte, delta int64) error {
	return tx.inner().Write(func() error { return tx.inner().Add(keys.User(key), delta) })
}

// Commit ends a transaction from [DB.Begin] and returns its timestamp. After [ErrConflict] or
// [ErrAborted] nothing was applied, and a new transaction may succeed. Inside [DB.Update] or [DB.View] it
// fails with [ErrInvalid], and so does the transaction.
func (tx *Tx) Commit() (at Timestamp, err error) {
	tx.inner().InTurn(func() { at, err = stamped(tx.inner().Commit()) })
	return at, err
}

// Rollback ends a transaction from [DB.Begin] without applying it. After Commit it does nothing.
func (tx *Tx) Rollback() { tx.inner().InTurn(tx.inner().Rollback) }

// ID returns the transaction's ID for [DB.TxnStatus]. It is empty until the first write.
func (tx *Tx) ID() (id string) {
	tx.inner().InTurn(func() { id = tx.inner().ID() })
	return id
}

// ReadTimestamp returns the timestamp at which all reads so far hold. It is zero before the first
// read, and a later one may raise it.
func (tx *Tx) ReadTimestamp() (at Timestamp) {
	tx.inner().InTurn(func() { at = Timestamp(tx.inner().ReadTimestamp()) })
	return at
}

// ownRow is userRow for a row whose key the transaction still holds among its reads.
func ownRow(found *wire.Row, err error) (Row, error) {
	row, err := userRow(found, err)
	row.Key = bytes.Clone(row.Key)
	return row, err
}

func ownRows(found []*wire.Row, err error) ([]Row, error) {
	rows, err := userRowList(found, err)
	for i := range rows {
		rows[i].Key = bytes.Clone(rows[i].Key)
	}
	return rows, err
}
