package sim

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A holder that has just been cut off from its peers still takes an order to hand its lease off. It then sends callers to a
// replica that has heard nothing of that (bug 2640).
func TestCallsOutliveAHandoffThatNoPeerHeardOf(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		for _, r := range ranges[:4] {
			key := r + "/0"
			holder := s.node(s.rangeOf(key).Leaseholder)
			require.NoError(t, s.put(key))
			time.Sleep(5 * time.Millisecond)
			heal := s.network.block(s.pathsToPeers(holder))
			var move sync.WaitGroup
			move.Go(func() { _ = s.db.MoveLease(s.within(patience), []byte(key)) })
			time.Sleep(5 * time.Millisecond)
			took := s.timeCalls(func(ctx context.Context) error {
				_, err := rewrite(ctx, s.db, key, 0)
				return err
			}, func() { time.Sleep(2500 * time.Millisecond) })
			heal()
			move.Wait()
			t.Log(permille(took, 1000))
			assert.Less(t, permille(took, 1000), 250*time.Millisecond)
			require.NoError(t, s.awaitHealth())
			time.Sleep(3 * time.Second)
		}
	})
}

// A holder that hands off as it is cut off tells its callers so, and never learns how their commits have ended (bug 2722).
func TestCommitLeavesANodeThatHasHandedOffAndIsCutOff(t *testing.T) {
	for name, others := range map[string][]string{"one range": nil, "two ranges": {"b"}} {
		t.Run(name, func(t *testing.T) {
			onStillStage(t, 3, func(s stage) {
				s.spread("a", "b")
				holder := s.node(1)
				var move sync.WaitGroup
				defer move.Wait()
				var once sync.Once
				heal := func() {}
				defer func() { heal() }()
				began := time.Now()
				_, err := s.db.Update(s.within(patience), func(tx *waybill.Tx) (err error) {
					_, _ = tx.GetForUpdate([]byte("a"))
					once.Do(func() {
						heal = s.network.block([]path{{s.node(2).address, holder.address}, {s.node(3).address, holder.address}})
						move.Go(func() { _ = s.db.TransferLease(s.within(time.Second), []byte("a"), 3) })
					})
					for _, key := range append(others, "a") {
						err = tx.Put([]byte(key), number())
					}
					return err
				})
				require.NoError(t, err)
				t.Log(time.Since(began))
				require.Less(t, time.Since(began), 400*time.Millisecond)
			})
		})
	}
}

// A coordinator that is cut off waits for a part in another range of its own, whose lease it keeps for 2 s. It has handed off the
// anchor, so its caller has nothing more to ask it, and sees no sign of its trouble (bug 2730).
func TestCommitLeavesACutOffCoordinatorThatHasHandedOffItsAnchor(t *testing.T) {
	onStillStage(t, 3, func(s stage) {
		s.spread("a", "b")
		require.NoError(t, s.db.TransferLease(s.within(patience), []byte("b"), 1))
		require.NoError(t, s.put("b"))
		mover := s.handles(1)[0] // The answers to its order would show the committing handle that the node is failing.
		_, err := mover.Put(s.within(patience), []byte("a"), number())
		require.NoError(t, err)
		for range 50 { // Until the handle knows the usual time, any ping seems late.
			_, err = s.db.Get(s.within(patience), []byte("a"))
			require.NoError(t, err)
		}
		var move sync.WaitGroup
		defer move.Wait()
		var once sync.Once
		heal := func() {}
		defer func() { heal() }()
		began := time.Now()
		_, err = s.db.Update(s.within(patience), func(tx *waybill.Tx) error {
			_, _ = tx.GetForUpdate([]byte("a"))
			once.Do(func() {
				heal = s.network.block(s.pathsToPeers(s.node(1)))
				move.Go(func() {
					time.Sleep(10 * time.Millisecond) // The commit comes first.
					_ = mover.TransferLease(s.within(time.Second), []byte("a"), 3)
				})
			})
			return errors.Join(tx.Put([]byte("a"), number()), tx.Put([]byte("b"), number()))
		})
		require.NoError(t, err)
		t.Log(time.Since(began))
		require.Less(t, time.Since(began), 400*time.Millisecond)
	})
}
