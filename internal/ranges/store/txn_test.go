package store_test

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func increment(key string) *wire.Request {
	return Commit(&wire.Txn{Writes: []*wire.Write{{Key: Key(key), Kind: wire.Write_ADD, Delta: 1}}})
}

func requireCode(c *Cluster, code api.Code, req *wire.Request) {
	c.T.Helper()
	_, err := c.Do(req)
	require.True(c.T, api.HasCode(err, code), "want %s, got %v", code, err)
}

// P4, X4.
func TestResentCommitAppliesOnce(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		req := increment("m")
		first, twin := c.Start(1, req), c.Start(1, req)
		ts := (<-first).Timestamp
		require.Equal(t, ts, (<-twin).Timestamp)
		c.Transfer("m", 2)
		c.Split("k")
		c.Crash(2)
		resent := c.Must(req)
		require.True(t, resent.Repeated)
		require.Equal(t, ts, resent.Timestamp)
		require.Equal(t, "1", Value(c.Must(Get("m", 0))))
	})
}

// P4.
func TestBarredCommitNeverApplies(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		req := increment("m")
		settle := &wire.Request{Key: req.Key, Settle: &wire.Settle{Id: req.Commit.Id}}
		requireCode(c, api.Code_NOT_FOUND, settle)
		settle.Settle.Bar = true
		requireCode(c, api.Code_ABORTED, settle)
		c.Crash(1)
		requireCode(c, api.Code_ABORTED, req)
		require.Empty(t, Value(c.Must(Get("m", 0))))
	})
}

// P2: a read is validated at commit, also if it found nothing, and also by the next holder.
func TestChangedReadsConflict(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		readAt := c.Must(Get("m", 0)).Timestamp
		c.Must(Put("m", "v"))
		c.Transfer("m", 2)
		for _, read := range []*wire.Span{{Start: Key("m")}, {Start: Key("a"), End: Key("z")}} {
			req := Put("other", "v")
			req.Commit.Txn.ReadTimestamp, req.Commit.Txn.Reads = readAt, []*wire.Span{read}
			requireCode(c, api.Code_CONFLICT, req)
		}
		req := Put("other", "v")
		req.Commit.Txn.ReadTimestamp, req.Commit.Txn.Reads = readAt, []*wire.Span{{Start: Key("n")}}
		c.Must(req)
	})
}

// X5: a condition that fails on a write in flight is not reported unless that write applies.
func TestFailureFromLostWriteIsNotReported(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.GetPermits("k")
		c.Cut(1, true)
		lost := c.Start(1, Put("k", "lost"))
		create := Put("k", "created")
		create.Commit.Txn.Conditions = []*wire.Condition{{Key: Key("k"), Absent: true}}
		require.False(t, api.HasCode((<-c.Start(1, create)).Err(), api.Code_CONDITION_FAILED))
		require.True(t, api.HasCode((<-lost).Err(), api.Code_OUTCOME_UNKNOWN))
		c.Must(create)
	})
}

// X5, P3: only a current read may pass a write in flight, and then it reads below it.
func TestReadsAndWritesInFlight(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "old"))
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return !isRaft(m, raftpb.MsgApp) })
		write := c.Start(1, Put("k", "new"))
		time.Sleep(10 * time.Millisecond)
		current := <-c.Start(1, Get("k", 0))
		scanned := <-c.Start(1, scanOf("a", "z"))
		require.Equal(t, "old", Value(scanned))
		require.Equal(t, current.Timestamp, scanned.Timestamp)
		fixed := c.Start(1, Get("k", uint64(time.Now().UnixNano())))
		time.Sleep(10 * time.Millisecond)
		c.SetFilter(nil)
		require.Equal(t, "old", Value(current))
		require.Less(t, current.Timestamp, (<-write).Timestamp)
		require.Equal(t, "new", Value(<-fixed))
	})
}

func scanOf(from, to string) *wire.Request {
	return &wire.Request{Key: Key(from), End: Key(to), Scan: &wire.Scan{}}
}

// crossing is a transaction anchored at "a" with a part that reads "r" and increments "m".
type crossing struct {
	prepare, commit *wire.Request
}

func newCrossing(c *Cluster) crossing {
	c.Split("k")
	commit := Put("a", "anchor")
	now := uint64(time.Now().UnixNano())
	commit.Commit.Attempt = &wire.Attempt{Nonce: rand.Uint64(), Born: now, Priority: now}
	part := increment("m").Commit.Txn
	part.ReadTimestamp, part.Reads = c.Must(Get("r", 0)).Timestamp, []*wire.Span{{Start: Key("r")}}
	prepare := &wire.Request{Key: Key("m"), Prepare: &wire.Prepare{Id: commit.Commit.Id, Attempt: commit.Commit.Attempt, Txn: part}}
	commit.Commit.MinTimestamp, commit.Commit.Parts = c.Must(prepare).Timestamp, [][]byte{prepare.Key}
	return crossing{prepare, commit}
}

// X2, X3: whoever holds a part finishes it, and reads wait for that.
func TestAbandonedPartFollowsItsAnchor(t *testing.T) {
	t.Run("committed", func(t *testing.T) {
		Run(t, 3, func(c *Cluster) {
			ts := c.Must(newCrossing(c).commit).Timestamp
			c.Transfer("m", 2)
			read := c.Must(Get("m", 0))
			require.Equal(t, "1", Value(read))
			require.Equal(t, ts, read.Rows[0].Timestamp)
		})
	})
	t.Run("undecided", func(t *testing.T) {
		Run(t, 3, func(c *Cluster) {
			x := newCrossing(c)
			c.Crash(1)
			require.Empty(t, Value(c.Must(Get("m", 0))))
			requireCode(c, api.Code_ABORTED, x.commit)
		})
	})
}

// R2, X2: the records of a part and of its attempt outlast a loss of power, whether they were in the engine or only
// in the log.
func TestPartAndItsOutcomeOutlastTheirReplicas(t *testing.T) {
	for name, before := range map[string]func(*Cluster){
		"in the log": func(*Cluster) {},
		"saved":      func(c *Cluster) { c.Transfer("a", 2); c.Transfer("m", 2) },
		"split":      func(c *Cluster) { c.Split("l") },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Must(newCrossing(c).commit)
				before(c)
				time.Sleep(200 * time.Millisecond)
				for store := range wire.StoreID(3) {
					require.NoError(t, c.Engine(store+1).Flush())
					c.Crash(store + 1)
				}
				for store := range wire.StoreID(3) {
					c.Restart(store + 1)
				}
				require.Equal(t, "1", Value(c.Must(Get("m", 0))))
			})
		})
	}
}

// X2: a part that has waited under an earlier holder is not given its whole time again.
func TestInheritedPartIsSettledByItsAge(t *testing.T) {
	for name, inherit := range map[string]func(*Cluster){
		"after a failover": func(c *Cluster) { c.Crash(1) },
		// The anchor keeps its holder, so only the part's age can have it barred.
		"after a transfer": func(c *Cluster) { time.Sleep(time.Second); c.Transfer("m", 2) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				newCrossing(c)
				inherit(c)
				c.Route("a")
				c.Route("m")
				served := time.Now()
				require.Empty(t, Value(c.Must(Get("m", 0))))
				require.Less(t, time.Since(served), 100*time.Millisecond)
			})
		})
	}
}

// X4: a call under a caller's own ID can be barred for good, without using the ID up.
func TestBarredCallLeavesItsOwnIDUsable(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		id := &wire.TxnID{Anchor: Key("k")}
		call := func() (commit, bar *wire.Request) {
			commit, began := Put("k", "v"), uint64(time.Now().UnixNano())
			commit.Commit.Id, commit.Commit.Began = id, began
			return commit, &wire.Request{Key: id.Anchor, Settle: &wire.Settle{Id: id, Bar: true, Began: began}}
		}
		late, bar := call()
		requireCode(c, api.Code_ABORTED, bar)
		c.Transfer("k", 2)
		requireCode(c, api.Code_ABORTED, late)
		time.Sleep(3 * OutcomeTime)
		requireCode(c, api.Code_TOO_OLD, late)
		require.Empty(t, Value(c.Must(Get("k", 0))))

		again, bar := call()
		require.Equal(t, c.Must(again).Timestamp, c.Must(bar).Timestamp)
	})
}

// X1: what a part read stays locked, and is then protected up to the commit timestamp.
func TestPartProtectsItsReads(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		x := newCrossing(c)
		c.Transfer("a", 2)
		c.Skew(200*time.Millisecond, 2)
		write := c.Start(1, Put("r", "v"))
		ts := c.Must(x.commit).Timestamp
		c.Must(&wire.Request{Key: Key("m"), Resolve: &wire.Resolve{Attempt: x.commit.Commit.Attempt.Nonce, Timestamp: ts}})
		require.Greater(t, (<-write).Timestamp, ts)
	})
}

// P4: a copy of a prepare that arrives after its transaction has ended changes nothing.
func TestDelayedPrepareAppliesNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		x := newCrossing(c)
		c.Must(x.commit)
		require.Equal(t, "1", Value(c.Must(Get("m", 0))))
		time.Sleep(time.Second) // That get did not wait until the part was gone (X15).
		c.Must(x.prepare)
		require.Equal(t, "1", Value(c.Must(Get("m", 0))))
		time.Sleep(time.Second)
		require.Equal(t, "1", Value(c.Must(Get("m", 0))))
	})
}

// P4: no increment is lost or doubled while leases move, ranges split and stores crash.
func TestCountersSurviveTurmoil(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		const each = 60
		counters := []string{"b", "f", "m", "t"}
		var clients sync.WaitGroup
		for i := range 3 * len(counters) {
			clients.Go(func() {
				for range each {
					c.Must(increment(counters[i%len(counters)]))
					time.Sleep(rand.N(200 * time.Millisecond))
				}
			})
		}
		for round := range 12 {
			store := wire.StoreID(round%3 + 1)
			c.Split(string(rune('c' + 2*round)))
			c.Transfer(counters[round%len(counters)], store)
			if round%4 == 3 {
				c.Crash(store)
				c.Restart(store)
			}
			time.Sleep(rand.N(500 * time.Millisecond))
		}
		clients.Wait()
		for _, key := range counters {
			require.Equal(t, strconv.Itoa(3*each), Value(c.Must(Get(key, 0))))
		}
	})
}

// A prepare that was still held when its coordinator gave up used to go ahead, after its abort had come
// and found nothing. It then locked its keys for seconds.
func TestHeldPrepareIsDroppedAtItsTimeout(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		prepare := func(nonce uint64, timeoutMs uint32) *wire.Request {
			now := uint64(time.Now().UnixNano())
			attempt := &wire.Attempt{Nonce: nonce, Born: now, Priority: now - nonce*uint64(time.Millisecond)}
			return &wire.Request{Key: Key("m"), TimeoutMs: timeoutMs, Prepare: &wire.Prepare{
				Id: NewID(Key("z")), Attempt: attempt, Txn: increment("m").Commit.Txn,
			}}
		}
		c.Must(prepare(1, 0))
		older := c.Start(1, prepare(100, 50))
		time.Sleep(55 * time.Millisecond)
		c.Must(&wire.Request{Key: Key("m"), Resolve: &wire.Resolve{Attempt: 1}})
		require.True(t, (<-older).Redirect)
	})
}
