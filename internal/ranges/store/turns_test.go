package store_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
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

// amongParts prepares a new part every 5 ms, and commits each 10 ms after its vote. It does so for 10 s, and fails
// unless a request that comes early on is served meanwhile.
func amongParts(c *Cluster, part func() *wire.Request, req func() *wire.Request) {
	commit := func() {
		prepare := part()
		if vote := <-c.Start(1, prepare); vote.Timestamp != 0 && vote.Error == nil {
			time.Sleep(10 * time.Millisecond)
			<-c.Start(1, &wire.Request{Key: prepare.Key, Resolve: &wire.Resolve{Attempt: prepare.Prepare.Attempt.Nonce, Timestamp: vote.Timestamp}})
		}
	}
	served := make(chan error, 1)
	for i := 0; i < 2000 && len(served) == 0; i++ {
		go commit()
		time.Sleep(5 * time.Millisecond)
		if i == 10 {
			go func() {
				_, err := c.Do(req())
				served <- err
			}()
		}
	}
	inTime := len(served) > 0
	require.NoError(c.T, <-served)
	time.Sleep(2 * time.Second)
	require.True(c.T, inTime, "the request waited for 10 s, until the parts stopped coming")
}

// partThatWrites does not read its keys.
func partThatWrites(keys ...string) *wire.Request {
	t := &wire.Txn{}
	for _, key := range keys {
		t.Writes = append(t.Writes, &wire.Write{Key: Key(key)})
	}
	return partOf(t.Writes[0].Key, t)
}

// X10.
func TestWriteIsNotStarvedByReadingParts(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		amongParts(c, func() *wire.Request { return partThatReads(c) }, func() *wire.Request { return Put("r", "new") })
	})
}

// X9, X10.
func TestLockingReadIsNotStarvedByPartsThatShareItsKey(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		amongParts(c, func() *wire.Request { return partThatWrites("r") }, func() *wire.Request {
			get := Get("r", 0)
			get.Get.LockOwner, get.Get.Claim, get.Get.Early = 1, &wire.Claim{Since: uint64(time.Now().UnixNano())}, true
			return get
		})
	})
}

func TestSplitIsNotStarvedByPartsOnBothItsSides(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		amongParts(c, func() *wire.Request { return partThatWrites(fmt.Sprint("l", rand.Int()), fmt.Sprint("x", rand.Int())) }, func() *wire.Request {
			return &wire.Request{Key: Key("r"), Split: &wire.Split{Range: 1000}}
		})
	})
}

// X10: each of eight keys is free most of the time, but never all at once.
func TestCommitOnSeveralKeysIsNotStarvedByParts(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		all := &wire.Txn{}
		for i := range 8 {
			all.Writes = append(all.Writes, &wire.Write{Key: Key(fmt.Sprint("r", i)), Kind: wire.Write_ADD, Delta: 1})
		}
		var parts atomic.Int64
		amongParts(c, func() *wire.Request {
			w := all.Writes[parts.Add(1)%8]
			return partOf(w.Key, &wire.Txn{Writes: []*wire.Write{w}})
		}, func() *wire.Request { return Commit(all) })
	})
}

// Recovery: a coordinator is killed after a prepare. The part's keys are served again within 3 s, however long before
// the commit the transaction's ID was made. That is when its caller first asked for it.
func TestPartOfAKilledCoordinatorIsSettledWithinThreeSeconds(t *testing.T) {
	for _, age := range []time.Duration{0, 10 * time.Second} {
		t.Run(age.String(), func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Split("k")
				c.Transfer("a", 3)
				id := NewID(Key("a"))
				time.Sleep(age)
				attempt := &wire.Attempt{Nonce: 1, Born: uint64(time.Now().UnixNano()), Priority: id.Born}
				c.Must(&wire.Request{Key: Key("r"), Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: Put("r", "v").Commit.Txn}})
				c.Crash(3)
				began := time.Now()
				c.Must(Get("r", 0))
				require.Less(t, time.Since(began), 3*time.Second)
			})
		})
	}
}

// A coordinator whose deadline passes while a prepare is under way aborts the part, and the abort may be served first.
// Nobody ends the part then. No node has failed, so it should not keep others from its keys for longer than a killed
// coordinator's may, however long its transaction has been trying.
func TestPrepareThatComesAfterItsAbortHoldsNobodyUpForLong(t *testing.T) {
	for _, age := range []time.Duration{0, 10 * time.Second} {
		t.Run(age.String(), func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Split("k")
				id := NewID(Key("a"))
				time.Sleep(age)
				attempt := &wire.Attempt{Nonce: 1, Born: uint64(time.Now().UnixNano()), Priority: id.Born}
				c.Must(&wire.Request{Key: Key("r"), Resolve: &wire.Resolve{Attempt: attempt.Nonce}})
				// The holder may refuse this.
				_, _ = c.Do(&wire.Request{Key: Key("r"), Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: Put("r", "v").Commit.Txn}})
				began := time.Now()
				c.Must(Get("r", 0))
				require.Less(t, time.Since(began), 3*time.Second)
			})
		})
	}
}

// X9, X10: a committed part is written only after the undecided ones that share its key. If one of those is older than
// an attempt that waits for it, that one may be waiting for the attempt in turn.
func TestAttemptDoesNotWaitForAnOlderOneByWayOfACommittedPart(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		old := partThatWrites("r")
		time.Sleep(time.Millisecond)
		middle := partOf(Key("s"), &wire.Txn{Gets: [][]byte{Key("s")}})
		time.Sleep(time.Millisecond)
		young := partThatWrites("r", "s")
		c.Must(old)
		vote := c.Must(young).Timestamp
		waits := c.Start(1, middle)
		began := time.Now()
		c.Start(1, &wire.Request{Key: young.Key, Resolve: &wire.Resolve{Attempt: young.Prepare.Attempt.Nonce, Timestamp: vote}})
		require.True(t, (<-waits).Yielded)
		require.Less(t, time.Since(began), txn.LockTime)
	})
}

// X10: between two of one age, the one that keeps the other off the keys that it waits for must not yield to its parts.
func TestTransactionsOfOneAgeDoNotBothGiveWay(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		age := NewID(Key("a")).Born
		part := func(owner, nonce uint64, key string) *wire.Request {
			req := partOf(Key(key), &wire.Txn{LockOwner: owner, Writes: []*wire.Write{{Key: Key(key), Kind: wire.Write_ADD}}})
			req.Prepare.Attempt = &wire.Attempt{Nonce: nonce, Born: age, Priority: age, Owner: owner}
			return req
		}
		first, second := part(1, 9, "r"), part(2, 5, "r")
		c.Must(second)
		waits := c.Start(1, first)
		time.Sleep(10 * time.Millisecond)
		c.Must(abortOf(second))
		require.False(t, (<-waits).Yielded)
		require.True(t, c.Must(part(2, 3, "r")).Yielded)
	})
}

func abortOf(prepare *wire.Request) *wire.Request {
	return &wire.Request{Key: prepare.Key, Resolve: &wire.Resolve{Attempt: prepare.Prepare.Attempt.Nonce}}
}

// X10: a prepare that waits keeps younger parts off all its keys, but only until its attempt is aborted.
func TestAbortEndsTheWaitOfItsPrepare(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		old := partOf(Key("r"), &wire.Txn{Gets: [][]byte{Key("r"), Key("s")}})
		time.Sleep(time.Millisecond)
		c.Must(partThatWrites("r"))
		waits := c.Start(1, old)
		time.Sleep(10 * time.Millisecond)
		require.True(t, c.Must(partThatWrites("s")).Yielded)
		c.Must(abortOf(old))
		require.False(t, c.Must(partThatWrites("s")).Yielded)
		require.True(t, (<-waits).Recalled)
	})
}

// P10: the commit of a caller that has gone leaves the queue, and takes no turn.
func TestDepartedCallerLeavesTheCommitQueue(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		commit := func() *wire.Request {
			adds := []*wire.Write{{Key: Key("a"), Kind: wire.Write_ADD}, {Key: Key("r"), Kind: wire.Write_ADD}}
			return &wire.Request{Key: Key("a"), Commit: &wire.Commit{Id: NewID(Key("a")), Txn: &wire.Txn{Writes: adds}}}
		}
		first, gone := commit(), commit()
		require.True(t, (<-c.Start(1, first)).CrossesRanges)
		waits := c.Start(1, gone)
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		c.Must(&wire.Request{Key: Key("a"), Unlock: &wire.Unlock{LockOwner: gone.Commit.Ticket(), Gone: true}})
		require.Error(t, (<-waits).Err())
		c.Must(&wire.Request{Key: Key("a"), Finish: &wire.Finish{Id: first.Commit.Id}})
		require.True(t, (<-c.Start(1, commit())).CrossesRanges)
		require.Less(t, time.Since(began), txn.LockTime)
	})
}

// X12: a promised import may be waiting for an attempt's parts in other ranges. So no decision waits for the import,
// not even by way of a commit that is ahead of it in the queue.
func TestCommitThatWaitsForAnImportLeavesTheQueue(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		l := beginLoad(c, 1, "imported", wire.ImportStep_REPLACE).ingest("h")
		across := func() *wire.Commit {
			commit := &wire.Commit{Id: NewID(Key("h")), Txn: &wire.Txn{Writes: []*wire.Write{{Key: Key("h")}, {Key: Key("r")}}}}
			require.True(t, (<-c.Start(1, &wire.Request{Key: Key("h"), Commit: commit})).CrossesRanges)
			return commit
		}
		first := across()
		put := c.Start(1, Put("h", "after"))
		time.Sleep(time.Millisecond)
		last := across()
		at := l.promise()
		c.Must(&wire.Request{Key: Key("h"), Finish: &wire.Finish{Id: first.Id}})

		began, attempt := time.Now(), &wire.Attempt{Nonce: 1, Born: last.Id.Born, Priority: last.Id.Born}
		decision := &wire.Commit{Id: last.Id, Attempt: attempt, Txn: Put("h", "v").Commit.Txn}
		require.True(t, c.Must(&wire.Request{Key: Key("h"), Commit: decision}).Yielded)
		require.Less(t, time.Since(began), txn.LockTime)
		l.commit(at)
		require.Greater(t, (<-put).Timestamp, at)
	})
}

// X10: an abort may be served at any moment of a long evaluation. Nobody would end a part that came after it.
func TestAbortDuringItsPreparesEvaluationLeavesNoPart(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		counters := &wire.Txn{}
		for i := range 5000 {
			counters.Writes = append(counters.Writes, &wire.Write{Key: Key(fmt.Sprint("r", i)), Kind: wire.Write_ADD})
		}
		for lag := 1; lag < 1<<17; lag *= 2 {
			prepare, voted := partOf(Key("r0"), counters), make(chan *wire.Response)
			go func() { voted <- <-c.Start(1, prepare) }()
			for range lag {
				runtime.Gosched() // The clock stands still meanwhile.
			}
			c.Must(abortOf(prepare))
			require.NoError(t, (<-voted).Err())
			began := time.Now()
			c.Must(Get("r0", 0))
			require.Less(t, time.Since(began), txn.LockTime)
		}
	})
}

func lockingScan(limit uint32, reverse bool) *wire.Request {
	return &wire.Request{Key: Key("a"), End: Key("d"), Scan: &wire.Scan{LockOwner: 1, Claim: &wire.Claim{Since: 1}, Limit: limit, Reverse: reverse}}
}

// X10: a caller that keeps its transaction itself gives each call a deadline of its own.
func TestRenewedLockOutlastsTheCallThatTookIt(t *testing.T) {
	for name, lock := range map[string]*wire.Request{"key": lockingGet(1, false), "page": lockingScan(0, false)} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Must(Put("a", "before"))
				lock.TimeoutMs = 200
				require.NoError(t, (<-c.Start(1, lock)).Err())
				put := c.Start(1, Put("a", "after"))
				for range 15 {
					time.Sleep(40 * time.Millisecond)
					require.NoError(t, (<-c.Start(1, &wire.Request{Key: Key("a"), TimeoutMs: 200, Get: &wire.Get{Renews: 1}})).Err())
				}
				require.Empty(t, put)
				require.NoError(t, (<-put).Err())
			})
		})
	}
}

// X10: a scan locks only what it has read, but gives up nothing that an earlier one of the same span has.
func TestShortScanKeepsTheLockOfALongerOne(t *testing.T) {
	for _, reverse := range []bool{false, true} {
		t.Run(fmt.Sprint("reverse=", reverse), func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				putWaits := func() bool {
					began := time.Now()
					c.Must(Put("b", "v"))
					return time.Since(began) > txn.LockTime/2
				}
				for _, key := range []string{"a", "a2", "b", "c", "c2"} {
					c.Must(Put(key, "v"))
				}
				c.Must(lockingScan(1, reverse))
				require.False(t, putWaits())
				c.Must(lockingScan(0, reverse))
				c.Must(lockingScan(1, reverse))
				require.True(t, putWaits())
			})
		})
	}
}
