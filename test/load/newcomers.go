package load

import (
	"context"

	"github.com/tallowmere/waybill/test/history"
)

// arrive opens a new handle, and makes calls of every kind at once. It has no routes or connections yet, so a node
// passes many of them on. Some read what an old handle has just written.
func (c *client) arrive(ctx context.Context) {
	opening, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	op := c.recorder.Begin(history.Txn, "open")
	db, err := c.Open(opening)
	c.end(op, 0, err)
	if err != nil {
		return
	}
	defer db.Close()
	c.together(4+c.IntN(12), func(caller *client) {
		ctx, cancel := caller.call(ctx)
		defer cancel()
		key, plan := caller.key(registers()), caller.IntN(4)
		if plan == 0 {
			caller.putKey(ctx, "put", key)
		}
		if caller.db = db; plan < 2 {
			caller.getValueOf(ctx, "newcomer-get", key)
		} else {
			caller.step(ctx)
		}
	})
}
