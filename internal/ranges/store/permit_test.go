package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// onPermittedRange has "k" hold "old" on three or five voters, of which the first is the holder. It has no permit left.
func onPermittedRange(t *testing.T, voters int, test func(*Cluster)) {
	Run(t, voters, func(c *Cluster) {
		for id := wire.StoreID(4); int(id) <= voters; id++ {
			c.ChangeReplicas("k", id, 0)
		}
		c.Must(Put("k", "old"))
		time.Sleep(2 * time.Second)
		c.Delay(100 * time.Microsecond)
		test(c)
	})
}

// callersPatience is how long a client waits before it turns to a follower.
const callersPatience = 15 * time.Millisecond

func against(store wire.StoreID, req *wire.Request) *wire.Request {
	req.Silent = store
	return req
}

// despite gives a request to a follower as a client does that has no answer from store 1, and follows it to a new holder.
func despite(c *Cluster, follower wire.StoreID, req *wire.Request) *wire.Response {
	const silent wire.StoreID = 1
	c.T.Helper()
	time.Sleep(callersPatience)
	r := <-c.Start(follower, against(silent, req))
	if r.Redirect && len(r.Routes) > 0 && r.Routes[0].Holder != 0 && r.Routes[0].Holder != silent {
		r = <-c.Start(r.Routes[0].Holder, req)
	}
	require.False(c.T, r.Redirect, "%v", r)
	require.NoError(c.T, r.Err())
	return r
}

func requireSentAway(c *Cluster, store wire.StoreID, req *wire.Request) {
	c.T.Helper()
	r := <-c.Start(store, req)
	require.True(c.T, r.Redirect, "store %d answered %v", store, r)
}

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

func TestSilentHolderIsReplacedWithinAPermit(t *testing.T) {
	for _, voters := range []int{3, 5} {
		onPermittedRange(t, voters, func(c *Cluster) {
			c.Split("m")
			c.Split("t")
			c.Must(Put("m", "old"))
			unwanted := c.Route("t").Term
			read := c.Must(Get("k", 0)).Timestamp
			c.Cut(1, true)
			require.Less(t, timed(func() { require.Greater(t, despite(c, 2, Put("k", "new")).Timestamp, read) }), 90*time.Millisecond)
			require.Less(t, timed(func() { despite(c, 3, Put("m", "new")) }), callersPatience+10*time.Millisecond, "the store is known to be silent")
			c.Cut(1, false)
			time.Sleep(time.Second)
			require.Equal(t, "new", Value(c.Must(Get("k", 0))))
			require.Equal(t, unwanted, c.Route("t").Term, "no request has waited for that range")
		})
	}
}

func TestHolderThatOneFollowerHearsKeepsItsLease(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		term := c.Route("k").Term
		require.Less(t, timed(func() {
			require.Equal(t, wire.StoreID(1), (<-c.Start(2, against(1, Get("k", 0)))).Routes[0].Holder)
		}), time.Millisecond)
		time.Sleep(callersPatience)
		c.Sever(1, 2, true)
		requireSentAway(c, 2, against(1, Get("k", 0)))
		c.Sever(1, 2, false)
		c.Sever(1, 3, true)
		require.Equal(t, "old", Value(<-c.Start(1, Get("k", 0))), "the follower that could not hear it has ended nothing")
		require.Equal(t, term, c.Route("k").Term)
	})
}

func TestLapsedPermitCostsARoundTrip(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		var notes atomic.Int64
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
			if m.Permit != nil {
				notes.Add(1)
			}
			return true
		})
		time.Sleep(5 * time.Second)
		require.Zero(t, notes.Load(), "an idle store asks for none")
		require.Equal(t, 200*time.Microsecond, timed(func() { c.Must(Get("k", 0)) }))
		for range 100 {
			time.Sleep(5 * time.Millisecond)
			require.Zero(t, timed(func() { c.Must(Get("k", 0)) }), "one that is in use is renewed in time")
		}
	})
}

func TestPermitsGrowWithASlowLink(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		term := c.Route("k").Term
		c.Delay(80 * time.Millisecond)
		time.Sleep(time.Second)
		c.Must(Get("k", 0))
		time.Sleep(300 * time.Millisecond)
		for range 100 {
			require.Zero(t, timed(func() { c.Must(Get("k", 0)) }))
			<-c.Start(2, against(1, Get("k", 0)))
		}
		require.Equal(t, term, c.Route("k").Term)
	})
}

func TestOnlyTheFollowerWithTheLongerLogStands(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		dropAppendsTo(c, 2)
		c.Must(Put("k", "new"))
		c.Crash(1)
		c.SetFilter(nil)
		require.Less(t, timed(func() { require.Equal(t, "new", Value(despite(c, 2, Get("k", 0)))) }), 100*time.Millisecond)
	})
}

func TestFollowersThatPollAtOnceDoNotSplitTheVote(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		term := c.Route("k").Term
		time.Sleep(time.Second)
		c.Crash(1)
		require.Less(t, timed(func() {
			other := c.Start(3, against(1, Get("k", 0)))
			despite(c, 2, Get("k", 0))
			<-other
		}), 50*time.Millisecond)
		require.Equal(t, term+1, c.Route("k").Term)
	})
}

func TestSlowFollowerLeavesTheLeaseToTheOther(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.SetSlow(2)
		c.Crash(1)
		require.Less(t, timed(func() { despite(c, 2, Get("k", 0)) }), 50*time.Millisecond)
		require.Equal(t, wire.StoreID(3), c.Route("k").Holder)
	})
}

func TestCutOffHolderSendsRequestsAway(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Cut(1, true)
		require.Less(t, timed(func() { requireSentAway(c, 1, Get("k", 0)) }), 90*time.Millisecond)
		require.Zero(t, timed(func() { requireSentAway(c, 1, Get("k", 0)) }))
	})
}

// L11, L12: the holder reads all the while. Its clock is behind, so the ceilings do not stop it.
func TestOustedHolderServesNoStaleRead(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Skew(-200*time.Millisecond, 1)
		time.Sleep(3 * time.Second)
		c.Must(Get("k", 0))
		c.Cut(1, true)
		despite(c, 2, Put("k", "new"))
		requireSentAway(c, 1, Get("k", 0))
	})
}

// L13: the holder comes back, and hears of nothing but permits.
func TestPermitDoesNotRenewARevokedLease(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Split("m")
		c.Must(Put("m", "other"))
		c.Cut(1, true)
		despite(c, 2, Put("k", "new"))
		var lost atomic.Int64
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			return to != 1 || m.Permit != nil && (m.Permit.Answer == nil || lost.Add(1) > 2)
		})
		c.Cut(1, false)
		require.Eventually(t, func() bool { return Value(<-c.Start(1, Get("m", 0))) == "other" }, time.Second, time.Millisecond)
		requireSentAway(c, 1, Get("k", 0))
	})
}

// L9, L11: the holder's clock jumps ahead within its permit.
func TestSuccessorStartsAboveAllThatPermitsAllowed(t *testing.T) {
	for _, jump := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		onPermittedRange(t, 3, func(c *Cluster) {
			c.Skew(-200*time.Millisecond, 2, 3)
			time.Sleep(3 * time.Second)
			read := c.Must(Get("k", 0)).Timestamp
			c.Cut(1, true)
			c.Skew(jump, 1)
			read = max(read, (<-c.Start(1, Get("k", 0))).Timestamp)
			require.Greater(t, mustOust(c, Put("k", "new")).Timestamp, read)
		})
	}
}

// mustOust has store 2 replace store 1, and waits for whichever clock the new holder has.
func mustOust(c *Cluster, req *wire.Request) *wire.Response {
	c.T.Helper()
	time.Sleep(callersPatience)
	<-c.Start(2, against(1, &wire.Request{Key: Key("k"), Describe: &wire.Describe{}}))
	require.NotEqual(c.T, wire.StoreID(1), c.Store(2).Lookup(Key("k"), false).Holder)
	return c.Must(req)
}

// L11, L14: the holder has served under its support alone, and takes up permits just before it falls silent.
func TestLeaseFromBeforePermitsIsOustedSafely(t *testing.T) {
	takeUpPermits := func(c *Cluster) {
		c.SetPermits(true)
		time.Sleep(10 * time.Millisecond)
		c.Cut(1, true)
		c.SetFilter(nil)
	}
	t.Run("read", func(t *testing.T) {
		RunOnSupport(t, 3, func(c *Cluster) {
			c.Must(Put("k", "old"))
			takeUpPermits(c)
			mustOust(c, Put("k", "new"))
			requireSentAway(c, 1, Get("k", 0))
		})
	})
	t.Run("early vote", func(t *testing.T) {
		RunOnSupport(t, 3, func(c *Cluster) {
			dropAppendsTo(c, 2, 3)
			until := c.Must(partThatReads(c)).VoteUntil
			require.Greater(t, until, hlc.Add(hlc.Timestamp(time.Now().UnixNano()), 400*time.Millisecond))
			takeUpPermits(c)
			require.Greater(t, mustOust(c, Put("k", "new")).Timestamp, until)
		})
	})
}

// L12: the setting has reached only the followers.
func TestLeaseThatNeedsNoPermitsIsNotOusted(t *testing.T) {
	RunOnSupport(t, 3, func(c *Cluster) {
		c.Store(2).SetPermits(true)
		c.Store(3).SetPermits(true)
		c.Cut(1, true)
		time.Sleep(callersPatience)
		requireSentAway(c, 2, against(1, Put("k", "new")))
		require.Equal(t, wire.StoreID(1), c.Store(2).Lookup(Key("k"), false).Holder)
	})
}

// The voter is in doubt, so only an ordinary campaign can have its vote.
func TestFailedOustingLeavesOrdinaryElectionsAlone(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Kind != wire.RangeMessage_RAFT })
		c.Crash(1)
		time.Sleep(callersPatience)
		requireSentAway(c, 2, against(1, Get("k", 0)))
		c.Crash(3)
		c.Restart(1)
		c.Restart(3)
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			return from == 2 || !isRaft(m, raftpb.MsgPreVote)
		})
		require.Equal(t, "old", Value(c.Must(Get("k", 0))))
	})
}

func TestPermitsComeWithHeartbeatsIfNothingElseDoes(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.SetFilter(func(_, _ wire.StoreID, _ *wire.RangeMessage) bool { return false })
		require.Less(t, timed(func() { c.Must(Get("k", 0)) }), 50*time.Millisecond)
		for range 100 {
			time.Sleep(5 * time.Millisecond)
			require.Less(t, timed(func() { c.Must(Get("k", 0)) }), time.Millisecond)
		}
	})
}

func TestUpkeepOfAnIdleStoreGetsItsPermits(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		require.Empty(t, c.Store(1).Unserved())
		since := c.Must(Get("k", 0)).Timestamp
		time.Sleep(time.Second)
		require.NotEmpty(t, c.Store(1).Idle(c.T.Context(), keys.Users, since, since+1))
	})
}

// The holder never hears of the revocation, since the epoch that it was listed in ends.
func TestFollowerBacksALeaseAgainThatOutlivedItsRevocation(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		term := c.Route("k").Term
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return !isRaft(m, raftpb.MsgPreVoteResp) })
		c.Cut(1, true)
		time.Sleep(callersPatience)
		requireSentAway(c, 2, against(1, Get("k", 0)))
		require.Zero(t, c.Store(3).Lookup(Key("k"), false).Holder)
		c.Sever(1, 3, true)
		c.Cut(1, false)
		time.Sleep(3 * time.Second)
		c.Sever(1, 3, false)
		time.Sleep(3 * time.Second)
		require.Equal(t, term, c.Route("k").Term)
		require.Len(t, c.Route("k").Current, 3)
	})
}

// One of a handoff's two stores is cut off after each of the handoff's messages in turn.
func TestHandoffThatLosesAStoreIsRepaired(t *testing.T) {
	for _, lost := range []wire.StoreID{1, 2} {
		for _, asked := range without([]wire.StoreID{1, 2, 3}, lost) {
			for moment, reached := int64(1), true; reached; moment++ {
				onPermittedRange(t, 3, func(c *Cluster) {
					var sent atomic.Int64
					c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
						if m.Permit == nil && (from == lost || to == lost) && sent.Add(1) == moment {
							c.Cut(lost, true)
						}
						return true
					})
					c.Start(1, handOffTo(2))
					time.Sleep(10 * time.Millisecond)
					if reached = sent.Load() >= moment; reached {
						took := timed(func() { insist(c, lost, asked, Put("k", "new")) })
						assert.Less(c.T, took, 100*time.Millisecond, "store %d was lost at message %d, and store %d asked", lost, moment, asked)
					}
				})
			}
		}
	}
}

// insist is despite for a client that goes on until it is served.
func insist(c *Cluster, silent, follower wire.StoreID, req *wire.Request) {
	for to := follower; ; time.Sleep(time.Millisecond) {
		r := <-c.Start(to, against(silent, req))
		if !r.Redirect {
			return
		}
		if to = follower; len(r.Routes) > 0 && r.Routes[0].Holder != 0 && r.Routes[0].Holder != silent {
			to = r.Routes[0].Holder
		}
	}
}

func TestLapseDoesNotSendAwayACallThatHasWaitedLong(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Must(Get("k", 0))
		later := hlc.Add(hlc.Timestamp(time.Now().UnixNano()), 240*time.Millisecond)
		read := c.Start(1, Get("k", later))
		time.Sleep(100 * time.Millisecond)
		c.Skew(-100*time.Millisecond, 1)
		time.Sleep(200 * time.Millisecond)
		c.Skew(100*time.Millisecond, 1) // beyond the permits' ceilings
		require.Equal(t, "old", Value(<-read))
	})
}

func TestVoterStandsItselfIfTheCandidateFallsSilentToo(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from == 3 && isRaft(m, raftpb.MsgPreVoteResp) {
				c.Cut(2, true)
				c.Cut(1, false)
			}
			return true
		})
		time.Sleep(time.Second)
		c.Cut(1, true)
		c.Start(2, against(1, Get("k", 0)))
		time.Sleep(30 * time.Millisecond)
		require.Less(t, timed(func() { insist(c, 0, 3, Put("k", "new")) }), 150*time.Millisecond)
	})
}
