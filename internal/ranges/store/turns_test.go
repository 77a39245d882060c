package store_test

import (
	"math/rand/v2"
	"testing"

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

// readingPart only reads "r".
func readingPart(c *Cluster) *wire.Request {
	return partOf(Key("r"), &wire.Txn{ReadTimestamp: c.Must(Get("r", 0)).Timestamp, Reads: []*wire.Span{{Start: Key("r")}}})
}

// X8: parts that only read a key are no chain of commits on it.
func TestEarlyReadBesideManyReadingParts(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		c.Must(Put("r", "stored"))
		for range txn.MaxChain {
			c.Must(readingPart(c))
		}
		early := Get("r", 0)
		early.Get.LockOwner, early.Get.Early = 1, true
		// On the test's own goroutine a panic would hang, since the store then waits for its caller to leave.
		answer := make(chan *wire.Response)
		go func() { answer <- <-c.Start(1, early) }()
		require.Equal(t, "stored", Value(<-answer))
	})
}
