package load

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// errChangedMind is what a transaction's function returns, or panics with, of its own accord.
var errChangedMind = errors.New("the function changed its mind")

// contend has several callers append to one list at once, so that each builds on a write that is not yet
// durable. Some also write the same keys of other ranges, and some fail on the way.
func (c *client) contend(ctx context.Context) {
	list, index := c.key(lists()), c.distinct(3, func() string { return c.key(registers()) })
	c.Before(Moment{Step: HotKey, Key: [...]string{list, index[0]}[c.IntN(2)]})
	var callers sync.WaitGroup
	for range 3 + c.IntN(8) {
		caller := c.another()
		callers.Go(func() { caller.takeTurn(ctx, list, index) })
	}
	if c.oneIn(4) {
		sleep(ctx, c.upTo(c.Pause))
		moving, cancel := c.call(ctx)
		_ = c.db.MoveLease(moving, []byte([...]string{list, index[0]}[c.IntN(2)])) // A refusal changes nothing.
		cancel()
	}
	callers.Wait()
}

func (c *client) takeTurn(ctx context.Context, list string, index []string) {
	ctx, die := c.call(ctx)
	defer die()
	plan := c.IntN(16)
	c.transact("turn", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) { return c.updateOrPanic(ctx, fn) }, func(r run) error {
		value, err := r.getEarly(list)
		if err != nil {
			return err
		}
		switch plan {
		case 0:
			return errChangedMind
		case 1:
			panic(errChangedMind)
		case 2:
			return nil
		case 3: // The caller dies with the lock.
			die()
		case 4: // It dies while its commit is on the way.
			time.AfterFunc(r.upTo(r.Pause), die)
		case 5, 6, 7: // The others change this key, so the prepare may fail.
			if _, err := r.get(index[0], r.oneIn(2)); err != nil {
				return err
			}
		case 8, 9:
			if err := r.readOn(index[0]); err != nil {
				return err
			}
		}
		r.op.Writes = []history.Write{{Verb: history.Append, Key: list, Value: value + strconv.Itoa(r.op.ID) + history.Separator}}
		r.appends.Add(1)
		for i := 0; plan < 12 && i < len(index); i++ {
			r.op.Writes = append(r.op.Writes, r.putOrDelete(r.op, i, index[i]))
		}
		r.Shuffle(len(r.op.Writes), func(i, j int) { r.op.Writes[i], r.op.Writes[j] = r.op.Writes[j], r.op.Writes[i] })
		return nil
	})
}

// updateOrPanic turns the function's own panic into its own error.
func (c *client) updateOrPanic(ctx context.Context, fn func(*waybill.Tx) error) (at waybill.Timestamp, err error) {
	defer func() {
		if p := recover(); p == any(errChangedMind) {
			err = errChangedMind
		} else if p != nil {
			panic(p)
		}
	}()
	return c.db.Update(ctx, fn)
}

// getEarly makes the one kind of read that may see a write which is not yet durable.
func (r run) getEarly(key string) (string, error) {
	value, err := r.tx.GetForUpdate([]byte(key))
	if err := noteRow(r.op, key, waybill.Row{Key: []byte(key), Value: value}, err); err != nil {
		return "", err
	}
	r.op.Early, r.op.Replay = true, true
	return string(value), nil
}
