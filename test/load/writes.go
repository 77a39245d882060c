package load

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// put writes or deletes one key without reading it.
func (c *client) put(ctx context.Context) {
	key := c.key(registers())
	if c.oneIn(4) {
		key = c.key(bulk())
	}
	if c.oneIn(4) {
		op := c.recorder.Begin(history.Txn, "delete")
		op.Writes = []history.Write{{Verb: history.Delete, Key: key}}
		at, err := c.db.Delete(ctx, []byte(key))
		c.endWrite(op, at, err)
		return
	}
	c.putKey(ctx, "put", key)
}

func (c *client) putKey(ctx context.Context, name, key string) {
	op := c.recorder.Begin(history.Txn, name)
	op.Writes = []history.Write{{Verb: history.Put, Key: key, Value: value(op, 0)}}
	at, err := c.db.Put(ctx, []byte(key), []byte(value(op, 0)))
	c.endWrite(op, at, err)
}

// endWrite records the answer to a transaction whose ID Waybill made.
func (c *client) endWrite(op *history.Op, at waybill.Timestamp, err error) {
	c.end(op, at, err)
	if id, ok := waybill.TxnIDOf(err); ok {
		op.TxnID = id
	}
	switch {
	case op.TxnID == "":
	case op.Outcome == history.Unknown:
		c.doubt(op, (*client).askStatus)
	case op.Code != history.Conflict && op.Outcome == history.Failed || c.oneIn(100):
		c.doubt(op, (*client).askStatus)
	}
}

// swap is a one-shot transaction on condition that some keys are as they were a moment ago.
func (c *client) swap(ctx context.Context) {
	conditions := c.glance(ctx)
	op := c.recorder.Begin(history.Txn, "swap")
	op.Conditions = conditions
	c.planPuts(op)
	c.exec(ctx, op, nil)
}

// watch and poke read and write a register, and wait for a hundredth of the usual time.
func (c *client) watch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout/100)
	defer cancel()
	c.getKey(ctx, c.Watcher, "watch", c.key(registers()))
}

func (c *client) poke(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout/100)
	defer cancel()
	c.putKey(ctx, "poke", c.key(registers()))
}

// getKey reads a key, and returns a condition that it stays so.
func (c *client) getKey(ctx context.Context, db *waybill.DB, name, key string) history.Row {
	op := c.recorder.Begin(history.Txn, name)
	op.Fresh = true
	row, err := db.GetRow(ctx, []byte(key))
	c.end(op, 0, noteRow(op, key, row, err))
	return history.Row{Key: key, Value: string(row.Value), Absent: err != nil}
}

// glance reads a few registers, to make conditions that will mostly hold.
func (c *client) glance(ctx context.Context) (conditions []history.Row) {
	for _, key := range c.distinct(2, func() string { return c.key(registers()) }) {
		conditions = append(conditions, c.getKey(ctx, c.db, "get", key))
	}
	return conditions
}

// planPuts adds writes of up to three registers, the first condition's among them.
func (c *client) planPuts(op *history.Op) {
	first := len(op.Conditions) > 0
	for i, key := range c.distinct(3, func() string {
		if first {
			first = false
			return op.Conditions[0].Key
		}
		return c.key(registers())
	}) {
		op.Writes = append(op.Writes, c.putOrDelete(op, i, key))
	}
}

func (c *client) putOrDelete(op *history.Op, n int, key string) history.Write {
	if c.oneIn(5) {
		return history.Write{Verb: history.Delete, Key: key}
	}
	return history.Write{Verb: history.Put, Key: key, Value: value(op, n)}
}

// count adds to hot counters, and reads other keys in the same transaction.
func (c *client) count(ctx context.Context) {
	op := c.recorder.Begin(history.Txn, "count")
	c.planAdds(op)
	var gets []string
	if c.oneIn(2) {
		gets = c.distinct(3, func() string { return c.key(c.anyArea()) })
	}
	c.exec(ctx, op, gets)
}

func (c *client) planAdds(op *history.Op) {
	for _, key := range c.distinct(2, func() string { return c.key(counters()) }) {
		op.Writes = append(op.Writes, history.Write{Verb: history.Add, Key: key, Delta: 1 + c.Int64N(9)})
	}
}

func (c *client) exec(ctx context.Context, op *history.Op, gets []string) {
	txn := oneShot(op)
	for _, key := range gets {
		txn.Get([]byte(key))
	}
	c.Before(Moment{Step: Prepare, Key: op.Writes[0].Key})
	result, err := c.db.Exec(ctx, txn)
	if err == nil {
		op.TxnID = result.ID
		noteCounters(op, result)
		for i, key := range gets {
			_ = noteRow(op, key, result.Gets[i], nil) // it only passes errors on
		}
	}
	c.endWrite(op, result.Timestamp, err)
}

func oneShot(op *history.Op) *waybill.Txn {
	txn := waybill.NewTxn()
	for _, condition := range op.Conditions {
		if condition.Absent {
			txn.IfAbsent([]byte(condition.Key))
		} else {
			txn.IfValue([]byte(condition.Key), []byte(condition.Value))
		}
	}
	for _, w := range op.Writes {
		switch w.Verb {
		case history.Add:
			txn.Add([]byte(w.Key), w.Delta)
		case history.Delete:
			txn.Delete([]byte(w.Key))
		default:
			txn.Put([]byte(w.Key), []byte(w.Value))
		}
	}
	return txn
}

func noteCounters(op *history.Op, result waybill.Result) {
	for _, counter := range result.Counters {
		for i, w := range op.Writes {
			if w.Key == string(counter.Key) {
				op.Writes[i].Value = string(counter.Value)
			}
		}
	}
}

// named commits under an ID of the caller's, which is sent again later, whatever came of it.
func (c *client) named(ctx context.Context) {
	var conditions []history.Row
	if c.oneIn(2) {
		conditions = c.glance(ctx)
	}
	op := c.recorder.Begin(history.Txn, "named")
	op.TxnID, op.Conditions = fmt.Sprintf("%s%d", c.Prefix, op.ID), conditions
	c.planAdds(op)
	c.planPuts(op)
	result, err := c.db.Exec(ctx, oneShot(op).WithID(op.TxnID))
	noteCounters(op, result)
	c.end(op, result.Timestamp, err)
	switch {
	case op.Outcome == history.Failed && op.Code != history.ConditionFailed:
		c.doubt(op, (*client).askStatus)
	case op.Outcome == history.Unknown || c.oneIn(20):
		c.doubt(op, (*client).resend)
	case c.oneIn(3):
		_ = c.resend(ctx, op) // a repeat that gets no answer changes nothing
	}
}

// resend repeats a named transaction, which gives it an outcome if it has none.
func (c *client) resend(ctx context.Context, op *history.Op) error {
	result, err := c.db.Exec(ctx, oneShot(op).WithID(op.TxnID))
	if err != nil && !errors.Is(err, waybill.ErrConditionFailed) {
		return err
	}
	noteCounters(op, result)
	c.learn(op, replyOf(result.Timestamp, err))
	return nil
}

func (c *client) askStatus(ctx context.Context, op *history.Op) error {
	outcome, err := c.db.TxnStatus(ctx, op.TxnID)
	switch {
	case err != nil:
	case outcome.State == waybill.TxnCommitted:
		c.learn(op, replyOf(outcome.Timestamp, nil))
	default:
		c.learn(op, history.Reply{Outcome: history.Failed, Code: string(outcome.State)})
	}
	return err
}

// learn records a final answer about an Op that has been answered before.
func (c *client) learn(op *history.Op, reply history.Reply) {
	if op.Outcome == history.Unknown {
		c.recorder.End(op, reply)
	} else {
		op.Repeats = append(op.Repeats, reply)
	}
}
