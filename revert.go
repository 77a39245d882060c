package waybill

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// A revert with up to so many changes is quicker as a transaction than as an import.
const (
	revertTxnBytes = 4 << 20
	revertTxnRows  = 20_000
)

// Reverted tells what a revert wrote.
type Reverted struct {
	Puts    int `json:"puts"`
	Deletes int `json:"deletes"`
	// Timestamp is that of the commit, or zero if nothing was written.
	Timestamp Timestamp `json:"timestamp,omitempty"`
}

// Revert gives every key of the span that has changed since to the state that it had then, all at one timestamp.
// It writes new versions, so history stays and a revert can itself be reverted. Writes made while it runs may
// be kept or undone. A revert of over 4 MiB or 20,000 rows runs as an import.
func (db *DB) Revert(ctx context.Context, s Span, to Timestamp) (Reverted, error) {
	var done Reverted
	var writes []*wire.Write
	size, tooLarge := 0, errors.New("too large for a transaction")
	err := db.kv.Undo(ctx, s.tagged(), uint64(to), func(w *wire.Write) error {
		if w != nil {
			done.count(w)
			writes, size = append(writes, w), size+len(w.Key)+len(w.Value)
		}
		if size > revertTxnBytes || len(writes) > revertTxnRows || source.Forced(ctx) {
			return tooLarge
		}
		return nil
	})
	switch {
	case errors.Is(err, tooLarge):
		return db.revertByImport(ctx, s, to)
	case err != nil || len(writes) == 0:
		return Reverted{}, err
	}
	at, err := db.kv.WriteAll(ctx, writes)
	done.Timestamp = Timestamp(at)
	return done, revertError(err, to)
}

// PreviewRevert returns what Revert would write, and changes nothing.
func (db *DB) PreviewRevert(ctx context.Context, s Span, to Timestamp) (would Reverted, _ error) {
	err := db.kv.Undo(ctx, s.tagged(), uint64(to), func(w *wire.Write) error {
		if w != nil {
			would.count(w)
		}
		return nil
	})
	return would, err
}

func (r *Reverted) count(w *wire.Write) {
	if w.Kind == wire.Write_DELETE {
		r.Deletes++
	} else {
		r.Puts++
	}
}

func (db *DB) revertByImport(ctx context.Context, s Span, to Timestamp) (Reverted, error) {
	name, opts := "revert to "+to.String(), ImportOptions{OnExisting: ReplaceExisting, Repeatable: true}
	spec := opts.spec(&api.ImportSpec_Input{Name: name, Streamed: true})
	result, err := db.runImport(ctx, spec, opts, func(ctx context.Context, emit emitRows) error {
		batcher := source.NewBatcher(source.Input{Name: name, Emit: emit})
		if err := db.kv.Undo(ctx, s.tagged(), uint64(to), func(w *wire.Write) error {
			switch {
			case w == nil:
				return batcher.KeepAlive()
			case w.Kind == wire.Write_DELETE:
				return batcher.Delete(keys.Bare(w.Key), 0)
			default:
				return batcher.Add(keys.Bare(w.Key), w.Value, 0)
			}
		}); err != nil {
			return err
		}
		return batcher.Flush()
	})
	return Reverted{Puts: int(result.Rows), Deletes: int(result.Deleted), Timestamp: result.Timestamp}, revertError(err, to)
}

// revertError names the timestamp with which to repeat a revert that is in doubt, since a time relative to now will have moved on.
func revertError(err error, to Timestamp) error {
	if api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
		return api.Errorf(api.Code_OUTCOME_UNKNOWN, "the revert applies in full or not at all; to be sure of it, run it again with the timestamp %s: %v", to, err)
	}
	return err
}
