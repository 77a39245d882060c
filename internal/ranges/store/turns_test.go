package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// partOf returns the prepare of a new transaction that is anchored at "a".
func partOf(key []byte, t *wire.Txn) *wire.Request {
	id := NewID(Key("a"))
	attempt := &wire.Attempt{Nonce: rand.Uint64() | 1, Born: id.Born, Priority: id.Born}
	return &wire.Request{Key: key, Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: t, MayVoteEarly: true}}
}

// partThatReads only reads "r".
func partThatReads(c *Cluster) *wire.Request {
	return partOf(Key("r"), &wire.Txn{ReadTimestamp: c.Must(Get("r", 0)).Timestamp, Reads: []*wire.Span{{Start: Key("r")}}})
}

// X8: parts that only read a key are no chain of commits on it.
func TestEarlyReadBesideManyReadingParts(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		c.Must(Put("r", "stored"))
		for range txn.MaxChain {
			c.Must(partThatReads(c))
		}
		early := Get("r", 0)
		early.Get.LockOwner, early.Get.Early = 1, true
		// On the test's own goroutine a panic would hang, since the store then waits for its caller to leave.
		answer := make(chan *wire.Response)
		go func() { answer <- <-c.Start(1, early) }()
		require.Equal(t, "stored", Value(<-answer))
	})
}

// P10: a caller that has gone holds nothing, whether its read still waits or comes after the word of that.
func TestDepartedCallersGetNoLock(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		unlock := func(owner uint64, gone bool) {
			c.Must(&wire.Request{Key: Key("a"), Unlock: &wire.Unlock{LockOwner: owner, Gone: gone}})
		}
		c.Must(lockingGet(1, false))
		waits := c.Start(1, lockingGet(2, false))
		unlock(2, true)
		unlock(3, true)
		late, patient := c.Start(1, lockingGet(3, false)), c.Start(1, lockingGet(4, false))
		began := time.Now()
		unlock(1, false)
		require.NoError(t, (<-patient).Err())
		require.Less(t, time.Since(began), txn.LockTime/2)
		require.Error(t, (<-waits).Err())
		require.Error(t, (<-late).Err())
	})
}
