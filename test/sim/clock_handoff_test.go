package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// The request is a balancer's, which gossip has yet to tell of the clock.
func TestNoLeaseIsHandedToANodeWithAWrongClock(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("k")
		s.node(3).crash()
		s.node(3).skew.Store(int64(time.Minute))
		s.node(3).start(0)
		time.Sleep(5 * time.Second)
		move := &wire.Request{Key: keys.User([]byte("k")), TransferLease: &wire.TransferLease{Store: 3, Automatic: true}}
		_, err := s.node(1).process.node.KV().Router().Do(s.within(5*time.Second), move)
		require.ErrorContains(s.t, err, "its clock disagrees")

		s.node(3).skew.Store(0)
		require.NoError(s.t, await(func() error { return s.db.TransferLease(s.within(patience), []byte("k"), 3) }))
	})
}
