package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// readingPart returns the prepare of a part that has read "r", for a transaction anchored at "a", and its commit.
func readingPart(c *Cluster) (prepare, commit *wire.Request) {
	c.Split("k")
	c.Transfer("a", 3)
	prepare, commit = prepareOf("r"), Put("a", "anchor")
	p := prepare.Prepare
	p.Id, p.MayVoteEarly, commit.Commit.Attempt = commit.Commit.Id, true, p.Attempt
	p.Txn = &wire.Txn{ReadTimestamp: c.Must(Get("r", 0)).Timestamp, Reads: []*wire.Span{{Start: Key("r")}}}
	return prepare, commit
}

// X11, P3: whatever becomes of the part's holder, nothing is written under the commit to the key that it read.
func TestEarlyVoteProtectsItsRead(t *testing.T) {
	for name, then := range map[string]func(*Cluster){
		"the holder stays": func(*Cluster) {},
		"a handoff":        func(c *Cluster) { c.Transfer("r", 2) },
		"a split":          func(c *Cluster) { c.Split("p") },
		"a failover":       func(c *Cluster) { c.Crash(1) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				prepare, commit := readingPart(c)
				c.Skew(200*time.Millisecond, 3)
				c.Delay(time.Millisecond)
				began, vote := time.Now(), <-c.Start(1, prepare)
				require.Zero(t, time.Since(began))
				commit.Commit.MinTimestamp, commit.Commit.MaxTimestamp = vote.Timestamp, vote.VoteUntil
				committed := c.Must(commit).Timestamp
				require.LessOrEqual(t, committed, vote.VoteUntil)
				then(c)
				require.Greater(t, c.Must(Put("r", "v")).Timestamp, committed)
			})
		})
	}
}

// X11.
func TestEarlyVoteRunsOut(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		prepare, commit := readingPart(c)
		commit.Commit.MaxTimestamp = c.Must(prepare).VoteUntil
		time.Sleep(time.Second)
		require.True(t, c.Must(commit).Yielded)
		require.Empty(t, Value(c.Must(Get("a", 0))))
		require.Zero(t, c.Must(prepare).VoteUntil, "by now the part is durable")
	})
}

// X5, X11: a part does not vote early on anything that a failover could lose.
func TestEarlyVoteRestsOnNothingInFlight(t *testing.T) {
	for name, change := range map[string]func(*Cluster, *wire.Txn){
		"its own write": func(_ *Cluster, t *wire.Txn) { t.Writes = []*wire.Write{{Key: Key("s")}} },
		"another's write": func(c *Cluster, t *wire.Txn) {
			c.Start(1, Put("s", "lost"))
			t.Conditions = []*wire.Condition{{Key: Key("s"), Value: []byte("lost")}}
		},
	} {
		Run(t, 3, func(c *Cluster) {
			prepare, _ := readingPart(c)
			c.Cut(1, true)
			change(c, prepare.Prepare.Txn)
			require.Zero(t, (<-c.Start(1, prepare)).Timestamp, name)
		})
	}
}

// Nobody waits for such a part or its resolution, so neither asks for the log. A range that was asleep must still get there.
func TestEarlyVoteOfASleepingRangeIsResolved(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		prepare, _ := readingPart(c)
		time.Sleep(10 * time.Second)
		require.NotZero(t, (<-c.Start(1, prepare)).VoteUntil)
		select {
		case resolved := <-c.Start(1, &wire.Request{Key: prepare.Key, Resolve: &wire.Resolve{Attempt: prepare.Prepare.Attempt.Nonce}}):
			require.Nil(t, resolved.Error)
		case <-time.After(time.Second):
			require.Fail(t, "the resolution was kept back for good")
		}
	})
}

// X4, X11: a conflict tells the caller that no copy under its own ID can commit. One could, on the vote of a part that was lost.
func TestReadsUnderAnOwnIDGetNoEarlyVote(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		require.NotZero(t, c.Must(partThatReads(c)).VoteUntil)
		own := partThatReads(c)
		own.Prepare.Id.Born, own.Prepare.Id.Nonce = 0, 0
		require.Zero(t, c.Must(own).VoteUntil)
	})
}
