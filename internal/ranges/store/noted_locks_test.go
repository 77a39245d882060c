package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// X10: a lease may lapse before any renewal has reached its holder.
func TestRenewedLockOutlastsTwoFailoversButNotItsOwner(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		failOver := func() {
			holder := c.Route("a").Holder
			c.Cut(holder, true)
			time.Sleep(2 * time.Second)
			c.Must(Put("z", "v"))
			c.Cut(holder, false)
		}
		putTakes := func() time.Duration {
			began := time.Now()
			c.Must(Put("a", "v"))
			return time.Since(began)
		}
		lock := lockingScan(0, false)
		lock.Scan.Claim.Conflicts = 9
		c.Must(lock)
		c.Must(&wire.Request{Key: Key("a"), Get: &wire.Get{Renews: 1}})
		c.Must(Put("z", "behind the note"))
		failOver()
		failOver()
		require.Greater(t, putTakes(), time.Second)

		time.Sleep(2 * time.Second)
		failOver()
		require.Less(t, putTakes(), 500*time.Millisecond, "a lock that had ended is back")
	})
}
