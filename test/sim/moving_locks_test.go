package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// keepMoving hands a key's lease from node to node, with a pause between two moves.
func (s stage) keepMoving(key string, pause time.Duration) *crowd {
	moves := 0
	return s.crowd(1, func(ctx context.Context, _ int) error {
		time.Sleep(pause)
		moves++
		move := &wire.TransferLease{Store: wire.StoreID(1 + moves%len(s.machines))}
		_, err := s.node(1).process.node.KV().Router().Do(ctx, &wire.Request{Key: keys.User([]byte(key)), TransferLease: move})
		return err
	})
}

func TestDeadOwnersLockEndsWhileItsLeaseKeepsMoving(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("z")
		node, key, owner := s.node(1).process.node.KV(), [][]byte{[]byte("z")}, &api.LockOwner{Id: 1, Since: 1, Conflicts: 9}
		for _, req := range []*api.LockRequest{{Owner: owner, Keys: key}, {Owner: owner, Renew: key}} {
			_, err := node.Lock(s.within(patience), req)
			require.NoError(s.t, err)
		}
		defer s.keepMoving("z", 500*time.Millisecond).disperse()
		began := time.Now()
		require.NoError(s.t, s.put("z"))
		require.InDelta(s.t, 3.2, time.Since(began).Seconds(), 0.5)
	})
}

// X10: the lease stays for less than it takes to renew a lock, and the shorter run renews none.
func TestSlowUpdateGetsThroughWhileItsLeaseMovesAllTheTime(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("z")
		defer s.keepMoving("z", 60*time.Millisecond).disperse()
		defer s.crowd(2, func(context.Context, int) error {
			time.Sleep(20 * time.Millisecond)
			return s.put("z")
		}).disperse()
		for _, think := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
			runs, err := rewrite(s.within(30*time.Second), s.db, "z", think)
			require.NoError(s.t, err, "after %d runs of %v", runs, think)
			require.Less(s.t, runs, 7)
		}
	})
}
