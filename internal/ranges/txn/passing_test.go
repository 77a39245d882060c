package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var step = []byte("step")

func climber(age uint64) Owner {
	o := aged(age)
	o.Climbs = true
	return o
}

func earlyReader(age, holds uint64) Owner {
	o := aged(age)
	o.Early, o.Holds = true, holds
	return o
}

func prepareStep(s *Scheduler) *Intent {
	part := &Intent{Timestamp: 1, Writes: []*command.Version{{Key: step}}, Part: &command.Part{Attempt: &wire.Attempt{}}}
	s.Intents.Add(part)
	return part
}

func TestEarlyReadersPassAWaiterThatClimbs(t *testing.T) {
	var l Locks
	slow, last, passed := climber(1), earlyReader(2, 0), 0
	require.Nil(t, l.Acquire(step, last, 0))
	for ; l.Acquire(step, slow, 0) != nil && passed <= 2*maxPasses; passed++ {
		next := earlyReader(last.ID+1, 0)
		require.NotNil(t, l.Acquire(step, next, 0))
		l.Release(step, last, 0)
		last = next
	}
	require.Equal(t, maxPasses+1, passed, "turns until its own")
}

func TestLastLockIsTakenFromOneThatHasYetToRead(t *testing.T) {
	var s Scheduler
	slow, part := climber(1), prepareStep(&s)
	reads := func() bool {
		require.Nil(t, s.Locks.Acquire(step, slow, 0))
		_, wait := s.LockingRead(step, false, 0)
		return wait == nil
	}
	takes := func(o Owner) bool {
		defer s.Locks.Release(step, o, 0)
		return s.Locks.Acquire(step, o, 0) == nil
	}
	for range maxPasses / passesPerTaking {
		require.False(t, reads())
		require.False(t, takes(earlyReader(2, 0)), "by one that keeps nothing from others")
		require.True(t, takes(earlyReader(2, 1)))
	}
	require.False(t, reads())
	require.False(t, takes(earlyReader(2, 1)), "too often")
	s.Intents.Delete(part)
	require.True(t, reads())
	require.False(t, takes(earlyReader(2, 1)), "once it has read")
}

// X15.
func TestWaitersForAPartGoOnOnceItIsWritten(t *testing.T) {
	var s Scheduler
	part := prepareStep(&s)
	_, read := s.LockingRead(step, false, 0)
	for _, on := range []*Signal{read, s.AwaitPart(&Party{}, &Plan{Writes: part.Writes, Txn: &wire.Txn{}}, part, 0)} {
		s.Room.Park(&Waiter{Until: time.Hour}, on)
	}
	s.Intents.Decide(part, 2)
	s.Intents.Resolve(part)
	require.True(t, s.Room.Empty())
}

func TestEachTurnOfABatchAddsToTheHeat(t *testing.T) {
	var l Locks
	o := aged(1)
	o.Claim.Keep = true
	require.Nil(t, l.Acquire(step, o, 0))
	for o.Claim.Position = range 30 {
		l.Release(step, o, 0)
	}
	l.Release(step, aged(1), 0)
	require.GreaterOrEqual(t, l.Heat(step, 0), uint32(20))
}
