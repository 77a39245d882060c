package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
)

func woken(r *Room) (calls []any) {
	for w := r.Next(); w != nil; w = r.Next() {
		calls = append(calls, w.Call)
	}
	return calls
}

func TestRoomWakesEachCallOnceAndInOrder(t *testing.T) {
	var r Room
	var a, b Signal
	for i, on := range []*Signal{&a, &b, &a, &b, &a, &b} {
		r.Park(&Waiter{Call: i, Until: time.Duration(i)}, on)
	}
	require.False(t, r.AnyWoken())
	r.WakeOverdue(0)
	a.fire()
	a.fire()
	require.True(t, r.AnyWoken())
	require.Equal(t, []any{0, 2, 4}, woken(&r))
	require.False(t, r.AnyWoken())
	r.WakeAll()
	b.fire()
	require.Equal(t, []any{1, 3, 5}, woken(&r))
	require.True(t, r.Empty())
}

func TestParkedCallsKeepTheirLocksAndPlacesWithoutAskingAgain(t *testing.T) {
	var s Scheduler
	key, slow := []byte("m"), inFlight("", 1)
	s.Intents.Add(slow)
	parties := []*Party{{Owner: aged(1)}, {Owner: aged(2)}, {Owner: aged(3)}}
	for i, a := range parties {
		a.Leaves = time.Second
		on := s.Acquire(key, a, 0)
		if on == nil {
			on = slow.Gone()
		}
		s.Park(&Waiter{Call: i, Until: a.Leaves}, on, a)
	}
	now := 5 * LockTime
	s.Expire(now)
	require.Empty(t, woken(&s.Room))
	s.Intents.Delete(slow)
	require.Equal(t, []any{0}, woken(&s.Room))
	require.Nil(t, s.Acquire(key, parties[0], now))

	// Its client never commits.
	s.Expire(now + LockTime - 1)
	require.Empty(t, woken(&s.Room))
	s.Expire(now + LockTime)
	require.Equal(t, []any{1}, woken(&s.Room))
	require.Nil(t, s.Acquire(key, parties[1], now+LockTime))
}

func TestCommitThatExpiresWakesThoseBehindIt(t *testing.T) {
	var s Scheduler
	first, alone := enqueue(&s.Queue, "1", "a"), enqueue(&s.Queue, "x", "z")
	s.Park(&Waiter{Call: "behind", Until: time.Hour}, first.Gone(), &Party{})
	s.Expire(first.Expires)
	require.Equal(t, []any{"behind"}, woken(&s.Room))
	require.NotNil(t, s.Queue.Find(alone.ID))
}

// X10.
func TestScanHoldsUpOnlyYoungerWritersOfItsKeys(t *testing.T) {
	var locks SpanLocks
	held := func(key string, by Owner, now time.Duration) bool {
		return locks.Against(plan(t, writing(key)).Writes, by, now) != nil
	}
	lock := locks.Acquire(span.Span{Start: []byte("c"), End: []byte("p")}, aged(5), 0)
	require.True(t, held("m", aged(6), 0))
	require.False(t, held("m", aged(4), 0) || held("m", aged(5), 0) || held("p", aged(6), 0) || held("m", aged(6), LockTime))
	lock.Keys.End = []byte("k")
	require.False(t, held("m", aged(6), 0))

	for i := range uint64(2 * maxSpanLocks) {
		locks.Acquire(span.Key([]byte("z")), aged(100+i), 0)
	}
	require.Len(t, locks.locks, maxSpanLocks)
	waiter := watch(locks.Against(plan(t, writing("d")).Writes, aged(6), 0))
	locks.Release(aged(5).ID, 0)
	require.True(t, closed(waiter))
}
