package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// lockingGet reads "a".
func lockingGet(owner uint64, early bool) *wire.Request {
	req := Get("a", 0)
	req.Get.LockOwner, req.Get.Early = owner, early
	return req
}

func TestLockOutlastsASlowCommitAcrossRangesButNotALostOne(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		read := c.Must(lockingGet(1, false))
		require.True(t, (<-c.Start(1, Commit(&wire.Txn{
			ReadTimestamp: read.Timestamp, Reads: []*wire.Span{{Start: Key("a")}}, LockOwner: 1,
			Writes: []*wire.Write{{Key: Key("a")}, {Key: Key("z")}},
		}))).CrossesRanges)
		began := time.Now()
		c.Must(lockingGet(2, false))
		require.Greater(t, time.Since(began), 4*txn.LockTime)
		require.Less(t, time.Since(began), time.Second)
	})
}

// link is a transaction that reads "a" early and adds its name to it. The test plays its coordinator.
type link struct {
	*Cluster
	whole   *wire.Request
	attempt *wire.Attempt
	vote    uint64
	// answer has the first answer to the whole transaction.
	answer <-chan *wire.Response
}

// startLink sends the commit to the first store. If it crosses, it also puts its name under "z", in another range.
func startLink(c *Cluster, name string, crosses bool) *link {
	owner, now := rand.Uint64()|1, uint64(time.Now().UnixNano())
	read := <-c.Start(1, lockingGet(owner, true))
	require.NoError(c.T, read.Err())
	t := &wire.Txn{
		LockOwner: owner, Conditions: []*wire.Condition{{Key: Key("a"), Value: []byte(Value(read)), Early: true}},
		Writes: []*wire.Write{{Key: Key("a"), Value: []byte(Value(read) + name)}},
	}
	if crosses {
		t.Writes = append(t.Writes, &wire.Write{Key: Key("z"), Value: []byte(name)})
	}
	l := &link{Cluster: c, whole: Commit(t), attempt: &wire.Attempt{Nonce: owner, Born: now, Priority: now}}
	if l.answer = c.Start(1, l.whole); crosses {
		require.True(c.T, (<-l.answer).CrossesRanges)
	}
	time.Sleep(time.Microsecond)
	return l
}

func (l *link) prepare() {
	part := &wire.Txn{Writes: l.whole.Commit.Txn.Writes[1:]}
	l.vote = l.Must(&wire.Request{Key: Key("z"), Prepare: &wire.Prepare{Id: l.whole.Commit.Id, Attempt: l.attempt, Txn: part}}).Timestamp
	require.NotZero(l.T, l.vote)
}

func (l *link) decision() *wire.Request {
	req := l.whole.CloneVT()
	req.Commit.Txn.Writes = req.Commit.Txn.Writes[:1]
	req.Commit.Attempt, req.Commit.MinTimestamp, req.Commit.Parts = l.attempt, l.vote, [][]byte{Key("z")}
	return req
}

func (l *link) resolution(ts uint64) *wire.Request {
	return &wire.Request{Key: Key("z"), Resolve: &wire.Resolve{Attempt: l.attempt.Nonce, Timestamp: ts}}
}

func startChains(c *Cluster) {
	c.Split("k")
	c.Must(Put("a", "0"))
	c.Must(Put("z", "0"))
}

// X8: the lock passes on before the prepare, the commits keep their order, and plain reads see none of it.
func TestChainCommitsInOrderBehindAPrepare(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		began := time.Now()
		first, second, third := startLink(c, "1", true), startLink(c, "2", false), startLink(c, "3", true)
		require.Equal(t, "0", Value(c.Must(Get("a", 0))))
		require.Less(t, time.Since(began), time.Millisecond)
		settled := c.Start(1, lockingGet(9, false))

		third.prepare()
		last := c.Start(1, third.decision())
		first.prepare()
		require.Empty(t, second.answer)
		require.Empty(t, last)
		at := []uint64{c.Must(first.decision()).Timestamp, (<-second.answer).Timestamp, (<-last).Timestamp}
		require.IsIncreasing(t, at)
		require.Equal(t, "0123", Value(<-settled))
	})
}

// X8: whatever breaks a chain, nothing commits on top of the write that was lost.
func TestChainFailsBehindALostWrite(t *testing.T) {
	for name, breakIt := range map[string]func(*Cluster, *link){
		"a failed prepare": func(c *Cluster, first *link) {
			c.Must(&wire.Request{Key: Key("a"), Finish: &wire.Finish{Id: first.whole.Commit.Id}})
		},
		"a dead coordinator": func(*Cluster, *link) { time.Sleep(time.Second) },
		"a handoff":          func(c *Cluster, _ *link) { c.Transfer("a", 2) },
		"a failover":         func(c *Cluster, _ *link) { c.Crash(1) },
		"a split":            func(c *Cluster, _ *link) { c.Split("b") },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				startChains(c)
				first, second, third := startLink(c, "1", true), startLink(c, "2", false), startLink(c, "3", true)
				third.prepare()
				breakIt(c, first)
				require.Zero(t, (<-second.answer).Timestamp)
				requireCode(c, api.Code_CONFLICT, second.whole)
				requireCode(c, api.Code_CONFLICT, third.decision())
				require.Equal(t, "0", Value(c.Must(lockingGet(9, true))))
				require.Equal(t, "0", Value(c.Must(Get("z", 0))))
			})
		})
	}
}

// X5, X8: the same if the write was already in a log that is then lost.
func TestChainFailsBehindALostEntry(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		c.Cut(1, true)
		first, second := startLink(c, "1", false), startLink(c, "2", false)
		require.Equal(t, "012", string(second.whole.Commit.Txn.Writes[0].Value))
		require.Zero(t, (<-first.answer).Timestamp)
		requireCode(c, api.Code_CONFLICT, second.whole)
		require.Equal(t, "0", Value(c.Must(Get("a", 0))))
	})
}

// X9, P3, P5: parts that share a key are written in the order of their commits, whichever is resolved first.
func TestPartsOnOneKeyAreWrittenInCommitOrder(t *testing.T) {
	for _, moves := range []bool{false, true} {
		Run(t, 3, func(c *Cluster) {
			startChains(c)
			first, second := startLink(c, "1", true), startLink(c, "2", true)
			second.prepare()
			first.prepare()
			low, high := c.Must(first.decision()).Timestamp, c.Must(second.decision()).Timestamp
			resolved := c.Start(1, second.resolution(high))
			// A resolution waits for the range's next write. Within 30 ms, the holder would ask about the first part itself.
			time.Sleep(time.Millisecond)
			c.Must(Put("y", "carries it"))
			time.Sleep(10 * time.Millisecond)
			stored, err := c.Engine(1).Get(Key("z"), high, func(uint64) uint64 { return 0 })
			require.NoError(t, err)
			require.Equal(t, "0", string(stored.Value))
			require.Empty(t, resolved)
			if moves {
				c.Transfer("z", 2)
			}
			require.Equal(t, "2", Value(c.Must(Get("z", 0))))
			require.Equal(t, "1", Value(c.Must(Get("z", low))))
		})
	}
}

// X9, P5: a read may not pass below a part whose vote lies under a version that is already written.
func TestReadDoesNotPassBelowACommittedPart(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		c.Transfer("z", 2)
		c.Skew(200*time.Millisecond, 1)
		first := startLink(c, "1", true)
		first.prepare()
		acknowledged := c.Must(first.decision()).Timestamp
		read := c.Start(2, Get("z", 0))
		second, third := startLink(c, "2", true), startLink(c, "3", true)
		second.prepare()
		require.Less(t, second.vote, acknowledged)
		written := c.Start(2, first.resolution(acknowledged))
		c.Must(Put("y", "v"))
		third.prepare()
		require.Greater(t, third.vote, acknowledged)
		time.Sleep(time.Millisecond)
		c.Start(2, second.resolution(c.Must(second.decision()).Timestamp))
		require.NoError(t, (<-written).Err())
		require.NotEqual(t, "0", Value(<-read))
	})
}

// X5, P5: nor may a scan pass below a part on another key, whose vote lies under a commit that it has waited for.
func TestScanDoesNotPassBelowAPart(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		c.Transfer("z", 2)
		c.Skew(200*time.Millisecond, 1)
		first := startLink(c, "1", true)
		first.prepare()
		acknowledged := c.Must(first.decision()).Timestamp
		scan := c.Start(2, scanOf("y", "zz"))
		time.Sleep(time.Millisecond)
		other := &wire.Prepare{Id: NewID(Key("b")), Attempt: &wire.Attempt{Nonce: 1, Born: acknowledged, Priority: acknowledged}, Txn: Put("y", "v").Commit.Txn}
		require.Less(t, c.Must(&wire.Request{Key: Key("y"), Prepare: other}).Timestamp, acknowledged)
		c.Must(first.resolution(acknowledged))
		c.Must(&wire.Request{Key: Key("y"), Resolve: &wire.Resolve{Attempt: 1}})
		require.Equal(t, "1", Value(<-scan))
	})
}

// A resolution that nobody waits for shares the range's next messages. A get does not wait (X15).
func TestResolutionWaitsForTheNextEntryOrAReader(t *testing.T) {
	for name, next := range map[string]*wire.Request{"a write": Put("y", "v"), "a reader": scanOf("y", "zz"), "nothing": nil} {
		Run(t, 3, func(c *Cluster) {
			startChains(c)
			l := startLink(c, "1", true)
			l.prepare()
			resolved := c.Start(1, l.resolution(c.Must(l.decision()).Timestamp))
			time.Sleep(50 * time.Millisecond)
			require.Empty(t, resolved, name)
			if next != nil {
				next = next.CloneVT()
				if next.Commit != nil {
					next.Commit.Id = NewID(next.Key)
				}
				c.Must(next)
			} else {
				time.Sleep(200 * time.Millisecond)
			}
			time.Sleep(time.Millisecond)
			require.Len(t, resolved, 1, name)
		})
	}
}

// X2, X4: an attempt's record goes once its parts are resolved, and late copies still apply nothing.
func TestResolvedAttemptIsForgotten(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		l := startLink(c, "1", true)
		l.prepare()
		at := c.Must(l.decision()).Timestamp
		c.Must(l.resolution(at))
		ask := &wire.Request{Key: Key("a"), Settle: &wire.Settle{Id: l.whole.Commit.Id, Attempt: l.attempt}}
		require.Equal(t, at, c.Must(ask).Timestamp)
		c.Must(&wire.Request{Key: Key("a"), Finish: &wire.Finish{Id: l.whole.Commit.Id, Resolved: l.attempt}})
		c.Must(Put("b", "v"))
		requireCode(c, api.Code_NOT_FOUND, ask)
		name := command.AttemptRecord(l.whole.Commit.Id, l.attempt)
		record, err := c.Engine(1).Record(name.Kind, name.Key, name.Id)
		require.NoError(t, err)
		require.Nil(t, record)

		c.Must(Put("z", "later"))
		l.prepare()
		require.Equal(t, "later", Value(c.Must(Get("z", 0))))
		require.Equal(t, at, c.Must(l.decision()).Timestamp)
		require.Equal(t, at, c.Must(l.whole).Timestamp)
	})
}

// A doomed transaction across ranges fails at its anchor, before anything is replicated.
func TestDoomedTransactionPreparesNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		readAt := c.Must(Get("a", 0)).Timestamp
		doomed := func() {
			resp := <-c.Start(1, Commit(&wire.Txn{
				ReadTimestamp: readAt, Reads: []*wire.Span{{Start: Key("a")}}, Claim: &wire.Claim{Since: readAt},
				Writes: []*wire.Write{{Key: Key("a")}, {Key: Key("z")}},
			}))
			require.True(t, api.HasCode(resp.Err(), api.Code_CONFLICT), "%v", resp)
			require.Equal(t, Key("a"), resp.HotKey)
		}
		l := startLink(c, "1", true)
		doomed()
		l.prepare()
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return !isRaft(m, raftpb.MsgApp) })
		decided := c.Start(1, l.decision())
		doomed()
		c.SetFilter(nil)
		require.NoError(t, (<-decided).Err())
		doomed()
	})
}

// X4: a caller that repeats its own ID runs its function again after a conflict, so no copy may commit after one.
func TestOwnIDConflictsOnlyWithWhatHasCommitted(t *testing.T) {
	for name, contend := range map[string]func(*Cluster) (undo func()){
		"a lock": func(c *Cluster) func() {
			lock := lockingGet(7, false)
			lock.Get.Claim = &wire.Claim{Since: 1, Conflicts: 1}
			c.Must(lock)
			return func() { time.Sleep(txn.LockTime) }
		},
		"a queued commit": func(c *Cluster) func() {
			startLink(c, "1", true)
			return func() { time.Sleep(txn.PrepareTime) }
		},
		"a write that is lost": func(c *Cluster) func() {
			c.Cut(1, true)
			c.Start(1, Put("a", "lost"))
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				startChains(c)
				readAt := c.Must(Get("a", 0)).Timestamp
				undo := contend(c)
				now := uint64(time.Now().UnixNano())
				prepare := &wire.Request{Key: Key("a"), Prepare: &wire.Prepare{
					Id: &wire.TxnID{Anchor: Key("own")}, Attempt: &wire.Attempt{Nonce: 1, Born: now, Priority: now},
					Txn: &wire.Txn{ReadTimestamp: readAt, Reads: []*wire.Span{{Start: Key("a")}}, Writes: []*wire.Write{{Key: Key("a")}}},
				}}
				first := <-c.Start(1, prepare)
				require.True(t, first.Yielded || first.Redirect, "%v", first)
				undo()
				require.NotZero(t, c.Must(prepare).Timestamp)
			})
		})
	}
}

// X10.
func TestLockingScanHoldsUpYoungerCommitsAndPrepares(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		scan := scanOf("c", "p")
		scan.Scan.LockOwner, scan.Scan.Claim = 7, &wire.Claim{Since: 1}
		c.Must(scan)
		write := c.Start(1, Put("d", "v"))
		require.True(t, c.Must(prepareOf("m")).Yielded)
		c.Must(Put("p", "v"))
		require.Empty(t, write)

		began := time.Now()
		c.Must(&wire.Request{Key: Key("c"), Unlock: &wire.Unlock{LockOwner: 7}})
		require.NotZero(t, (<-write).Timestamp)
		require.NotZero(t, c.Must(prepareOf("m")).Timestamp)
		require.Less(t, time.Since(began), time.Millisecond)
	})
}
