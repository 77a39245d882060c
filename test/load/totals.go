package load

import "context"

// addAtOnce has several callers add to a few counters without reading them, from anchors all over (X13).
func (c *client) addAtOnce(ctx context.Context) {
	c.together(2+c.IntN(4), func(caller *client) {
		ctx, cancel := caller.call(ctx)
		defer cancel()
		caller.update(ctx, "add", func(r run) error {
			if r.oneIn(4) {
				if err := r.look(1, counters); err != nil {
					return err
				}
			}
			r.planAdds(r.op)
			if r.oneIn(2) {
				r.op.Writes = append(r.op.Writes, r.putOrDelete(r.op, 0, r.key(registers())))
			}
			return nil
		})
	})
}

// Contend makes one round of each kind of call on contended keys, for a test that sets its own faults.
func (l *Load) Contend(ctx context.Context, round int) {
	c := l.client(round)
	for _, call := range []func(context.Context){c.addAtOnce, c.count, c.contend, c.dependOn, c.postTogether, c.postTogether} {
		call(ctx)
	}
}
