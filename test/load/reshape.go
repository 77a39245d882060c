package load

import (
	"context"

	"github.com/tallowmere/waybill/test/history"
)

// reshape makes a change that must show in no answer. It is recorded only to be counted and timed.
func (c *client) reshape(ctx context.Context, m Moment, change func(ctx context.Context, key []byte) error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	op := c.recorder.Begin(history.Txn, string(m.Step))
	op.TxnID = m.Key
	c.Before(m)
	c.end(op, 0, change(ctx, []byte(m.Key)))
}

// moveLease also moves a replica, if the node has none.
func (c *client) moveLease(ctx context.Context) {
	m := Moment{Step: Handoff, Key: c.key(c.anyArea()), Node: 1 + c.IntN(c.Nodes)}
	c.reshape(ctx, m, func(ctx context.Context, key []byte) error { return c.db.TransferLease(ctx, key, m.Node) })
}

func (c *client) splitOrMerge(ctx context.Context) {
	key := c.key(c.anyArea())
	if c.oneIn(2) {
		c.reshape(ctx, Moment{Step: Merge, Key: key}, c.db.Merge)
		return
	}
	c.reshape(ctx, Moment{Step: Split, Key: key}, func(ctx context.Context, key []byte) error { return c.db.Split(ctx, key) })
}
