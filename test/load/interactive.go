package load

import (
	"context"
	"errors"
	"strconv"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// exactRuns is how many runs of a transaction are fresh whatever the clocks say (docs/reference/go.md).
const exactRuns = 4

// run is one run of an interactive transaction.
type run struct {
	*client
	tx *waybill.Tx
	op *history.Op
}

// transact records each run of body as an Op. All but the last have applied nothing.
func (c *client) transact(name string, retry func(func(*waybill.Tx) error) (waybill.Timestamp, error), body func(run) error) {
	var op *history.Op
	runs, called := 0, c.recorder.Time()
	at, err := retry(func(tx *waybill.Tx) error {
		if op != nil {
			c.end(op, 0, waybill.ErrConflict)
		}
		runs++
		op = c.recorder.Begin(history.Txn, name)
		op.Call, op.Fresh, op.NeedsClocks = called, true, runs > exactRuns
		r := run{c, tx, op}
		defer func() {
			op.Replay = op.Replay && runs > 1
			op.Early = op.Early || op.Replay
		}()
		if err := body(r); err != nil {
			return err
		}
		return r.write()
	})
	if errors.Is(err, errChangedMind) {
		op.Early = false
	}
	switch {
	case op == nil:
	case len(op.Writes) > 0:
		c.endWrite(op, at, err)
	default:
		if err == nil {
			op.ReadAt = uint64(at)
		}
		c.end(op, 0, err)
	}
}

// update runs body by Update, or by Begin and Commit with no retry.
func (c *client) update(ctx context.Context, name string, body func(run) error) {
	once := c.oneIn(2)
	c.transact(name, func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) {
		if !once {
			return c.db.Update(ctx, fn)
		}
		tx := c.db.Begin(ctx)
		defer tx.Rollback()
		if err := fn(tx); err != nil {
			return 0, err
		}
		return tx.Commit()
	}, body)
}

// write sends the writes that the body planned.
func (r run) write() (err error) {
	for i, w := range r.op.Writes {
		switch w.Verb {
		case history.Delete:
			err = errors.Join(err, r.tx.Delete([]byte(w.Key)))
		case history.Add:
			r.op.Writes[i].Commutes = true
			err = errors.Join(err, r.tx.Add([]byte(w.Key), w.Delta-1), r.tx.Add([]byte(w.Key), 1))
		default:
			err = errors.Join(err, r.tx.Put([]byte(w.Key), []byte(w.Value)))
		}
	}
	if r.op.TxnID = r.tx.ID(); len(r.op.Writes) > 1 {
		r.Before(Moment{Step: Prepare, Key: r.op.Writes[r.IntN(2)].Key})
	}
	return err
}

func (r run) get(key string, lock bool) (string, error) {
	get := r.tx.GetRow
	if lock {
		get = r.tx.GetRowForUpdate
	}
	row, err := get([]byte(key))
	if err := noteRow(r.op, key, row, err); err != nil {
		return "", err
	}
	r.op.ReadAt, r.op.Early = uint64(r.tx.ReadTimestamp()), false
	return string(row.Value), nil
}

func (r run) getMany(keys []string, lock bool) error {
	get, wanted := r.tx.GetMany, make([][]byte, len(keys))
	if lock {
		get = r.tx.GetManyForUpdate
	}
	for i, key := range keys {
		wanted[i] = []byte(key)
	}
	rows, err := get(wanted)
	for i := 0; err == nil && i < len(keys); i++ {
		err = noteRow(r.op, keys[i], rows[i], nil)
	}
	return err
}

// look reads up to n keys or spans that the transaction may never write, which is what write skew needs.
func (r run) look(n int, a func() area) error {
	for range r.IntN(n + 1) {
		var err error
		switch r.IntN(9) {
		case 0, 1, 2:
			s := r.someScan(a())
			err = s.note(r.op, r.tx.Scan(spanOf(s.Span), s.options()...))
		case 3, 4:
			err = r.getMany(r.distinct(4, func() string { return r.key(a()) }), r.oneIn(4))
		default:
			_, err = r.get(r.key(a()), false)
		}
		r.op.ReadAt = uint64(r.tx.ReadTimestamp())
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *client) view(ctx context.Context) {
	c.transact("view", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) { return c.db.View(ctx, fn) },
		func(r run) error { return r.look(6, r.anyArea) })
}

// appendLists reads some lists, and appends to others.
func (c *client) appendLists(ctx context.Context) {
	c.update(ctx, "append", func(r run) error {
		if err := r.look(2, lists); err != nil {
			return err
		}
		var writes []history.Write
		keys := r.distinct(3, func() string { return r.key(lists()) })
		for _, key := range keys {
			list, err := r.get(key, r.oneIn(2*len(keys)))
			if err != nil {
				return err
			}
			writes = append(writes, history.Write{Verb: history.Append, Key: key, Value: list + strconv.Itoa(r.op.ID) + history.Separator})
		}
		r.op.Writes = writes
		r.appends.Add(uint64(len(writes)))
		return nil
	})
}

// rewrite reads keys and gaps anywhere, imported ones included, and writes others.
func (c *client) rewrite(ctx context.Context) {
	c.update(ctx, "rewrite", func(r run) error {
		if err := r.look(3, r.anyArea); err != nil {
			return err
		}
		for i, key := range r.distinct(3, func() string { return r.key([...]area{bulk(), registers(), registers()}[r.IntN(3)]) }) {
			r.op.Writes = append(r.op.Writes, r.putOrDelete(r.op, i, key))
		}
		return nil
	})
}
