package load

import (
	"context"
	"slices"
	"sync"
)

// postTogether has callers of two handles append to one hot list and to others, in any order, so that they are
// replayed, some of them in batches (X14).
func (c *client) postTogether(ctx context.Context) {
	hot := c.key(lists())
	c.Before(Moment{Step: HotKey, Key: hot})
	var callers sync.WaitGroup
	for i := range 4 + c.IntN(5) {
		caller := c.another()
		caller.db = c.DBs[i%2%len(c.DBs)]
		callers.Go(func() {
			for range 2 {
				caller.post(ctx, hot)
			}
		})
	}
	callers.Wait()
}

func (c *client) post(ctx context.Context, hot string) {
	ctx, cancel := c.call(ctx)
	defer cancel()
	keys := c.distinct(2, func() string { return c.key([...]area{lists(), registers(), registers()}[c.IntN(3)]) })
	if !slices.Contains(keys, hot) {
		keys = slices.Insert(keys, c.IntN(len(keys)+1), hot)
	}
	locks := c.oneIn(2)
	c.updateAndLookAgain(ctx, "post", hot, func(r run) error {
		get := r.tx.Get
		if locks {
			get = r.tx.GetForUpdate
			defer func() { r.op.Early = len(r.op.Reads) == 1 }()
		}
		for _, key := range keys {
			if err := r.getWith(get, key); err != nil {
				return err
			}
		}
		if r.oneIn(8) { // It strays from its last run.
			if err := r.look(1, registers); err != nil {
				return err
			}
		}
		if err := r.appendToAll(); err != nil {
			return err
		}
		// Another caller may have read this key.
		r.op.Writes = append(r.op.Writes, r.putOrDelete(r.op, 0, r.key(registers())))
		return nil
	})
}
