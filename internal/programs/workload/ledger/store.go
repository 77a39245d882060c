// Package ledger generates shipment traffic against any transactional store and checks every answer.
//
// A [Ledger] holds one run's data model and the clients' own record of what they wrote. Every value
// describes itself: it names its shipment, its version and the attempt that wrote it, and its other
// bytes follow from those and the seed. So the record needs only a few bytes for each commit, and
// can still say what every row held at every timestamp.
//
// The package knows nothing of Waybill. A driver implements [Store].
package ledger

import "context"

// Row is a key and its value.
type Row struct {
	Key, Value []byte
	// Timestamp is that of the commit that wrote the row, or zero if the store does not tell.
	Timestamp uint64
}

// Store is the system under test. Its methods are called from many goroutines, and keep none of
// their arguments after they return.
type Store interface {
	// Load writes rows in any way that is fast.
	Load(ctx context.Context, rows []Row) error
	// Get reads one key. An absent key gives a nil Value.
	Get(ctx context.Context, key []byte) (Row, error)
	// Last appends to rows the last n keys that start with prefix, in descending order.
	Last(ctx context.Context, prefix []byte, n int, rows []Row) ([]Row, error)
	// Update runs body in a serializable transaction, again after each conflict, and returns the
	// commit's timestamp if the store has one. Any error but [*Unknown] means nothing was applied.
	Update(ctx context.Context, body func(Txn) error) (uint64, error)
	// Scan is a [Scanner] of the current rows.
	Scan(ctx context.Context, from, to []byte, visit func(Row)) error
}

// Starter is a Store that has its own way to start a request's goroutine, which bounds their number. It fails only once ctx has ended.
type Starter interface {
	Go(ctx context.Context, request func(context.Context)) error
}

// Scanner visits, in order, the rows with keys in [from, to).
type Scanner func(ctx context.Context, from, to []byte, visit func(Row)) error

// Txn is one attempt at a transaction. It may keep its arguments.
type Txn interface {
	// GetForUpdate reads a key that is about to be written. An absent key gives nil.
	GetForUpdate(key []byte) ([]byte, error)
	Put(key, value []byte) error
	Delete(key []byte) error
}

// Unknown is the error of a commit that may or may not have been applied.
type Unknown struct {
	// Settle makes the outcome final and returns it.
	Settle func(ctx context.Context) (committed bool, timestamp uint64, err error)
}

func (*Unknown) Error() string { return "the commit's outcome is unknown" }
