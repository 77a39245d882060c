package waybill

import (
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// A revert with up to so many changes is quicker as a transaction than as an import.
const (
	revertTxnBytes = 4 << 20
	revertTxnRows  = 20_000
	// The index entries of fewer rows than this are within a transaction's limits, however long.
	revertFewRows = 256
)

// Reverted tells what a revert wrote.
type Reverted struct {
	Puts    int `json:"puts"`
	Deletes int `json:"deletes"`
	// Timestamp is that of the commit, or zero if nothing was written.
	Timestamp Timestamp `json:"timestamp,omitempty"`
}

// RevertOption changes which times a revert takes.
type RevertOption int

// RevertUnproven takes a time from before a stop of all nodes, or a recovery of the keys. If disks were put back or writes
// lost then, the span gets the state that the cluster has now for that time, which it may never have had.
const RevertUnproven RevertOption = 1

// Revert gives every key of the span that has changed since to the state that it had then, all at one timestamp.
// It is serializable: at that timestamp the span is exactly as it was then, whatever is written meanwhile. It writes new
// versions, so history stays and a revert can itself be reverted.
//
// Up to 4 MiB and 20,000 rows of changes are a transaction, which fails with [ErrConflict] if other writers keep getting
// ahead of it. A larger revert is an import, as is one whose index entries are too many,
// and until that is decided, writes to the span fail with [ErrSpanBusy].
//
// It fails with [ErrNotCovered] if all nodes have been down since that time, or the keys were recovered: see [RevertUnproven].
func (db *DB) Revert(ctx context.Context, s Span, to Timestamp, options ...RevertOption) (Reverted, error) {
	pinned, err := db.proveRevert(ctx, s, to, options)
	if err != nil {
		return Reverted{}, err
	}
	tooLarge := errors.New("too large for a transaction")
	many := false
	writes, at, err := db.kv.Revert(pinned, s.tagged(), uint64(to), func(rows, bytes int) error {
		many = rows >= revertFewRows
		if bytes > revertTxnBytes || rows > revertTxnRows || source.Forced(ctx) {
			return tooLarge
		}
		return nil
	})
	switch {
	// Only the node knows how much the rows' indexes add to the commit. If it has refused a row instead, so will the import.
	case errors.Is(err, tooLarge), many && api.HasCode(err, api.Code_INVALID):
		return db.revertByImport(ctx, s, to)
	case err != nil || len(writes) == 0:
		return Reverted{}, revertError(err, to)
	}
	done := Reverted{Timestamp: Timestamp(at)}
	for _, w := range writes {
		done.count(w)
	}
	return done, nil
}

// PreviewRevert returns what Revert would write, and changes nothing.
func (db *DB) PreviewRevert(ctx context.Context, s Span, to Timestamp, options ...RevertOption) (would Reverted, _ error) {
	pinned, err := db.proveRevert(ctx, s, to, options)
	if err != nil {
		return Reverted{}, err
	}
	err = db.kv.Undo(pinned, s.tagged(), uint64(to), 0, func(w *wire.Write) error {
		if w != nil {
			would.count(w)
		}
		return nil
	})
	return would, err
}

// proveRevert returns a context whose reads as of to give the state that the span had then, or fail.
func (db *DB) proveRevert(ctx context.Context, s Span, to Timestamp, options []RevertOption) (context.Context, error) {
	if slices.Contains(options, RevertUnproven) {
		return ctx, nil
	}
	given, _ := db.given.find(to)
	proven, err := db.kv.ProveTime(ctx, s.tagged(), uint64(to), given)
	return route.WithPin(ctx, route.NewPin(proven)), err
}

func (r *Reverted) count(w *wire.Write) {
	if w.Kind == wire.Write_DELETE {
		r.Deletes++
	} else {
		r.Puts++
	}
}

func (db *DB) revertByImport(ctx context.Context, s Span, to Timestamp) (Reverted, error) {
	spec := &api.ImportSpec{Revert: &api.ImportSpec_Revert{Keys: s.importKeys(), To: uint64(to)}}
	result, err := db.runImport(ctx, spec, ImportOptions{}, nil)
	return Reverted{Puts: int(result.Rows), Deletes: int(result.Deleted), Timestamp: result.Timestamp}, revertError(err, to)
}

// revertError names the timestamp with which to repeat a revert that is in doubt, since a time relative to now will have moved on.
func revertError(err error, to Timestamp) error {
	if api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
		return api.Errorf(api.Code_OUTCOME_UNKNOWN, "the revert applies in full or not at all; to be sure of it, run it again with the timestamp %s: %v", to, err)
	}
	return err
}
