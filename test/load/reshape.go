package load

import (
	"context"

	"github.com/tallowmere/waybill"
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

// Straddle reads a key at one node, moves its lease to another, and writes it there. The range is one
// that nothing else writes, and is split on the way if split is set. Just before the read it calls ready.
func (l *Load) Straddle(ctx context.Context, from, to int, split bool, ready func()) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout/5)
	defer cancel()
	c, key := l.client(0), []byte(l.keys.quiet()+"key")
	// If one of these fails, the rest is still a fair part of the record.
	_ = c.db.Split(ctx, []byte(l.keys.quiet()), []byte(prefix(l.keys.quiet()).To))
	for _, node := range []int{to, from} {
		_ = c.db.TransferLease(ctx, key, node)
	}
	ready()
	c.transact("straddle-read", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) { return c.db.View(ctx, fn) },
		func(r run) error {
			_, err := r.get(string(key), false)
			return err
		})
	if split {
		_ = c.db.Split(ctx, key)
		defer func() { _ = c.db.Merge(ctx, []byte(l.keys.quiet())) }()
	}
	_ = c.db.TransferLease(ctx, key, to)
	c.putKey(ctx, "straddle-write", string(key))
}
