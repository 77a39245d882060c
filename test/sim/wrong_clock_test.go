package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const year = 365 * 24 * time.Hour

// jump sets some clocks wrong for a while, and then right again.
func (s stage) jump(by, lasting time.Duration, nodes ...int) {
	for _, n := range nodes {
		s.node(n).skew.Store(int64(by))
	}
	time.Sleep(lasting)
	for _, n := range nodes {
		s.node(n).skew.Store(0)
	}
	time.Sleep(5 * time.Second)
}

func TestHoldersClockAheadHarmsNoRestart(t *testing.T) {
	onStage(t, 3, func(s stage) {
		holder := s.rangeOf("k").Leaseholder
		s.jump(year, 3*time.Second, holder)
		s.terminate(s.node(holder))
		s.node(holder).start(0)
		s.requireServed("k")
		s.powerCut()
		s.requireServed("k")
		require.False(t, s.status().Nodes[holder-1].ClockBad)
	})
}

// startAhead starts a node whose clock is set right only after three seconds.
func (s stage) startAhead(number int) {
	s.node(number).skew.Store(int64(year))
	s.node(number).start(0)
	s.jump(year, 3*time.Second, number)
}

// A new node's clock is ahead for its first seconds. No other clock is ever wrong, and one node at most is down.
func TestOneClockAheadAtAJoinHarmsNoFailover(t *testing.T) {
	onStage(t, 3, func(s stage) {
		added := s.addMachine()
		s.startAhead(4)
		require.NoError(t, s.awaitHealth())
		require.NoError(t, s.db.TransferLease(s.within(patience), []byte("k"), 4))
		s.terminate(added)
		added.start(0)
		s.requireServed("k")

		holder := s.rangeOf("k").Replicas[0]
		require.NoError(t, s.db.TransferLease(s.within(patience), []byte("k"), holder))
		time.Sleep(5 * time.Second)
		s.node(holder).crash()
		time.Sleep(10 * time.Second)
		s.node(holder).start(0)
		s.requireServed("k")
	})
}

// The same for a machine that replaces a lost one.
func TestOneClockAheadOnAnEmptyDiskHarmsNoPowerCut(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(2).crash()
		s.node(2).disk = crashfs.New()
		s.startAhead(2)
		s.requireServed("k")
		s.powerCut()
		s.requireServed("k")
	})
}

// Until its first flush, a founder's engine says that it shares no range.
func TestOneClockAheadAtAFoundersRestartHarmsNoPowerCut(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(1).crash()
		s.startAhead(1)
		s.requireServed("k")
		s.powerCut()
		s.requireServed("k")
	})
}

// Nothing is read or written during the jump.
func TestOnlyNodeServesAfterItsClockWasAheadForASecond(t *testing.T) {
	onStage(t, 1, func(s stage) {
		s.jump(year, time.Second, 1)
		s.requireServed("k")
		s.terminate(s.node(1))
		s.node(1).start(0)
		s.requireServed("k")
	})
}

// The two are a minority, and are told that their clocks are wrong.
func TestRangesServeAfterTwoClocksOfFiveWereAhead(t *testing.T) {
	onStage(t, 5, func(s stage) {
		shared := s.rangeOf("k").Replicas[:2]
		ctx := s.within(4 * time.Second)
		s.tasks.Go(func() {
			for pace.Sleep(ctx, 50*time.Millisecond) {
				_, _ = s.db.Put(ctx, []byte("k"), nil)
			}
		})
		time.Sleep(time.Second)
		s.jump(year, 2*time.Second, shared...)
		for _, n := range shared {
			assert.WithinDuration(t, time.Now(), hlc.Time(s.node(n).process.node.KV().Router().Time()), time.Second, "the time at node %d", n)
		}
		for _, n := range shared {
			s.terminate(s.node(n))
			s.node(n).start(0)
			time.Sleep(10 * time.Second)
		}
		s.requireServed("k")
	})
}

// The time server is wrong for two minutes.
func TestClocksAheadExpireNoBackup(t *testing.T) {
	onStage(t, 3, func(s stage) {
		require.NoError(t, s.put("k"))
		schedule := waybill.BackupSchedule{URL: "s3://backups/kept", Every: 10 * time.Second, FullEvery: 24 * time.Hour, Keep: 30 * 24 * time.Hour}
		_, err := s.db.SetBackupSchedule(s.within(patience), schedule)
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		then := hlc.Timestamp(time.Now().UnixNano())
		time.Sleep(30 * time.Second)
		want, err := chain.Wanted(nil)
		require.NoError(t, err)
		covered := func() (covered bool) {
			store, err := archive.Opener(s.blobs.Open, archive.KeyFile)(s.within(patience), schedule.URL)
			require.NoError(t, err)
			catalog, err := archive.Load(s.within(patience), store)
			require.NoError(t, err)
			for _, w := range catalog.Windows(want) {
				t.Log("window:", hlc.Format(w.Start), hlc.Format(w.End))
				covered = covered || w.Start <= then && then <= w.End
			}
			return covered
		}
		require.True(t, covered())
		s.jump(year, 2*time.Minute, 1, 2, 3)
		require.True(t, covered(), "a time of three minutes ago is in no backup, with --keep 30d")
	})
}

// A machine is off the network for far longer than SteadyTime, and so cannot set its clock, which is ahead. No other clock is ever wrong.
func TestOneClockAheadWhileCutOffExpiresNoOutcome(t *testing.T) {
	onStage(t, 4, func(s stage) {
		s.limits.SteadyTime = time.Minute
		s.terminate(s.node(3))
		s.node(3).start(0)
		require.NoError(t, s.awaitHealth())
		open := s.network.block(s.pathsOf(s.node(3)))
		s.jump(year, 11*time.Minute, 3)
		s.network.reset(s.pathsOf(s.node(3)))
		open()
		require.NoError(t, s.awaitHealth())
		require.NoError(t, s.db.TransferLease(s.within(patience), []byte("k"), 3))
		assert.NoError(t, s.put("k"), "at node 3")

		s.terminate(s.node(3))
		s.node(3).start(0)
		require.NoError(t, s.awaitHealth())
		require.NoError(t, s.db.TransferLease(s.within(patience), []byte("k"), 3))
		assert.NoError(t, s.put("k"), "at node 3, after a restart")

		// A node whose clock was always right gets a copy of the range from node 3.
		other := 1
		for replicas := s.rangeOf("k").Replicas; slices.Contains(replicas, other); {
			other++
		}
		require.NoError(t, s.db.TransferLease(s.within(patience), []byte("k"), other))
		assert.NoError(t, s.put("k"), "at node %d; healthy: %v", other, s.status().Healthy)
	})
}

func (s stage) cutOffTogether(pair []int) (open func()) {
	within := []path{{s.node(pair[0]).address, s.node(pair[1]).address}, {s.node(pair[1]).address, s.node(pair[0]).address}}
	return s.network.block(slices.DeleteFunc(append(s.pathsOf(s.node(pair[0])), s.pathsOf(s.node(pair[1]))...), func(p path) bool {
		return slices.Contains(within, p)
	}))
}

// Both have heard a right majority since they started, as machines whose hardware clocks are in local time.
func TestTwoClocksAheadSinceTheirStartsLeaveNothingBehind(t *testing.T) {
	onStage(t, 5, func(s stage) {
		pair := s.rangeOf("z").Replicas[:2]
		for _, n := range pair {
			s.terminate(s.node(n))
			s.node(n).skew.Store(int64(time.Hour))
			s.node(n).start(0)
			time.Sleep(10 * time.Second)
		}
		open := s.cutOffTogether(pair)
		time.Sleep(5 * time.Second)
		open()
		s.jump(0, 0, pair...)
		s.requireServed("z")
		s.powerCut()
		s.requireServed("z")
	})
}

// Each hears only the other, and both are the majority of some ranges.
func TestTwoClocksAheadWhileCutOffTogetherLeaveNothingBehind(t *testing.T) {
	onStage(t, 5, func(s stage) {
		pair := s.rangeOf("z").Replicas[:2]
		open := s.cutOffTogether(pair)
		time.Sleep(5 * time.Second)
		s.jump(year, 30*time.Second, pair...)
		open()
		s.requireServed("z")
		s.powerCut()
		s.requireServed("z")
	})
}

func TestClocksAheadCollectNoHistory(t *testing.T) {
	onStage(t, 3, func(s stage) {
		first, err := s.db.Put(s.within(patience), []byte("k"), []byte("first"))
		require.NoError(t, err)
		require.NoError(t, s.put("k"))
		for _, m := range s.machines {
			m.skew.Store(int64(48 * time.Hour))
		}
		time.Sleep(2 * time.Minute)
		value, err := s.db.AsOf(first).Get(s.within(patience), []byte("k"))
		require.NoError(t, err)
		require.Equal(t, "first", string(value))
	})
}

// No rule can tell this from real time.
func TestStatusNamesTheTimeThatAllClocksOnceAgreedOn(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.jump(2*time.Minute, 20*time.Second, 1, 2, 3)
		s.powerCut()
		time.Sleep(5 * time.Second)
		s.requireProblem("clocks once agreed on 2000-01-01T00:02")
		time.Sleep(time.Minute)
		s.requireServed("k")
	})
}

// Half of the clocks are an hour behind the others, as when two sites have a time server each.
func TestStatusNamesClocksThatAreTiedAnHourApart(t *testing.T) {
	onStage(t, 4, func(s stage) {
		s.node(3).skew.Store(int64(-time.Hour))
		s.node(4).skew.Store(int64(-time.Hour))
		time.Sleep(10 * time.Second)
		s.requireProblem("clocks of nodes [12] and [34] are")
	})
}

// A cluster of one node gets a second, which is lost while it is a learner.
func TestOnlyVoterServesAfterARestartBesideALostLearner(t *testing.T) {
	onStage(t, 1, func(s stage) {
		added := s.addMachine()
		added.start(0)
		s.relistFirst()
		for added.process.node.Store() == 0 {
			time.Sleep(time.Millisecond)
		}
		added.syncTime.Store(int64(year))
		for learning := false; !learning; time.Sleep(time.Millisecond) {
			d, err := describe(s.within(patience), s.node(1).process.node.KV().Router(), keys.Users.Start)
			require.NoError(t, err)
			learning = len(d.Replicas) > 1
		}
		added.crash()
		time.Sleep(500 * time.Millisecond)
		s.terminate(s.node(1)) // which leaves the learner in its engine, and not only in its log
		time.Sleep(time.Minute)
		s.node(1).start(0)
		time.Sleep(5 * time.Second)
		if s.put("k") != nil {
			require.NoError(t, s.db.Abandon(s.within(patience), 2))
		}
		require.NoError(t, s.put("k"))
	})
}

// One clock is hours off, and a new client knows only that node.
func TestClientsTakeNoTimeFromAWrongClock(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for _, skew := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
			s.terminate(s.node(1))
			s.node(1).skew.Store(int64(skew))
			s.node(1).start(0)
			time.Sleep(5 * time.Second)
			require.WithinDuration(t, time.Now(), hlc.Time(s.node(1).process.node.KV().Router().Time()), time.Second, "the node's own calls")
			router, err := route.Open(s.within(patience), s.endpoints()[:1], rpc.Options{Dial: s.network.open("c3").dial})
			require.NoError(t, err)
			require.WithinDuration(t, time.Now(), hlc.Time(router.Time()), time.Second)
			router.Close()
		}
	})
}

// The clocks agree exactly at all times. The holders answer so slowly that a node waits out the clocks instead.
func TestNowCoversCommitsAfterAllClocksStepBack(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for i, a := range s.machines {
			defer s.network.slow([]path{{a.address, s.machines[(i+1)%3].address}, {s.machines[(i+1)%3].address, a.address}}, 40*time.Millisecond)()
		}
		for round := range time.Duration(4) {
			require.NoError(t, s.put("k"))
			for _, m := range s.machines {
				m.skew.Store(int64(-(round + 1) * 2 * time.Second))
			}
			for _, m := range s.machines {
				committed, err := s.db.Put(s.within(patience), []byte("k"), nil)
				require.NoError(t, err)
				now, err := m.process.node.KV().Router().Now(s.within(patience))
				require.NoError(t, err)
				require.GreaterOrEqual(t, now, hlc.Timestamp(committed))
			}
			time.Sleep(3 * time.Second)
		}
	})
}

// Node 3 never saw the time that the others have been set back from, and they keep it only on their disks.
func TestNowCoversCommitsAtANodeThatMissedTheStepBack(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.terminate(s.node(3))
		s.node(1).skew.Store(int64(time.Minute))
		s.node(2).skew.Store(int64(time.Minute))
		time.Sleep(15 * time.Second)
		committed, err := s.db.Put(s.within(patience), []byte("k"), nil)
		require.NoError(t, err)
		for _, m := range s.machines[:2] {
			m.crash()
			m.skew.Store(0)
		}
		for _, m := range s.machines {
			m.start(0)
		}
		time.Sleep(5 * time.Second)
		now, err := s.node(3).process.node.KV().Router().Now(s.within(2 * patience))
		require.NoError(t, err)
		require.GreaterOrEqual(t, now, hlc.Timestamp(committed))
	})
}
