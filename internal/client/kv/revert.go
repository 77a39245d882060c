package kv

import (
	"bytes"
	"context"
	"iter"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
)

// A revert yields to its span's writers once it has lost so many runs, and tried for so long. The later runs lock the span.
const revertRuns, revertPatience = 12, time.Minute

// Undo calls write, in key order, with what gives each key of the span that has changed between to and from the state that it had
// at to. A from of zero is the present. For a row that has not changed, it calls write with nil. It stops at write's first error.
func (db *DB) Undo(ctx context.Context, s span.Span, to, from hlc.Timestamp, write func(*wire.Write) error) error {
	if err := db.checkCovered(ctx, s, to); err != nil {
		return err
	}
	return compare(db.Scan(ctx, s, ScanOptions{At: to}), db.Scan(ctx, s, ScanOptions{At: from}), write)
}

// Revert commits what [DB.Undo] finds, in a transaction that has read the whole span, and returns those writes. It gives up with
// fits' error, which is told of their number and bytes so far.
func (db *DB) Revert(ctx context.Context, s span.Span, to hlc.Timestamp, fits func(rows, bytes int) error) (writes []*wire.Write, at hlc.Timestamp, err error) {
	if err := db.checkCovered(ctx, s, to); err != nil {
		return nil, 0, err
	}
	ctx, moved, cancel := db.whileMoving(ctx)
	defer cancel()
	runs, began := 0, time.Now()
	at, err = db.Update(ctx, func(tx *Tx) error {
		runs++
		if runs > revertRuns && time.Since(began) > revertPatience {
			return api.Errorf(api.Code_CONFLICT, "the span was written during each of %d tries, and nothing was reverted; stop its writers, or revert fewer keys", runs-1)
		}
		writes = nil
		size := 0
		return compare(db.Scan(ctx, s, ScanOptions{At: to}), tx.Scan(s, ScanOptions{}), func(w *wire.Write) error {
			moved()
			if w == nil {
				return nil
			}
			writes, size = append(writes, w), size+len(w.Key)+len(w.Value)
			if err := fits(len(writes), size); err != nil {
				return err
			}
			return tx.write(w)
		})
	})
	return writes, at, err
}

// ProveTime fails unless the state that a span has for a time is the one that it had then. given is the run that gave the time, or
// zero if that is unknown. It returns the run in which this holds, to which the reads as of the time must be pinned.
func (db *DB) ProveTime(ctx context.Context, s span.Span, at hlc.Timestamp, given run.ID) (run.ID, error) {
	if err := checkSpan(s); err != nil || s.Empty() || at == 0 {
		return 0, err
	}
	asking, moved, cancel := db.whileMoving(route.WithPin(ctx, route.NewPin(given)))
	defer cancel()
	// A range judges the time of an empty refresh as that of a transaction which reads on.
	ask := func(span.Span) *wire.Request {
		return &wire.Request{Refresh: &wire.Refresh{From: at, To: at}, Run: uint64(given)}
	}
	proven, err := db.router.RunOf(asking, func(ctx context.Context) error {
		return db.router.Each(ctx, s, 1, ask, func(span.Span, *wire.Response) error {
			moved()
			return nil
		})
	})
	if !api.HasCode(err, api.Code_NOT_COVERED) && !api.HasCode(err, api.Code_CONFLICT) {
		return proven, err
	}
	// Taking the risk is no way on if the time cannot be read at all.
	if err := db.checkCovered(ctx, s, at); err != nil {
		return 0, err
	}
	return 0, api.Errorf(api.Code_NOT_COVERED, "the time %s is not proven: all nodes have been down since, or some of these keys were recovered, "+
		"so the cluster may lack writes from before then. If it has lost none, or you want the state that it has now for that time, "+
		"revert with --unproven (in Go, RevertUnproven)", hlc.Format(at))
}

// whileMoving returns a context that ends once moved has not been called for the time that a page of a scan has.
func (db *DB) whileMoving(ctx context.Context) (_ context.Context, moved, cancel func()) {
	if db.PageTimeout == 0 {
		return ctx, func() {}, func() {}
	}
	ctx, end := context.WithCancelCause(ctx)
	stalled := time.AfterFunc(db.PageTimeout, func() { end(context.DeadlineExceeded) })
	return ctx, func() { stalled.Reset(db.PageTimeout) }, func() {
		stalled.Stop()
		end(nil)
	}
}

// checkCovered asks each range of a span whether it still has a time, since they give up history at different moments.
func (db *DB) checkCovered(ctx context.Context, s span.Span, at hlc.Timestamp) error {
	if at == 0 {
		return api.Errorf(api.Code_INVALID, "a revert needs a time to go back to")
	}
	c, err := newCursor(s, ScanOptions{Limit: 1})
	for err == nil && !c.done() {
		var resp *wire.Response
		if resp, err = db.page(ctx, c.request(at, 0)); err == nil {
			c.rest.Start = resp.Bound
		}
	}
	return err
}

func compare(then, now iter.Seq2[*wire.Row, error], write func(*wire.Write) error) error {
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
		if err == nil {
			err = write(undo)
		}
	}
	return err
}
