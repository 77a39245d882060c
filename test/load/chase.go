package load

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/test/history"
)

// chaseWrite commits to the timeline and perhaps a register, and reads those keys from all handles while that is under way.
// The readers start apart, so that one which waits for a late holder does not keep the others from being answered elsewhere.
func (c *client) chaseWrite(ctx context.Context) {
	keys := c.distinct(2, func() string { return c.key(timeline()) })
	if c.oneIn(2) {
		keys = append(keys, c.key(registers()))
	}
	c.Before(Moment{Step: Prepare, Key: keys[c.IntN(len(keys))]})
	var writing sync.WaitGroup
	defer writing.Wait()
	writer, spread := c.another(), 64*time.Millisecond>>c.IntN(6)
	writing.Go(func() {
		ctx, cancel := writer.call(ctx)
		defer cancel()
		op := writer.recorder.Begin(history.Txn, "chased-write")
		for i, key := range keys {
			op.Writes = append(op.Writes, writer.putOrDelete(op, i, key))
		}
		writer.commit(ctx, op)
	})
	c.together(4, func(reader *client) {
		sleep(ctx, reader.upTo(spread))
		for range 3 {
			reader.another().chase(ctx, keys)
		}
	})
}

// chase makes one read outside a transaction.
func (c *client) chase(ctx context.Context, keys []string) {
	ctx, cancel := c.call(ctx)
	defer cancel()
	if c.oneIn(2) {
		c.getKey(ctx, c.db, "chase-get", keys[c.IntN(len(keys))])
		return
	}
	op, s := c.recorder.Begin(history.Txn, "chase-scan"), c.timelineScan()
	op.Fresh = true
	c.end(op, 0, s.note(op, c.db.Scan(ctx, spanOf(s.Span), s.options()...)))
}
