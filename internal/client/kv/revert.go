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

// Undo calls write, in key order, with what gives each key of the span that has changed since to the state that it had
// then. For a row that has not changed, it calls it with nil. It stops at write's first error.
func (db *DB) Undo(ctx context.Context, s span.Span, to hlc.Timestamp, write func(*wire.Write) error) error {
	if to == 0 {
		return api.Errorf(api.Code_INVALID, "a revert needs a time to go back to")
	}
	if err := db.checkCovered(ctx, s, to); err != nil {
		return err
	}
	return compare(db.Scan(ctx, s, ScanOptions{At: to}), db.Scan(ctx, s, ScanOptions{}), write)
}

// WriteAll commits some writes as one transaction, within the time that a page of a scan has.
func (db *DB) WriteAll(ctx context.Context, writes []*wire.Write) (hlc.Timestamp, error) {
	ctx, cancel := db.pageContext(ctx)
	defer cancel()
	return db.Update(ctx, func(tx *Tx) error {
		for _, w := range writes {
			if err := tx.write(w); err != nil {
				return err
			}
		}
		return nil
	})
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
