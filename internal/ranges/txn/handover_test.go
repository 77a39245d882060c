package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

func handOff(from *Scheduler, now time.Duration) *Scheduler {
	to := &Scheduler{}
	to.Inherit(Received(from.Carried(now, true), now), now)
	return to
}

func keptFrom(s *Scheduler, o Owner, key string, now time.Duration) bool {
	return s.Spans.Against([]*command.Version{{Key: []byte(key)}}, o, now) != nil
}

func TestHandoffCarriesOnlyRenewedLocks(t *testing.T) {
	var first Scheduler
	long, writer := aged(2), aged(4)
	first.Locks.Acquire([]byte("a"), long, 0)
	first.Spans.Acquire(span.Span{Start: []byte("k"), End: []byte("p")}, long, 0)
	first.Locks.Acquire([]byte("c"), aged(3), 0)
	require.Nil(t, first.Carried(0, true))
	first.Renew(long.ID, 0, 1)
	require.Nil(t, first.Carried(1+LockTime, true), "expired")

	third := handOff(handOff(&first, 1), 2)
	for key, kept := range map[string]bool{"a": true, "b": false, "c": false, "l": true, "p": false} {
		require.Equal(t, kept, keptFrom(third, writer, key, 2), key)
	}
	require.False(t, keptFrom(third, long, "a", 2))
	require.False(t, keptFrom(third, aged(1), "a", 2), "an older one")
	require.False(t, keptFrom(third, writer, "a", 2+LockTime), "they end by themselves")
	third.Renew(long.ID, 0, LockTime)
	require.True(t, keptFrom(third, writer, "a", 2+LockTime))
	third.Spans.Release(long.ID, LockTime)
	require.False(t, keptFrom(third, writer, "a", LockTime))
}

func TestHandoffCarriesLittleOfManyLocks(t *testing.T) {
	var s Scheduler
	const owners = carriedOwners + 1
	for n := range owners {
		o := aged(uint64(n + 1))
		for i := 100; i < 200; i++ {
			s.Locks.Acquire(fmt.Append(nil, n, "/", i), o, 0)
		}
		s.Renew(o.ID, 0, 0)
	}
	carried := s.Carried(0, true).Held
	require.Len(t, carried, carriedOwners)
	require.Len(t, carried[0].Spans, 1)
	next := handOff(&s, 0)
	for key, kept := range map[string]bool{"0/099": false, "0/100": true, "0/150": true, "0/199": true, "0/1990": false} {
		require.Equal(t, kept, keptFrom(next, aged(owners+1), key, 0), key)
	}
}

func TestHandoffsDoNotRenewLocks(t *testing.T) {
	for _, timed := range []bool{false, true} {
		s, dead, now := &Scheduler{}, aged(1), time.Duration(0)
		s.Locks.Acquire([]byte("a"), dead, 0)
		s.Renew(dead.ID, 0, 0)
		for ; now <= LockTime; now += LockTime / 4 {
			carried := s.Carried(now, timed)
			s = &Scheduler{}
			s.Inherit(Received(carried, now), now)
		}
		require.False(t, keptFrom(s, aged(2), "a", now), "timed: %v", timed)
	}
}

func TestNotedLocksBeginWithTheNextLeaseUnlessStale(t *testing.T) {
	var first Scheduler
	long := aged(1)
	first.Locks.Acquire([]byte("a"), long, 0)
	first.Renew(long.ID, 0, 0)
	for began, kept := range map[time.Duration]bool{10 * LockTime: true, staleAfter: false} {
		var next Scheduler
		next.Inherit(Received(first.Carried(0, false), 0), began)
		require.Equal(t, kept, keptFrom(&next, aged(2), "a", began), began)
		require.False(t, keptFrom(&next, aged(2), "a", began+LockTime), "they end by themselves")
	}
}
