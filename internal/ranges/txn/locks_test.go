package txn

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// aged returns an owner that began at the given time.
func aged(since uint64) Owner { return Owner{ID: 1000 - since, Claim: &wire.Claim{Since: since}} }

func TestLockPassesToTheOldestOnReleaseOrExpiry(t *testing.T) {
	var locks Locks
	key := []byte("m")
	require.Nil(t, locks.Acquire(key, aged(5), 0))
	require.Nil(t, locks.Acquire([]byte("other"), aged(2), 0))
	third, second := watch(locks.Acquire(key, aged(3), 0)), watch(locks.Acquire(key, aged(2), 0))
	locks.Release(key, aged(9), 0)
	require.False(t, closed(second))

	locks.Release(key, aged(5), 0)
	require.True(t, closed(second))
	require.False(t, closed(third))
	require.NotNil(t, locks.Acquire(key, aged(3), LockTime-1))
	require.Nil(t, locks.Acquire(key, aged(3), LockTime))

	last := watch(locks.Acquire(key, aged(4), LockTime))
	locks.Clear()
	require.True(t, closed(last))
}

func TestKeyIsHotWhileSeveralWait(t *testing.T) {
	for _, early := range []bool{false, true} {
		var locks Locks
		key := []byte("k")
		for i, hot := range []bool{false, false, true} {
			owner := aged(uint64(i))
			owner.Early = early
			locks.Acquire(key, owner, 0)
			require.Equal(t, hot, locks.Hot(key))
		}
		for i, contended := range []bool{!early, false, false} {
			locks.Release(key, aged(uint64(i)), 0)
			require.Equal(t, contended, locks.Contended(), "an early reader does not wait for replication")
			require.False(t, locks.Hot(key))
		}
	}
}

func TestLockSkipsAWaiterWhoseCallerHasGivenUp(t *testing.T) {
	var locks Locks
	key, hasty := []byte("k"), aged(2)
	hasty.Deadline = time.Millisecond
	locks.Acquire(key, aged(1), 0)
	locks.Acquire(key, hasty, 0)
	locks.Acquire(key, aged(3), 0)
	locks.Release(key, aged(1), time.Millisecond)
	require.Nil(t, locks.Acquire(key, aged(3), time.Millisecond))
}

func TestLockLastsLongerWithEachConflict(t *testing.T) {
	for conflicts, lasts := range map[uint32]time.Duration{0: LockTime, 1: LockTime, 2: 2 * LockTime, 4: 8 * LockTime, 1 << 31: 32 * LockTime} {
		var locks Locks
		key, slow := []byte("k"), aged(1)
		slow.Claim.Conflicts = conflicts
		locks.Acquire(key, slow, 0)
		require.NotNil(t, locks.Acquire(key, aged(2), lasts-1))
		require.Nil(t, locks.Acquire(key, aged(2), lasts))
	}
}

func TestKeptLockTakesItsCommitsInOrder(t *testing.T) {
	var locks Locks
	key := []byte("k")
	at := func(position uint32, keep bool) Owner {
		return Owner{ID: 7, Claim: &wire.Claim{Position: position, Keep: keep}}
	}
	require.Nil(t, locks.Acquire(key, at(0, false), 0))
	other, third, second := watch(locks.Acquire(key, aged(1), 0)), watch(locks.Earlier(key, at(2, false), 0)), watch(locks.Acquire(key, at(1, false), 0))
	require.False(t, closed(second) || closed(third))
	locks.Release(key, at(0, true), 0)
	require.True(t, closed(second))
	require.Nil(t, locks.Earlier(key, at(1, true), 0))
	require.NotNil(t, locks.Earlier(key, at(2, false), 0))
	locks.Release(key, at(1, true), 0)
	require.Nil(t, locks.Earlier(key, at(2, false), 0))
	require.False(t, closed(other))
	require.Nil(t, locks.Earlier(key, at(9, false), LockTime), "a commit that never comes holds up the next only while the lock lasts")
	require.True(t, closed(other))
}

// X10: transactions that lock keys in any order all finish while no time passes, so no lock has to expire.
func TestLocksNeverWaitInACircle(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var locks Locks
		type transaction struct {
			Owner
			keys []int
			got  int
		}
		var running []*transaction
		for _, since := range random.Perm(8) {
			running = append(running, &transaction{Owner: aged(uint64(since)), keys: random.Perm(4)[:1+random.IntN(4)]})
		}
		for steps := 0; len(running) > 0; steps++ {
			require.Less(t, steps, 10_000, "seed %d", seed)
			i := random.IntN(len(running))
			tx := running[i]
			if tx.got < len(tx.keys) {
				if tx.Claim.Several = tx.got > 0; locks.Acquire([]byte{byte(tx.keys[tx.got])}, tx.Owner, 0) == nil {
					tx.got++
				}
				continue
			}
			commits := true
			for _, key := range tx.keys {
				owner, locked := locks.OwnerOf([]byte{byte(key)}, 0)
				commits = commits && (!locked || owner.ID == tx.ID || !owner.Outranks(tx.Owner))
				locks.Release([]byte{byte(key)}, tx.Owner, 0)
			}
			if tx.got = 0; commits {
				running = append(running[:i], running[i+1:]...)
			}
		}
	}
}

func TestSplitLeavesEachLockWithItsKeys(t *testing.T) {
	var left, right Scheduler
	cut, owner := []byte("m"), aged(1)
	for _, key := range []string{"a", "z"} {
		require.Nil(t, left.Locks.Acquire([]byte(key), owner, 0))
	}
	left.Spans.Acquire(span.Span{Start: []byte("k"), End: []byte("p")}, owner, 0)
	waiting := watch(left.Locks.Acquire([]byte("z"), aged(2), 0))
	left.Renew(owner.ID, 0, LockTime-1)

	right.Inherit(left.Reshape(span.Span{Start: []byte("a"), End: cut}, 0), 0)
	require.True(t, closed(waiting))
	for key, s := range map[string]*Scheduler{"a": &left, "z": &right} {
		_, locked := s.Locks.OwnerOf([]byte(key), LockTime)
		require.True(t, locked, "with its renewal")
		s.Locks.Release([]byte(key), owner, LockTime)
		require.True(t, s.Locks.Empty())
	}
	for key, s := range map[string]*Scheduler{"l": &left, "n": &right} {
		require.NotNil(t, s.Spans.Against([]*command.Version{{Key: []byte(key)}}, aged(2), LockTime))
	}
}
