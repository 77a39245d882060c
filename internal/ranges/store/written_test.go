package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// writePart commits "1" to "z", which had "0", and returns while the resolution is kept back.
func writePart(c *Cluster) (before, commit hlc.Timestamp) {
	startChains(c)
	before = c.Must(Get("z", 0)).Timestamp
	l := startLink(c, "1", true)
	l.prepare()
	commit = c.Must(l.decision()).Timestamp
	resolved := c.Start(1, l.resolution(commit))
	time.Sleep(time.Millisecond)
	require.Empty(c.T, resolved)
	return before, commit
}

// X15: what they see holds even if the resolution is lost.
func TestGetsSeeAWrittenPartAtOnce(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		before, commit := writePart(c)
		c.Cut(1, true)
		locking, uncertain := Get("z", 0), Get("z", before)
		locking.Get.LockOwner, locking.Get.Early, uncertain.Get.UncertainUntil = 7, true, hlc.Max
		for _, get := range []*wire.Request{Get("z", 0), Get("z", commit), locking} {
			resp := <-c.Start(1, get)
			require.Equal(t, "1", Value(resp))
			require.Equal(t, commit, resp.Rows[0].Timestamp)
			require.False(t, resp.Early)
		}
		require.Equal(t, "0", Value(<-c.Start(1, Get("z", commit-1))))
		require.True(t, (<-c.Start(1, uncertain)).Uncertain)

		require.Zero(t, (<-c.Start(1, Put("z", "lost"))).Timestamp)
		require.Equal(t, "1", Value(c.Must(Get("z", 0))))
	})
}

// X15.
func TestCommitsBuildOnAWrittenPart(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		_, commit := writePart(c)
		add := c.Must(Commit(&wire.Txn{
			ReadTimestamp: commit, Reads: []*wire.Span{{Start: Key("z")}},
			Writes: []*wire.Write{{Key: Key("z"), Kind: wire.Write_ADD, Delta: 10}},
		}))
		require.Greater(t, add.Timestamp, commit)
		require.Equal(t, "11", Value(c.Must(Get("z", 0))))
		require.Equal(t, "1", Value(c.Must(Get("z", commit))))
	})
}

// X1, X15.
func TestReadsFromBeforeAWrittenPartConflict(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		_, commit := writePart(c)
		requireCode(c, api.Code_CONFLICT, &wire.Request{Key: Key("z"), Refresh: &wire.Refresh{From: commit - 1, To: commit}})
	})
	Run(t, 3, func(c *Cluster) {
		before, _ := writePart(c)
		requireCode(c, api.Code_CONFLICT, Commit(&wire.Txn{ReadTimestamp: before, Reads: []*wire.Span{{Start: Key("z")}}, Writes: []*wire.Write{{Key: Key("y")}}}))
	})
}

// X15, P5: a part that came after the get, and was aborted, has its vote below a commit from before the get.
func TestGetDoesNotPassBelowAWrittenPart(t *testing.T) {
	play := func(c *Cluster) {
		startChains(c)
		prepare := func(value string) (resolve func(hlc.Timestamp), vote hlc.Timestamp) {
			now := uint64(time.Now().UnixNano())
			part := &wire.Prepare{Id: NewID(Key("a")), Attempt: &wire.Attempt{Nonce: rand.Uint64(), Born: now, Priority: now}, Txn: Put("z", value).Commit.Txn}
			return func(at hlc.Timestamp) {
				c.Start(1, &wire.Request{Key: Key("z"), Resolve: &wire.Resolve{Attempt: part.Attempt.Nonce, Timestamp: at}})
				time.Sleep(time.Microsecond)
			}, c.Must(&wire.Request{Key: Key("z"), Prepare: part}).Timestamp
		}
		inTheWay, _ := prepare("1")
		acknowledged, vote := prepare("2")
		commit := vote + uint64(100*time.Millisecond) // Its anchor's clock is ahead.
		read := c.Start(1, Get("z", 0))
		time.Sleep(time.Millisecond)
		late, _ := prepare("3")
		c.Delay(time.Millisecond)
		inTheWay(0)
		late(0)
		acknowledged(commit)
		require.Equal(t, "2", Value(<-read))
	}
	Run(t, 3, play)
	RunOnSupport(t, 3, play) // There the get need not wait for a permit that reaches the commit's time.
}

// X15: no follower hears of the resolution.
func TestGetsThatWaitForAPartSeeItOnceItIsWritten(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		l := startLink(c, "1", true)
		l.prepare()
		locking := Get("z", 0)
		locking.Get.LockOwner = 7
		plain, locked := c.Start(1, Get("z", 0)), c.Start(1, locking)
		commit := c.Must(l.decision()).Timestamp
		c.Cut(1, true)
		c.Start(1, l.resolution(commit))
		require.Equal(t, "1", Value(<-plain))
		require.Equal(t, "1", Value(<-locked))
	})
}

func TestOwnIDsPartThatHasLostWaitsForNoOther(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		before, _ := writePart(c)
		startLink(c, "2", true).prepare()
		stale := c.Start(1, &wire.Request{Key: Key("z"), Prepare: &wire.Prepare{
			Id: &wire.TxnID{Anchor: Key("own")}, Attempt: &wire.Attempt{Nonce: 9}, Alone: true,
			Txn: &wire.Txn{ReadTimestamp: before, Reads: []*wire.Span{{Start: Key("z")}}},
		}})
		time.Sleep(10 * time.Millisecond)
		require.NotEmpty(t, stale)
		require.Equal(t, api.Code_CONFLICT, (<-stale).Error.GetCode())
	})
}

// A client takes a conflict as final, though an earlier copy of so old a commit may have passed.
func TestCommitWhoseHistoryIsGoneHasNoConflictWithAWrittenPart(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		first := c.Must(Put("z", "first")).Timestamp
		second := c.Must(Put("z", "second")).Timestamp
		time.Sleep(time.Second)
		walk(c, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: second}})
		writePart(c)
		requireCode(c, api.Code_NOT_COVERED, Commit(&wire.Txn{
			ReadTimestamp: first, Reads: []*wire.Span{{Start: Key("z")}}, Writes: []*wire.Write{{Key: Key("z")}},
		}))
	})
}
