package store_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// In these tests store 1 is the absent one, store 2 crashes and store 3 stays up. Any others are keepers.

// sealTime is how long a store must be silent for the ranges to have sealed it out.
const sealTime = 10 * time.Second

// forEitherHolder runs a test with the lease on each of the two stores that remain.
func forEitherHolder(t *testing.T, name string, stores int, test func(*Cluster)) {
	for _, holder := range []wire.StoreID{2, 3} {
		t.Run(fmt.Sprint(name, "/held by ", holder), func(t *testing.T) {
			Run(t, stores, func(c *Cluster) {
				c.Must(Put("k", "old"))
				c.Transfer("k", holder)
				test(c)
			})
		})
	}
}

func shutOut(c *Cluster, id wire.StoreID) {
	for other := range wire.StoreID(3) {
		c.Cut(other+1, other+1 == id)
	}
	time.Sleep(sealTime)
}

// R14.
func TestRangeServesAfterACrashBesideAnAbsentStore(t *testing.T) {
	for name, test := range map[string]struct {
		stores int
		leave  func(*Cluster)
	}{
		"stopped": {3, func(c *Cluster) { c.Stop(1) }},
		"dead":    {6, func(c *Cluster) { c.Crash(1); time.Sleep(sealTime) }},
		"dead, as is a keeper": {6, func(c *Cluster) {
			c.Crash(4)
			c.Crash(1)
			time.Sleep(sealTime)
		}},
		"dead, and the keepers have restarted": {6, func(c *Cluster) {
			c.Crash(1)
			for _, keeper := range []wire.StoreID{4, 5, 6} {
				time.Sleep(sealTime)
				c.Crash(keeper)
				c.Restart(keeper)
			}
			time.Sleep(sealTime / 2)
		}},
		"stopped, and the range has split": {3, func(c *Cluster) {
			c.Stop(1)
			c.Split("b")
			c.Must(Put("k", "old"))
			time.Sleep(time.Second)
		}},
	} {
		forEitherHolder(t, name, test.stores, func(c *Cluster) {
			test.leave(c)
			last := "old"
			for i, id := range []wire.StoreID{2, 2, 3, 2} {
				c.Crash(id)
				time.Sleep(time.Duration(i) * 3 * time.Second)
				c.Restart(id)
				began := time.Now()
				require.Equal(c.T, last, Value(c.Must(Get("k", 0))))
				last = fmt.Sprint("after crash ", i)
				c.Must(Put("k", last))
				require.Less(c.T, time.Since(began), 5*time.Second)
				time.Sleep(sealTime / 2)
			}
			// The absent store is let in again, and can stand in for another.
			c.Restart(1)
			time.Sleep(3 * time.Second)
			c.Crash(3)
			require.Equal(c.T, last, Value(c.Must(Get("k", 0))))
		})
	}
}

// R14: the other ranges have long gone over to a seal with store 2's new run. The old one ends only once no range needs it.
func TestRangeThatElectsLateStillHasItsSeal(t *testing.T) {
	forEitherHolder(t, "", 6, func(c *Cluster) {
		shutOut(c, 1)
		late := c.Route("k").Range.Id
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Range != late })
		c.Crash(2)
		c.Restart(2)
		time.Sleep(2 * sealTime)
		c.SetFilter(nil)
		c.Must(Put("k", "v"))
		// Had the old seal stayed, its keepers could not lift it after their restarts, and store 1 would stay shut out.
		for _, keeper := range []wire.StoreID{4, 5, 6} {
			time.Sleep(sealTime)
			c.Crash(keeper)
			c.Restart(keeper)
		}
		time.Sleep(sealTime)
		shutOut(c, 3)
		c.Must(Put("k", "v"))
	})
}

// R14: a copy ends a replica's reliance, so the holder offers its seal again.
func TestMendedFollowerReliesOnASealAgain(t *testing.T) {
	Run(t, 6, func(c *Cluster) {
		c.Transfer("k", 2)
		shutOut(c, 1)
		require.NoError(t, c.Store(3).Replace(c.T.Context(), c.Route("k").Range.Id))
		time.Sleep(sealTime)
		c.Crash(2)
		c.Restart(2)
		c.Must(Put("k", "v"))
	})
}

// R16: answers take longer than a stop waits for a silent peer.
func TestStopBesideSlowPeersStillMakesSeals(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "acknowledged"))
		c.Transfer("k", 2)
		c.Delay(200 * time.Millisecond)
		time.Sleep(3*time.Second + 100*time.Millisecond)
		c.Stop(1)
		c.Delay(0)
		time.Sleep(time.Second)
		c.Crash(2)
		c.Restart(2)
		requireAcknowledged(c)
	})
}

// R15.
func TestKeepersLetAStoreBackInToStandInForAnother(t *testing.T) {
	forEitherHolder(t, "", 6, func(c *Cluster) {
		shutOut(c, 1)
		shutOut(c, 3)
		c.Must(Put("k", "v"))
	})
}

// R16: a store's promise to a dead one keeps it out of no range in which it is to take that one's place.
func TestStoreThatLacksLeaveCanStillReplaceTheDeadOne(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Split("k")
		c.ChangeReplicas("a", 4, 3)
		c.Transfer("k", 2)
		c.Stop(4)
		c.Crash(1)
		c.Restart(4)
		c.ChangeReplicas("k", 4, 1)
		time.Sleep(time.Second)
		c.Crash(3)
		c.Must(Put("k", "v"))
	})
}

// R15: the wait is told of, and can be ended.
func TestStoreThatCannotHaveASealLiftedNamesTheOtherParty(t *testing.T) {
	Run(t, 6, func(c *Cluster) {
		c.Transfer("k", 2)
		shutOut(c, 1)
		c.Must(Put("k", "acknowledged"))
		c.Crash(4)
		c.Crash(5)
		shutOut(c, 3)
		awaited, _ := c.Store(2).Absent()
		require.Equal(t, []wire.StoreID{3}, awaited)
		c.Abandon(3)
		requireAcknowledged(c)
	})
}

// goOnUnseen gives store 2 and a third the chance to acknowledge a write without store 3. It then leaves store 3 with only
// a disk of store 2 from before that, and checks that the write is not lost.
func goOnUnseen(c *Cluster, third wire.StoreID) {
	c.T.Helper()
	c.Cut(3, true)
	putBack := c.CopyDisk(2)
	c.Cut(third, false)
	time.Sleep(sealTime)
	_, unwritten := c.Do(Put("k", "acknowledged"))
	c.Crash(third)
	putBack()
	c.SetFilter(nil)
	for other := range wire.StoreID(6) {
		c.Sever(2, other+1, false)
	}
	c.Cut(3, false)
	c.Restart(2)
	if r, err := c.Do(Get("k", 0)); err == nil && unwritten == nil {
		require.Equal(c.T, "acknowledged", Value(r))
	}
}

func dropSeals(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Kind != wire.RangeMessage_SEAL }

// R14 to R16: each of these loses a write if one clause of the rules is left out.
func TestOldDiskUnderASealLosesNothing(t *testing.T) {
	for name, before := range map[string]func(*Cluster){
		"lifted": func(c *Cluster) { shutOut(c, 1) },
		"lifted after an earlier crash was endorsed": func(c *Cluster) {
			shutOut(c, 1)
			c.SetFilter(dropSeals)
			c.Crash(2)
			c.Restart(2)
			c.Must(Put("k", "old"))
			time.Sleep(time.Second)
		},
		"one keeper in reach": func(c *Cluster) {
			shutOut(c, 1)
			c.Sever(2, 5, true)
			c.Sever(2, 6, true)
		},
		"stopped and resumed": func(c *Cluster) {
			c.Split("k")
			c.ChangeReplicas("a", 4, 1)
			shutOut(c, 1)
			c.Sever(2, 3, true)
			c.Stop(2)
			c.Restart(2)
			time.Sleep(time.Second)
			c.Cut(4, true) // It would find the old disk.
		},
		"back with no leave for long enough to be vouched for": func(c *Cluster) {
			c.Stop(1)
			c.Sever(1, 3, true)
			c.Restart(1)
			time.Sleep(time.Second)
		},
		"back with no leave": func(c *Cluster) {
			c.Stop(1)
			c.Sever(1, 3, true)
			c.Restart(1)
		},
	} {
		forEitherHolder(t, name, 6, func(c *Cluster) {
			before(c)
			goOnUnseen(c, 1)
		})
	}
}

// R14: the seal still stands, but store 2 has gone on with a new voter.
func TestOldDiskAfterAChangeOfVotersLosesNothing(t *testing.T) {
	forEitherHolder(t, "", 7, func(c *Cluster) {
		shutOut(c, 1)
		c.ChangeReplicas("k", 7, 1)
		time.Sleep(time.Second)
		goOnUnseen(c, 7)
	})
}

// R16: store 1 does not know that store 3 has joined the range, and so cannot tell that it needs that one's leave.
func TestHolderKeepsOutAStoreWithAStaleDescriptorAndNoLeave(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Split("k")
		c.Transfer("k", 2)
		c.ChangeReplicas("k", 4, 3)
		shutOut(c, 1)
		id := c.Route("k").Range.Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 1 || m.Range != id })
		c.ChangeReplicas("k", 3, 4)
		c.Cut(1, false)
		time.Sleep(time.Second)
		c.Stop(1)
		c.SetFilter(nil)
		c.Sever(1, 3, true)
		c.Restart(1)
		time.Sleep(sealTime)
		require.False(t, c.Store(1).Vouched(id))
		c.Sever(1, 3, false)
		time.Sleep(sealTime)
		require.True(t, c.Store(1).Vouched(id))
	})
}

// R16: store 3 answers, restarts, and has the farewell again from store 2, which has yet to be asked.
func TestLeaveTakesTwoRounds(t *testing.T) {
	forEitherHolder(t, "", 6, func(c *Cluster) {
		c.Crash(4) // With keepers, a later seal would replace the farewell's.
		c.Crash(5)
		c.Stop(1)
		slow := make(chan struct{})
		c.SetSealFilter(func(req *wire.SealRequest) bool {
			if req.Returned != 0 && req.To == 2 {
				<-slow
			}
			return true
		})
		c.Sever(1, 2, true)
		c.Restart(1)
		time.Sleep(time.Second)
		c.Sever(1, 3, true)
		c.CrashAndForget(3, 1)
		c.Restart(3)
		time.Sleep(sealTime)
		c.Transfer("k", 2)
		c.Sever(1, 2, false)
		close(slow)
		time.Sleep(time.Second)
		goOnUnseen(c, 1)
	})
}

// R16: stores 2 and 3 give leave before any heartbeat of store 1 has reached them, and restart. Store 4 has given none,
// and still tells store 3 of the farewell, in another range.
func TestFarewellFromAThirdStoreDoesNotUndoALeave(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Split("k")
		c.ChangeReplicas("a", 4, 2)
		c.Transfer("a", 4)
		c.Must(Put("k", "old"))
		c.Stop(1)
		c.SetFilter(func(from, to wire.StoreID, _ *wire.RangeMessage) bool { return from != 1 && to != 1 })
		c.Sever(1, 4, true)
		c.Restart(1)
		time.Sleep(time.Second)
		c.Cut(1, true)
		c.SetFilter(nil)
		for _, id := range []wire.StoreID{2, 3} {
			time.Sleep(sealTime)
			c.Stop(id)
			c.CrashAndForget(id, 1)
			c.Restart(id)
		}
		for _, holder := range []wire.StoreID{3, 2} {
			time.Sleep(sealTime)
			c.Transfer("k", holder)
		}
		c.Sever(1, 3, true)
		c.Cut(1, false)
		time.Sleep(sealTime)
		require.True(t, c.Store(1).Vouched(c.Route("k").Range.Id))
		goOnUnseen(c, 1)
	})
}

// R14: store 3's votes are made to look as if they had been given to an earlier run of store 2, which had a longer log.
func TestVoteForALongerLogClearsNobody(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "acknowledged"))
		c.Stop(1)
		time.Sleep(sealTime)
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from == 3 && consensus.GrantsVote(m) && m.Seal != nil {
				m.Seal.LastIndex++
			}
			return from != 2 || !consensus.GrantsVote(m)
		})
		c.Crash(2)
		c.Restart(2)
		_, err := c.Do(Get("k", 0))
		require.Error(t, err)
		c.SetFilter(nil)
		requireAcknowledged(c)
	})
}

// R14.
func TestFollowerReliesOnNoSealUntilItHasWhatTheAbsentStoreHelpedWith(t *testing.T) {
	for name, lack := range map[string]func(*wire.RangeMessage) bool{
		"entries": func(m *wire.RangeMessage) bool { return len(m.Entries) == 0 },
		"ceilings": func(m *wire.RangeMessage) bool {
			if m.Kind == wire.RangeMessage_SEAL {
				m.Ceiling = hlc.Add(m.Ceiling, time.Hour)
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Transfer("k", 2)
				id := c.Route("k").Range.Id
				var lacks, sealed atomic.Bool
				lacks.Store(true)
				c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
					if m.Range == id && m.Kind == wire.RangeMessage_SEALED {
						sealed.Store(true)
					}
					return to != 3 || !lacks.Load() || lack(m)
				})
				c.Must(Put("k", "acknowledged"))
				c.Stop(1)
				time.Sleep(sealTime)
				require.False(t, sealed.Load())
				lacks.Store(false)
				time.Sleep(sealTime)
				require.True(t, sealed.Load())
			})
		})
	}
}
