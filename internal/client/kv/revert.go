package kv

import (
	"bytes"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A revert commits once it has gathered this much.
const (
	revertBatchBytes = 4 << 20
	revertBatchRows  = 20_000
)

// Reverted counts what a revert wrote, or would write.
type Reverted struct {
	Puts, Deletes int
	// At is the timestamp of the last commit, or zero if there was none.
	At hlc.Timestamp
}

// Revert gives each key of the span that has changed since to the state that it had then, by writing
// new versions. A small revert is one transaction. A large one is several, and if it fails after the
// first, the error is OUTCOME_UNKNOWN; running it again with the same timestamp completes it.
func (db *DB) Revert(ctx context.Context, s span.Span, to hlc.Timestamp, dryRun bool) (Reverted, error) {
	if to == 0 {
		return Reverted{}, api.Errorf(api.Code_INVALID, "a revert needs a time to go back to")
	}
	if err := db.checkCovered(ctx, s, to); err != nil {
		return Reverted{}, err
	}
	r := reverter{db: db, dryRun: dryRun}
	err := r.run(ctx, db.Scan(ctx, s, ScanOptions{At: to}), db.Scan(ctx, s, ScanOptions{}))
	if api.HasCode(err, api.Code_NOT_COVERED) && r.done.At != 0 {
		return r.done, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the revert stopped part-way, since its time has left the history meanwhile; "+
			"revert to a later time, or restore from a backup: %v", err)
	}
	if err != nil && r.done.At != 0 || api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
		err = api.Errorf(api.Code_OUTCOME_UNKNOWN, "the revert may have stopped part-way; to finish it, run it again with the timestamp %d "+
			"(a time relative to now has moved on): %v", to, err)
	}
	return r.done, err
}

// checkCovered asks each range of a span whether it still has a time, since they give up history at different moments.
func (db *DB) checkCovered(ctx context.Context, s span.Span, at hlc.Timestamp) error {
	c, err := newCursor(s, ScanOptions{Limit: 1})
	for err == nil && !c.done() {
		var resp *wire.Response
		if resp, err = db.page(ctx, c.request(at, 0)); err == nil {
			c.rest.Start = resp.Bound
		}
	}
	return err
}

type reverter struct {
	db     *DB
	dryRun bool
	batch  []*wire.Write
	bytes  int
	done   Reverted
}

func (r *reverter) run(ctx context.Context, then, now iter.Seq2[*wire.Row, error]) error {
	nextThen, stopThen := iter.Pull2(then)
	defer stopThen()
	nextNow, stopNow := iter.Pull2(now)
	defer stopNow()

	old, err, _ := nextThen()
	if err != nil {
		return err
	}
	cur, err, _ := nextNow()
	for err == nil && (old != nil || cur != nil) {
		var undo *wire.Write
		switch {
		case old == nil || cur != nil && bytes.Compare(cur.Key, old.Key) < 0:
			undo = &wire.Write{Key: cur.Key, Kind: wire.Write_DELETE}
			cur, err, _ = nextNow()
		case cur != nil && bytes.Equal(cur.Key, old.Key):
			if !bytes.Equal(cur.Value, old.Value) {
				undo = &wire.Write{Key: old.Key, Value: old.Value}
			}
			if cur, err, _ = nextNow(); err == nil {
				old, err, _ = nextThen()
			}
		default:
			undo = &wire.Write{Key: old.Key, Value: old.Value}
			old, err, _ = nextThen()
		}
		if err == nil && undo != nil {
			err = r.add(ctx, undo)
		}
	}
	if err != nil {
		return err
	}
	return r.flush(ctx)
}

func (r *reverter) add(ctx context.Context, w *wire.Write) error {
	if w.Kind == wire.Write_DELETE {
		r.done.Deletes++
	} else {
		r.done.Puts++
	}
	if r.dryRun {
		return nil
	}
	r.batch, r.bytes = append(r.batch, w), r.bytes+rowBytes(w.Key, w.Value)
	if len(r.batch) < revertBatchRows && r.bytes < revertBatchBytes {
		return nil
	}
	return r.flush(ctx)
}

func (r *reverter) flush(ctx context.Context) error {
	if len(r.batch) == 0 {
		return nil
	}
	ctx, cancel := r.db.pageContext(ctx)
	defer cancel()
	at, err := r.db.Update(ctx, func(tx *Tx) error {
		for _, w := range r.batch {
			if err := tx.write(w); err != nil {
				return err
			}
		}
		return nil
	})
	r.batch, r.bytes, r.done.At = nil, 0, max(r.done.At, at)
	return err
}
