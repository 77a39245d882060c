package rescue_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// X7: a follower learns late what has committed, so it may give up or doubt more than a holder. But whatever it keeps,
// no payment applies twice, and none is acknowledged without its write.
func TestRepeatsAreRightWhereTheSurvivorWasAFollower(t *testing.T) {
	t.Parallel()
	for name, missed := range map[string][]byte{"nothing": nil, "an outcome": keys.Txn("3"), "a write": keys.User(key(3))} {
		for _, whole := range []bool{false, true} {
			t.Run(fmt.Sprintf("it missed %s, whole=%v", name, whole), func(t *testing.T) {
				c := start(t, 3, servertest.HoldLeases)
				c.GiveLeases(1, keys.User(key(0)), keys.Txn("0"))
				c.Stop(2)
				paid := []waybill.Timestamp{c.pay(0), c.pay(1), c.pay(2), c.pay(3)}
				if missed != nil {
					c.lag(missed, paid[2])
				}
				c.whole = whole
				plan := c.rescue(2, 3)

				for i, at := range paid {
					_, lost := c.db.Get(c.ctx, key(i))
					repeat, err := c.db.Exec(c.ctx, payment(i))
					if uint64(at) <= plan.Whole {
						require.NoError(t, errors.Join(lost, err), "payment %d is before the whole time", i)
						require.Equal(t, at, repeat.Timestamp)
					} else if err != nil {
						require.ErrorIs(t, err, waybill.ErrTooOld)
					}
					if !whole && missed == nil {
						require.NoError(t, lost, "the survivor's log had payment %d", i)
					}
					if value, absent := c.db.Get(c.ctx, key(i)); err != nil && lost != nil {
						require.ErrorIs(t, absent, waybill.ErrNotFound, "a refused repeat has applied")
					} else {
						require.Equal(t, "1", string(value), "payment %d: %v", i, absent)
					}
				}
			})
		}
	}
}
