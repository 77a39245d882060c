package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// X12: the younger one may come to wait for a lock that the older has elsewhere.
func TestCommitStopsWaitingForALockThatGoesToAYoungerOne(t *testing.T) {
	var s txn.Scheduler
	key := []byte("uk")
	aged := func(since uint64) txn.Owner {
		return txn.Owner{ID: since, Claim: &wire.Claim{Since: since}, Leaves: time.Hour}
	}
	first, waiter, younger := aged(1), &txn.Party{Owner: aged(2)}, aged(3)
	younger.Claim.Several = true
	plan, err := txn.NewPlan(&wire.Txn{Writes: []*wire.Write{{Key: key}}, LockOwner: waiter.ID, Claim: waiter.Claim})
	require.NoError(t, err)

	require.Nil(t, s.Locks.Acquire(key, first, 1))
	_, turn := s.GivesWay(waiter, plan, true, 1)
	s.Park(&txn.Waiter{Until: time.Hour}, turn, waiter)
	require.NotNil(t, s.Locks.Acquire(key, younger, 1))
	s.Locks.Release(key, first, 1)
	owner, _ := s.Locks.OwnerOf(key, 1)
	require.Equal(t, younger.ID, owner.ID)

	require.NotNil(t, s.Room.Next(), "it sleeps on")
	yields, _ := s.GivesWay(waiter, plan, true, 1)
	require.False(t, yields)
}
