package load

import (
	"context"
	"errors"
	"strconv"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// dependOn has several callers work on two hot lists, again and again, in every way that a transaction can begin and go
// on. Beside them are readers that must never see what is not yet durable.
func (c *client) dependOn(ctx context.Context) {
	hot := []string{c.key(lists()), c.key(lists())}
	if hot[0] == hot[1] {
		return
	}
	c.Before(Moment{Step: HotKey, Key: hot[c.IntN(2)]})
	c.together(2+c.IntN(min(2*len(c.DBs), 16)), func(caller *client) {
		for range 1 + caller.IntN(3) {
			first := caller.IntN(4) / 3 // Some take the keys in the other order, so waits could form a circle.
			caller.useHotKeys(ctx, hot[first], hot[1-first])
		}
	})
}

func (c *client) useHotKeys(ctx context.Context, first, second string) {
	ctx, cancel := c.call(ctx)
	defer cancel()
	switch c.IntN(8) {
	case 0:
		c.getKey(ctx, c.db, "hot-get", first)
	case 1:
		c.readWithoutUpdate(ctx, first)
	case 2, 3:
		c.beginLate(ctx, first, second)
	default:
		c.beginEarly(ctx, first, second)
	}
}

// readWithoutUpdate makes a locking read in Begin or View, where it is never early.
func (c *client) readWithoutUpdate(ctx context.Context, key string) {
	c.transact("hot-view", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) {
		if c.oneIn(2) {
			return c.db.View(ctx, fn)
		}
		tx := c.db.Begin(ctx)
		defer tx.Rollback()
		return 0, fn(tx)
	}, func(r run) error {
		return r.getWith(r.tx.GetForUpdate, key)
	})
}

// beginLate starts an Update with any read but the early one. It asks for no timestamp, since that would wait.
// A read that gives its rows' timestamps is not early even in a replay.
func (c *client) beginLate(ctx context.Context, first, second string) {
	c.updateAndLookAgain(ctx, "hot-late", first, func(r run) (err error) {
		switch r.IntN(4) {
		case 0:
			err = r.getWith(r.tx.Get, first)
		case 1:
			row, failure := r.tx.GetRowForUpdate([]byte(first))
			r.op.Replay, err = false, noteRow(r.op, first, row, failure)
		default:
			r.op.Replay, err = false, r.getMany([]string{first, second}[:1+r.IntN(2)], r.oneIn(2))
		}
		if err != nil {
			return err
		}
		return r.appendToAll()
	})
}

// beginEarly starts an Update with an early read, and often reads on. Some functions ignore the second read's error.
func (c *client) beginEarly(ctx context.Context, first, second string) {
	c.updateAndLookAgain(ctx, "hot-early", first, func(r run) error {
		_, err := r.getEarly(first)
		if err != nil {
			return err
		}
		if r.oneIn(2) {
			err = r.readOn(second)
		}
		if err != nil && !r.oneIn(2) {
			return err
		}
		return r.appendToAll()
	})
}

// readOn follows an early read with one of any kind. If that succeeds, the run is held to the commits, unless it is a replay
// that has only got values.
func (r run) readOn(key string) (err error) {
	switch r.IntN(4) {
	case 0:
		err = r.getWith(r.tx.GetForUpdate, key)
	case 1:
		err = r.getWith(r.tx.Get, key)
	case 2:
		r.op.Replay, err = false, r.getMany([]string{key}, r.oneIn(2))
	default:
		s := r.someScan(registers())
		r.op.Replay, err = false, s.note(r.op, r.tx.Scan(spanOf(s.Span), s.options()...))
	}
	r.op.Early = len(r.op.Reads) == 1
	return err
}

// updateAndLookAgain reads the key once an Update has returned of its own accord. What the run saw must be there by then.
func (c *client) updateAndLookAgain(ctx context.Context, name, key string, body func(run) error) {
	var outcome error
	c.transact(name, func(fn func(*waybill.Tx) error) (at waybill.Timestamp, _ error) {
		at, outcome = c.updateOrPanic(ctx, fn)
		return at, outcome
	}, func(r run) error {
		r.op.Replay = true
		return body(r)
	})
	if errors.Is(outcome, errChangedMind) {
		c.getKey(ctx, c.DBs[c.IntN(len(c.DBs))], "hot-get", key)
	}
}

func (r run) getWith(get func([]byte) ([]byte, error), key string) error {
	value, err := get([]byte(key))
	return noteRow(r.op, key, waybill.Row{Key: []byte(key), Value: value}, err)
}

// appendToAll plans an append to each list that the run has read by name, unless it changes its mind.
func (r run) appendToAll() error {
	switch r.IntN(12) {
	case 0:
		return errChangedMind
	case 1:
		panic(errChangedMind)
	}
	for _, read := range r.op.Reads {
		if read.Span != history.Key(read.From) || read.From >= r.keys.of(registers(), 0) {
			continue
		}
		list := ""
		if len(read.Rows) > 0 {
			list = read.Rows[0].Value
		}
		r.op.Writes = append(r.op.Writes, history.Write{Verb: history.Append, Key: read.From, Value: list + strconv.Itoa(r.op.ID) + history.Separator})
		r.appends.Add(1)
	}
	return nil
}
