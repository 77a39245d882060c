package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// X10: at this distance, a request for each key would take longer than any lock lasts.
func TestLongUpdateOfManyKeysIsNotStarved(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.network.latency = 40 * time.Millisecond }, func(s stage) {
		s.spread("k1", "k2", "k3")
		var keys [][]byte
		for _, i := range rand.Perm(6000) {
			keys = append(keys, fmt.Append(nil, "k", i))
		}
		writer := s.handles(1)[0]
		defer s.crowd(8, func(ctx context.Context, _ int) error {
			_, err := writer.Put(ctx, keys[rand.N(len(keys))], nil)
			return err
		}).disperse()
		runs := 0
		_, err := s.db.Update(s.within(time.Minute), func(tx *waybill.Tx) error {
			runs++
			if _, err := tx.GetMany(keys); err != nil {
				return err
			}
			time.Sleep(4 * time.Second)
			return tx.Put([]byte("total"), nil)
		})
		require.NoError(s.t, err, "after %d runs", runs)
		require.Less(s.t, runs, 6)
	})
}

// X10: reading very many keys is itself load enough to split their ranges.
func TestLongUpdateGetsThroughWhileItsRangesSplit(t *testing.T) {
	rewriteBeside(t, func(ctx context.Context, s stage, n int) error { return s.db.Split(ctx, fmt.Appendf(nil, "y%04d", n)) })
}

func TestLongUpdateGetsThroughWhileItsLeaseMoves(t *testing.T) {
	rewriteBeside(t, func(ctx context.Context, s stage, n int) error {
		move := &wire.Request{Key: keys.User([]byte("z")), TransferLease: &wire.TransferLease{Store: wire.StoreID(1 + n%3)}}
		_, err := s.node(1).process.node.KV().Router().Do(ctx, move)
		return err
	})
}

// A commit of very many keys takes seconds, so something is likely to happen during each.
func TestUpdateGetsThroughIfItsLeaseMovesDuringEachCommit(t *testing.T) {
	disturbEachCommit(t, func(s stage, run int) error { return s.db.TransferLease(s.within(patience), []byte("b"), 1+run%2*2) })
}

func TestUpdateGetsThroughIfItsRangeSplitsDuringEachCommit(t *testing.T) {
	disturbEachCommit(t, func(s stage, run int) error { return s.db.Split(s.within(patience), fmt.Appendf(nil, "a%04d", run)) })
}

// X10: a far holder's split serves no renewal for longer than a lock lasts.
func TestLongUpdateKeepsItsLocksThroughASlowSplit(t *testing.T) {
	withFarNode(t, "b", func(s stage) {
		key, runs := []byte("b"), 0
		_, err := s.db.Update(s.within(2*time.Minute), func(tx *waybill.Tx) error {
			runs++
			if runs > 4 {
				return errors.New("the Update has lost a run that renewed its locks")
			}
			if _, err := tx.GetManyForUpdate([][]byte{key}); err != nil {
				return err
			}
			if runs < 4 {
				time.Sleep(5500 * time.Millisecond) // Renewals end after twice this, and the election can take 7 s.
			} else {
				time.Sleep(300 * time.Millisecond)
				require.NoError(s.t, s.db.Split(s.within(patience), []byte("aa")))
			}
			return tx.Put(key, nil)
		})
		require.NoError(s.t, err)
		require.Equal(s.t, 4, runs)
	})
}

// X10: so long a run is likely to keep its client or its holder from a renewal now and then.
func TestLongUpdateKeepsItsLocksThoughRenewalsAreLate(t *testing.T) {
	t.Parallel()
	for i := range 4 { // A spell at one moment in five passes even without the longer locks.
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			disturbEachRun(t, func(s stage) {
				time.Sleep(time.Duration(i) * 270 * time.Millisecond)
				s.slowDown(time.Second)
				time.Sleep(200 * time.Millisecond)
				s.slowDown(time.Millisecond)
			})
		})
	}
}

// X10: a renewal and its answer may each meet a spell, and the spells may cost one holder after another its lease.
func TestLongUpdateKeepsItsLocksThroughFiveSlowSpells(t *testing.T) {
	disturbEachRun(t, func(s stage) {
		for range 5 {
			s.slowDown(time.Second)
			time.Sleep(200 * time.Millisecond)
			s.slowDown(time.Millisecond)
			time.Sleep(800 * time.Millisecond)
		}
	})
}

// A restart stands for a lease that lapses because the run keeps its holder so busy.
func TestLongUpdateGetsThroughIfItsHolderFailsDuringEachRun(t *testing.T) {
	disturbEachRun(t, func(s stage) {
		holder := s.node(s.rangeOf("z").Leaseholder)
		holder.crash()
		holder.start(0)
	})
}

func TestLongUpdateGetsThroughIfItsRangeIsToMergeDuringEachRun(t *testing.T) {
	disturbEachRun(t, func(s stage) {
		require.NoError(s.t, s.db.Split(s.within(patience), []byte("y")))
		time.Sleep(time.Second)
		if err := s.db.Merge(s.within(patience), []byte("y")); err != nil {
			require.ErrorContains(s.t, err, "long transaction")
		}
	})
}

func TestLocksOfAFinishedUpdateDoNotComeBackWithAFailover(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("z")
		node, key, owner := s.node(2).process.node.KV(), [][]byte{[]byte("z")}, &api.LockOwner{Id: 1, Since: 1, Conflicts: 9}
		for _, req := range []*api.LockRequest{{Owner: owner, Keys: key}, {Owner: owner, Renew: key}, {Owner: owner, Release: key}} {
			_, err := node.Lock(s.within(patience), req)
			require.NoError(s.t, err)
		}
		time.Sleep(2 * time.Second)
		s.node(1).crash()
		require.NoError(s.t, s.put("zz"))
		began := time.Now()
		require.NoError(s.t, s.put("z"))
		require.Less(s.t, time.Since(began), time.Second)
	})
}

// disturbEachRun has a slow Update of the key z commit beside writers, in the first run that renews its locks.
func disturbEachRun(t *testing.T, disturb func(s stage)) {
	onStage(t, 3, func(s stage) {
		key := []byte("z")
		defer s.crowd(8, func(ctx context.Context, _ int) error {
			time.Sleep(time.Second)
			_, err := s.db.Put(ctx, key, number())
			return err
		}).disperse()
		runs := 0
		_, err := s.db.Update(s.within(2*time.Minute), func(tx *waybill.Tx) error {
			runs++
			if runs > 4 {
				return errors.New("the Update has lost a run that renewed its locks")
			}
			if _, err := tx.GetForUpdate(key); err != nil && !errors.Is(err, waybill.ErrNotFound) {
				return err
			}
			time.Sleep(3 * time.Second)
			disturb(s)
			time.Sleep(6 * time.Second)
			return tx.Put(key, nil)
		})
		require.NoError(s.t, err)
	})
}

// withFarNode runs a test beside writers of the key b, on a cluster where all that node 2 sends to its peers is late.
// That node gets the lease of the key far first, since it would seldom keep up with the writers well enough to take one.
func withFarNode(t *testing.T, far string, run func(s stage)) {
	// Two zones are equally far from each other, so the far node does not count as slow, and keeps its lease.
	apart := func(s stage) { s.node(1).zone, s.node(2).zone, s.node(3).zone = "near", "far", "near" }
	onPreparedStage(t, 3, apart, func(s stage) {
		s.spread("a", "z")
		s.network.mu.Lock()
		s.network.distances = map[path]time.Duration{}
		for _, near := range []int{1, 3} {
			s.network.distances[path{s.node(2).address, s.node(near).address}] = 300 * time.Millisecond
		}
		s.network.mu.Unlock()
		require.NoError(s.t, s.db.TransferLease(s.within(patience), []byte(far), 2))
		defer s.crowd(8, func(ctx context.Context, _ int) error {
			time.Sleep(20 * time.Millisecond)
			_, err := s.db.Put(ctx, []byte("b"), number())
			return err
		}).disperse()
		run(s)
	})
}

// disturbEachCommit has slow Updates of the keys b and z commit beside writers of b.
func disturbEachCommit(t *testing.T, disturb func(s stage, run int) error) {
	withFarNode(t, "z", func(s stage) {
		keys := [][]byte{[]byte("b"), []byte("z")}
		var moves sync.WaitGroup
		defer moves.Wait()
		runs := 0
		for range 20 { // Now and then the move comes too late.
			require.NoError(s.t, s.db.TransferLease(s.within(patience), keys[1], 2)) // Balance would take it after a minute.
			_, err := s.db.Update(s.within(time.Minute), func(tx *waybill.Tx) error {
				runs++
				if _, err := tx.GetManyForUpdate(keys); err != nil {
					return err
				}
				time.Sleep(2 * time.Second)
				run := runs
				moves.Go(func() {
					time.Sleep(30 * time.Millisecond)
					_ = disturb(s, run)
				})
				return errors.Join(tx.Put(keys[0], nil), tx.Put(keys[1], nil))
			})
			require.NoError(s.t, err, "after %d runs in all", runs)
		}
		s.t.Logf("%d runs in all", runs)
	})
}

// rewriteBeside has a slow Update of the key z commit beside a writer, and a change that comes every second.
func rewriteBeside(t *testing.T, change func(ctx context.Context, s stage, n int) error) {
	onStage(t, 3, func(s stage) {
		last, changes := []byte("z"), 0
		defer s.crowd(1, func(ctx context.Context, _ int) error {
			time.Sleep(time.Second)
			changes++
			return change(ctx, s, changes)
		}).disperse()
		defer s.crowd(1, func(context.Context, int) error {
			time.Sleep(100 * time.Millisecond)
			_, err := s.db.Put(s.within(200*time.Millisecond), last, number())
			return err
		}).disperse()
		runs, err := rewrite(s.within(time.Minute), s.db, string(last), 4*time.Second)
		require.NoError(s.t, err, "after %d runs", runs)
	})
}
