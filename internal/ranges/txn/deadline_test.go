package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two such waiters would take the lock from each other, and wake each other, for as long as the instant lasts.
func TestLockIsNotPassedToAWaiterAtItsDeadline(t *testing.T) {
	const deadline = time.Second
	var locks Locks
	key, a, b := []byte("k"), aged(2), aged(3)
	a.Deadline, a.Leaves, b.Deadline, b.Leaves = deadline, deadline+1, deadline, deadline+1
	require.Nil(t, locks.Acquire(key, aged(1), deadline-LockTime))
	require.NotNil(t, locks.Acquire(key, a, deadline-1))
	require.NotNil(t, locks.Acquire(key, b, deadline-1))
	require.Nil(t, locks.Acquire(key, b, deadline))
	require.Nil(t, locks.Acquire(key, a, deadline))
}

// P10: the oldest would not finish, and by then neither would the next.
func TestLockGoesToTheLeastLateIfAllAreLate(t *testing.T) {
	const now = 990 * time.Millisecond
	var locks Locks
	key := []byte("k")
	require.Nil(t, locks.Acquire(key, aged(1), now))
	for i, o := range []Owner{aged(2), aged(3), aged(4)} {
		o.Waited, o.Deadline = now, now+[]time.Duration{1, 40, 20}[i]*time.Millisecond
		require.NotNil(t, locks.Acquire(key, o, now))
	}
	locks.Release(key, aged(1), now)
	owner, _ := locks.OwnerOf(key, now)
	require.Equal(t, aged(3).ID, owner.ID)
}
