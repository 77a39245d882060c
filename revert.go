package waybill

import "context"

// Reverted tells what a revert wrote.
type Reverted struct {
	Puts    int `json:"puts"`
	Deletes int `json:"deletes"`
	// Timestamp is that of the last commit, or zero if nothing was written.
	Timestamp Timestamp `json:"timestamp,omitempty"`
}

// Revert gives every key of the span that has changed since to the state that it had then. It writes
// new versions, so history stays and a revert can itself be reverted. Writes made while it runs may
// be kept or undone.
//
// Up to 4 MiB or 20,000 rows of changes are one transaction. More are several, and a failure after
// the first is [ErrOutcomeUnknown]; calling Revert again with the same timestamp finishes the work.
func (db *DB) Revert(ctx context.Context, s Span, to Timestamp) (Reverted, error) {
	return db.revert(ctx, s, to, false)
}

// PreviewRevert returns what Revert would write, and changes nothing.
func (db *DB) PreviewRevert(ctx context.Context, s Span, to Timestamp) (Reverted, error) {
	return db.revert(ctx, s, to, true)
}

func (db *DB) revert(ctx context.Context, s Span, to Timestamp, dryRun bool) (Reverted, error) {
	done, err := db.kv.Revert(ctx, s.tagged(), uint64(to), dryRun)
	return Reverted{Puts: done.Puts, Deletes: done.Deletes, Timestamp: Timestamp(done.At)}, err
}
