package sim

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// In these scenes nodes 5 and 6 are lost. The ranges at "s" and "t" are hit, and "b" and "c" have one replica on a lost node and one beside a hit range's.
var (
	lostPair    = []int{5, 6}
	soundRanges = []string{"a", "b", "c"}
	homesOfKeys = map[byte][]wire.StoreID{'b': {3, 4, 5}, 'c': {1, 4, 6}, 's': {5, 6, 4}, 't': {5, 6, 3}}
)

// onHitStage also puts the cluster's own ranges on the lost nodes, if ownToo.
func onHitStage(t *testing.T, ownToo bool, run func(s stage)) {
	onPreparedStage(t, 6, func(s stage) { s.placeByHand(); s.bare = true }, func(s stage) {
		s.deal([]string{"a", "b", "c", "s", "t", "u"})
		s.placeForLoss(ownToo)
		run(s)
	})
}

func (s stage) placeForLoss(ownToo bool) {
	var hit [][]byte
	s.place(func(d *wire.Descriptor) []wire.StoreID {
		homes := []wire.StoreID{1, 2, 3}
		if bare := keys.Bare(d.Start); keys.IsUser(d.Start) && len(bare) > 0 && homesOfKeys[bare[0]] != nil {
			homes = slices.Clone(homesOfKeys[bare[0]])
		} else if ownToo && (keys.IsTxn(d.Start) || keys.Systems.Contains(d.Start)) {
			homes = []wire.StoreID{5, 6, 4}
		}
		if homes[0] == 5 {
			hit = append(hit, d.Start)
		}
		for i, node := range homes {
			homes[i] = s.node(int(node)).process.node.Store()
		}
		return homes
	})
	require.NoError(s.t, s.awaitHealth())
	for _, key := range hit {
		_, err := s.node(1).process.node.KV().Router().Do(s.within(patience), &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: s.node(5).process.node.Store()}})
		require.NoError(s.t, err)
	}
	time.Sleep(time.Second)
}

// loseAfter makes some writes that node 4 misses, and then crashes the lost nodes.
func (s stage) loseAfter(writes func()) {
	apart := s.pathsOf(s.node(4))
	time.Sleep(time.Second)
	heal := s.network.block(apart)
	writes()
	for _, lost := range lostPair {
		s.node(lost).crash()
	}
	s.network.reset(apart)
	heal()
	time.Sleep(8 * time.Second)
}

func (s stage) tryRecovery() (*waybill.Recovery, error) {
	return s.db.Recover(s.within(3*time.Minute), lostPair, waybill.RecoverOptions{KeepPartial: true})
}

func (s stage) recoverPair() *waybill.Recovery {
	s.t.Helper()
	recovery, err := s.tryRecovery()
	require.NoError(s.t, err)
	require.True(s.t, recovery.Done)
	return recovery
}

func startsOf(recovery *waybill.Recovery) (starts []string) {
	for _, r := range recovery.Ranges {
		if !r.System {
			starts = append(starts, string(r.From))
		}
	}
	return starts
}

func (s stage) valueOf(key string) string {
	value, err := s.db.Get(s.within(patience), []byte(key))
	if err != nil {
		require.ErrorIs(s.t, err, waybill.ErrNotFound)
	}
	return string(value)
}

// loadSoundRanges runs transactions, writes under own IDs with their repeats, and reads. None may fail, or take half a second.
func (s stage) loadSoundRanges() (stop func()) {
	const soon = 500 * time.Millisecond
	calls, counter := 0, fmt.Appendf(nil, "c/sum%s", number())
	return keepCalling(200*time.Millisecond, func(context.Context) {
		calls++
		_, err := rewrite(s.within(soon), s.db, soundRanges[calls%3]+"/row", 0, soundRanges[(calls+1)%3]+"/row")
		assert.NoError(s.t, err)
		add := waybill.NewTxn().WithID(string(number())).Add(counter, 1)
		for range 2 {
			_, err = s.db.Exec(s.within(soon), add)
			assert.NoError(s.t, err)
		}
		sum, err := s.db.Get(s.within(soon), counter)
		assert.NoError(s.t, err)
		assert.Equal(s.t, fmt.Sprint(calls), string(sum))
	})
}

func TestRecoveryChangesOnlyWhatIsHitWhileTheRestServes(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		sound, hit := waybill.Between("a", "s"), waybill.Between("s", "u")
		kept := s.write(waybill.NewTxn().Put([]byte("s/kept"), []byte("v")).Put([]byte("t/kept"), []byte("v")))
		before := s.link(waybill.BackupOptions{})
		cursor, err := s.resume(sound, kept)
		require.NoError(t, err)
		lostCursor, err := s.resume(hit, kept)
		require.NoError(t, err)
		halved := waybill.NewTxn().WithID("halved").Put([]byte("a/half"), []byte("v")).Put([]byte("s/half"), []byte("v"))
		var lostAt waybill.Timestamp
		s.loseAfter(func() { lostAt = s.write(halved) })

		stop := s.loadSoundRanges()
		defer stop()
		next, endFeed := iter.Pull2(s.db.Feed(s.within(time.Hour), sound, waybill.FeedOptions{Cursor: cursor, Follow: true}))
		defer endFeed()
		_, err = nextResolved(next, s.now())
		require.NoError(t, err)
		s.requireProblem("waybill recover run --lost 5,6")
		preview, err := s.db.Recover(s.within(patience), lostPair, waybill.RecoverOptions{})
		require.NoError(t, err)
		require.Equal(t, []string{"s", "t"}, startsOf(preview))
		require.False(t, preview.Done)
		var after waybill.Link
		backedUp := aside(func() (err error) {
			after, err = s.db.Backup(s.within(2*patience), standbyURL, waybill.BackupOptions{})
			return err
		})
		meanwhile := waybill.NewTxn().WithID("meanwhile").Add([]byte("a/meanwhile"), 1)
		time.AfterFunc(10*time.Second, func() { assert.NoError(t, errorOf(s.db.Exec(s.within(time.Second), meanwhile))) })
		recovery := s.recoverPair()
		require.NoError(t, backedUp())
		time.Sleep(5 * time.Second)
		stop()
		s.write(meanwhile)
		require.Equal(t, "1", s.valueOf("a/meanwhile"))

		require.Equal(t, []string{"s", "t"}, startsOf(recovery))
		require.Len(t, recovery.Ranges, 2)
		require.True(t, uint64(kept) <= recovery.Whole && recovery.Whole < uint64(lostAt) && uint64(lostAt) < recovery.DoubtUntil, "%v", recovery)
		require.Equal(t, []string{"v", "v", "v", ""}, []string{s.valueOf("s/kept"), s.valueOf("t/kept"), s.valueOf("a/half"), s.valueOf("s/half")})
		_, err = s.db.Exec(s.within(patience), halved)
		require.ErrorIs(t, err, waybill.ErrTooOld)
		require.Equal(t, recovery.String(), s.recoverPair().String(), "a repeat tells the same")

		_, err = nextResolved(next, s.now())
		require.NoError(t, err)
		_, err = s.resume(sound, cursor)
		require.NoError(t, err)
		_, err = s.resume(hit, lostCursor)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		s.requireBackupHas(before.End, after.End, s.link(waybill.BackupOptions{}).End)

		s.emptyDisks(lostPair...)
		s.requireServed("s/later")
		s.powerCut()
		s.requireServed("t/later")
		require.Equal(t, "v", s.valueOf("s/later"))
	})
}

func (s stage) requireBackupHas(times ...waybill.Timestamp) {
	for i, at := range times {
		into := fmt.Sprint("z", i, "/")
		all := waybill.Between("a", "z")
		_, err := s.db.Restore(s.within(patience), standbyURL, waybill.RestoreOptions{AsOf: at, Span: &all, IntoPrefix: []byte(into)})
		require.NoError(s.t, err)
		want, err := s.db.AsOf(at).Count(s.within(patience), all)
		require.NoError(s.t, err)
		require.Equal(s.t, want, s.countRows(into))
	}
}

// They keep their majority, and a client of their own.
func TestNodesThatAreOnlyCutOffStopBeforeTheirRangesAreRecovered(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.written("s/kept")
		heal := s.cutOffTogether(lostPair)
		theirs := s.node(5).process.node.KV()
		var lastServed atomic.Int64
		stop := keepCalling(100*time.Millisecond, func(context.Context) {
			began := time.Now()
			if _, err := theirs.Get(s.within(time.Second), keys.User([]byte("s/kept")), 0); err == nil {
				lastServed.Store(began.UnixNano())
			}
		})
		defer stop()
		time.Sleep(5 * time.Second)
		recovered := aside(func() error { return errorOf(s.tryRecovery()) })
		require.NoError(t, await(func() error { return s.put("s/new") }))
		written := time.Now()
		require.NoError(t, recovered())
		time.Sleep(10 * time.Second)
		stop()
		require.NotZero(t, lastServed.Load())
		require.Less(t, lastServed.Load(), written.UnixNano())

		heal()
		s.requireServed("t/later")
		require.EqualValues(t, 1, wire.LifeOf(s.node(5).process.node.Store()))
		require.Equal(t, "v", s.valueOf("s/new"))
	})
}

func TestRecoveryIsRefusedUnlessExactlyTheLostNodesAreSilent(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		refused := func(why string, lost ...int) {
			_, err := s.db.Recover(s.within(patience), lost, waybill.RecoverOptions{KeepPartial: true})
			require.ErrorIs(t, err, waybill.ErrRefused)
			require.ErrorContains(t, err, why)
		}
		s.written("s/kept")
		refused("node 5 is not lost", 5, 6)
		refused("has no node 7", 7)
		s.node(6).crash()
		time.Sleep(8 * time.Second)
		alone, err := s.db.Recover(s.within(patience), []int{6}, waybill.RecoverOptions{KeepPartial: true})
		require.NoError(t, err)
		require.Empty(t, alone.Ranges)
		s.node(5).crash()
		time.Sleep(8 * time.Second)
		refused("node 6 has not taken", 5)
		s.node(2).crash()
		time.Sleep(8 * time.Second)
		refused("half of the members", 2, 5, 6)
		for _, node := range []int{2, 5, 6} {
			s.node(node).start(0)
		}
		s.requireServed("s/later")
		require.Zero(t, wire.LifeOf(s.node(6).process.node.Store()), "no node was given up")
	})
}

func rowsAt(names ...string) iter.Seq2[waybill.Row, error] {
	rows := map[string][]byte{}
	for _, name := range names {
		rows[name] = []byte("v")
	}
	return inKeyOrder(rows)
}

func (s stage) holdAcross(name string) waybill.JobID {
	held, err := s.db.ImportRows(s.within(patience), rowsAt("a/"+name, "s/"+name), waybill.ImportOptions{Hold: true})
	require.NoError(s.t, err)
	return held.Job
}

func TestRecoveredRangesLearnWhatBecameOfImports(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		aborted, committed, held := s.holdAcross("aborted"), s.holdAcross("committed"), s.holdAcross("held")
		var halved waybill.JobID
		s.loseAfter(func() {
			require.NoError(t, s.db.AbortImport(s.within(patience), aborted))
			require.NoError(t, errorOf(s.db.CommitImport(s.within(patience), committed)))
			halved = s.holdAcross("halved")
		})
		s.recoverPair()
		require.Error(t, errorOf(s.db.CommitImport(s.within(patience), aborted)))
		require.Error(t, errorOf(s.db.CommitImport(s.within(patience), halved)), "its rows at s are lost")
		require.NoError(t, errorOf(s.db.CommitImport(s.within(patience), held)))
		time.Sleep(10 * time.Second)
		for name, want := range map[string]string{"aborted": "", "halved": "", "held": "v"} {
			require.Equal(t, []string{want, want}, []string{s.valueOf("a/" + name), s.valueOf("s/" + name)}, name)
		}
		job, err := s.db.Job(s.within(patience), committed)
		require.NoError(t, err)
		require.Equal(t, job.State == waybill.JobSucceeded, s.valueOf("s/committed") == "v", "%+v", job)
	})
}

func TestRecoveryOfTheClustersOwnRangesRevivesNoImportAndAppliesNoRepeat(t *testing.T) {
	onHitStage(t, true, func(s stage) {
		aborted := s.holdAcross("aborted")
		pay := waybill.NewTxn().WithID("payment").Add([]byte("a/balance"), 1)
		s.loseAfter(func() {
			s.write(pay)
			require.NoError(t, s.db.AbortImport(s.within(patience), aborted))
		})
		stop := keepCalling(200*time.Millisecond, func(context.Context) {
			_, err := rewrite(s.within(500*time.Millisecond), s.db, "b/row", 0, "c/row")
			assert.NoError(t, err)
		})
		defer stop()
		// A repeat is there as soon as its range serves.
		repeats := s.crowd(4, func(ctx context.Context, _ int) error { return errorOf(s.db.Exec(ctx, pay)) })
		defer repeats.disperse()
		recovery := s.recoverPair()
		stop()
		repeats.disperse()
		require.True(t, recovery.Ranges[0].System)
		require.Zero(t, repeats.succeeded.Load())
		require.Equal(t, "1", s.valueOf("a/balance"))
		require.Error(t, errorOf(s.db.CommitImport(s.within(patience), aborted)))
		require.NoError(t, errorOf(s.db.CommitImport(s.within(patience), s.holdAcross("later"))))
		require.Equal(t, []string{"", "", "v"}, []string{s.valueOf("a/aborted"), s.valueOf("s/aborted"), s.valueOf("s/later")})
		s.write(waybill.NewTxn().WithID("another").Add([]byte("a/balance"), 1))
		s.emptyDisks(lostPair...)
		s.requireServed("s/row")
	})
}

// voteOfALostPart returns the decision of an attempt whose other part only the lost nodes have.
func (s stage) voteOfALostPart() *wire.Request {
	router, anchor, other := s.node(1).process.node.KV().Router(), keys.User([]byte("a/late")), keys.User([]byte("s/late"))
	put := func(key []byte) *wire.Txn {
		return &wire.Txn{Writes: []*wire.Write{{Kind: wire.Write_PUT, Key: key, Value: []byte("v")}}}
	}
	id, attempt := &wire.TxnID{Anchor: anchor, Born: router.Time(), Nonce: 1}, &wire.Attempt{Nonce: 1, Born: router.Time()}
	var vote *wire.Response
	s.loseAfter(func() {
		var err error
		vote, err = router.Do(s.within(patience), &wire.Request{Key: other, Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: put(other)}})
		require.NoError(s.t, err)
	})
	return &wire.Request{Key: anchor, Commit: &wire.Commit{Id: id, Attempt: attempt, Txn: put(anchor), MinTimestamp: vote.Timestamp, Parts: [][]byte{other}}}
}

func (s stage) requireNotDecided(decide *wire.Request) {
	decision, err := s.node(1).process.node.KV().Router().Do(s.within(patience), decide)
	require.NoError(s.t, err)
	require.True(s.t, decision.Yielded)
	require.Empty(s.t, s.valueOf("a/late"))
}

// The coordinator stands still between a vote and the decision. The part that voted is lost.
func TestAttemptFromBeforeARecoveryIsNotDecided(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		decide := s.voteOfALostPart()
		s.recoverPair()
		s.requireNotDecided(decide)
	})
}

// The node serves again within its grace for the attempts that are under way.
func TestAttemptFromBeforeARecoveryIsNotDecidedJustAfterARestart(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		decide := s.voteOfALostPart()
		s.recoverPair()
		s.terminate(s.node(2))
		s.node(2).start(0)
		router := s.node(1).process.node.KV().Router()
		for errorOf(router.Do(s.within(patience), &wire.Request{Key: decide.Key, TransferLease: &wire.TransferLease{Store: 2}})) != nil {
			time.Sleep(10 * time.Millisecond)
		}
		s.requireNotDecided(decide)
	})
}

// The first coordinator stops short of ending the attempts, and the lost nodes are back with empty disks before the command is repeated.
func TestAttemptFromBeforeARecoveryIsNotDecidedThoughNoNodeIsLeftToGiveUp(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		decide := s.voteOfALostPart()
		for _, kind := range []wire.RecoveryStep_Kind{wire.RecoveryStep_EXPECT, wire.RecoveryStep_GIVE_UP} {
			for node := 1; node <= 4; node++ {
				require.NoError(t, errorOf(s.byHand().step(node, &wire.RecoveryStep{Kind: kind, Lost: []wire.StoreID{5, 6}})))
			}
		}
		time.Sleep(time.Minute)
		s.emptyDisks(lostPair...)
		s.recoverPair()
		s.requireNotDecided(decide)
	})
}

// The row goes back to a value whose entry has been swept.
func TestRecoveryEndsOnlyTheIndexesOverItsRanges(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		elsewhere := byDepot
		elsewhere.Name, elsewhere.Prefix = "elsewhere", []byte("a/")
		s.ship(3, "Oslo", false)
		s.write(waybill.NewTxn().Put([]byte("a/1"), shipment("Oslo", 1)))
		filled := s.createIndex(byDepot)
		s.createIndex(elsewhere)
		s.placeForLoss(false)
		s.loseAfter(func() {
			s.write(waybill.NewTxn().Put([]byte("s/0000"), shipment("Riga", 1)))
			require.Equal(t, 2, s.countAt("Oslo"))
			time.Sleep(3 * time.Second)
		})
		stop := keepCalling(200*time.Millisecond, func(context.Context) {
			found, err := s.lookUp(search{index: elsewhere, equals: []any{"Oslo"}})
			assert.NoError(t, err)
			assert.Len(t, found, 1)
		})
		defer stop()
		recovered := aside(func() error { return errorOf(s.tryRecovery()) })
		for errorOf(s.db.Get(s.within(time.Second), []byte("s/0000"))) != nil {
			time.Sleep(10 * time.Millisecond)
		}
		if found, err := s.lookUp(search{index: byDepot, equals: []any{"Oslo"}}); err == nil {
			require.Len(t, found, 3)
		}
		require.NoError(t, recovered())
		s.awaitWhole(byDepot, filled.Job)
		require.Equal(t, 3, s.countAt("Oslo"))
	})
}

func TestRecoveredStandbyFollowsOn(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		primary := s.secondSite(newDice(*stageSeed + 1<<32))
		defer primary.close()
		apply := func(key string) {
			primary.write(waybill.NewTxn().Put([]byte("a/"+key), nil).Put([]byte("s/"+key), nil))
			s.awaitApplied(primary.link(waybill.BackupOptions{}).End)
		}
		primary.link(waybill.BackupOptions{})
		s.follow()
		apply("before")
		s.placeForLoss(false)
		s.loseAfter(func() { apply("lost") })
		require.True(t, s.recoverPair().Standby)
		apply("after")
		require.Equal(t, primary.fingerprint(0), s.fingerprint(0))
	})
}
