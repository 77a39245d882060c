package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/rescue"
)

// byHand is a coordinator that stops wherever its test does. Its survivors are nodes 1 to 4.
type byHand struct {
	stage
	rpc rpc.Options
}

func (s stage) byHand() byHand { return byHand{s, rpc.Options{Dial: s.network.open("hand").dial}} }

func (h byHand) step(node int, step *wire.RecoveryStep) (*wire.RecoveryAnswer, error) {
	conn, err := rpc.Dial(string(h.node(node).address), h.rpc)
	require.NoError(h.t, err)
	defer conn.Close()
	step = step.CloneVT()
	step.Cluster, err = clusterid.Parse(h.db.Cluster())
	require.NoError(h.t, err)
	step.Store = wire.StoreID(node)
	return wire.NewSurvivorsClient(conn).Step(h.within(patience), step)
}

func (h byHand) giveUp() {
	for _, kind := range []wire.RecoveryStep_Kind{wire.RecoveryStep_EXPECT, wire.RecoveryStep_GIVE_UP, wire.RecoveryStep_END_ATTEMPTS} {
		for node := 1; node <= 4; node++ {
			require.NoError(h.t, errorOf(h.step(node, &wire.RecoveryStep{Kind: kind, Lost: []wire.StoreID{5, 6}})))
			time.Sleep(500 * time.Millisecond) // Gossip overtakes the coordinator.
		}
	}
	time.Sleep(3 * time.Second) // The lost nodes are off, so only the commits in doubt have to end.
}

// claim returns each survivor's next step, and the one after that.
func (h byHand) claim() (prepare map[int]*wire.RecoveryStep, carryOut *wire.RecoveryStep) {
	prepare = map[int]*wire.RecoveryStep{}
	var surveys []*rescue.Survey
	for node := 1; node <= 4; node++ {
		answer, err := h.step(node, &wire.RecoveryStep{Kind: wire.RecoveryStep_CLAIM})
		require.NoError(h.t, err)
		surveys, prepare[node] = append(surveys, &rescue.Survey{}), &wire.RecoveryStep{Kind: wire.RecoveryStep_PREPARE, Ticket: answer.Ticket}
		require.NoError(h.t, json.Unmarshal(answer.Survey, surveys[node-1]))
	}
	plan, err := rescue.NewPlan(surveys, []uint32{5, 6})
	require.NoError(h.t, err)
	shares, err := plan.Shares(hlc.Timestamp(time.Now().UnixNano()))
	require.NoError(h.t, err)
	for node, step := range prepare {
		step.Share, err = json.Marshal(shares[wire.StoreID(node)])
		require.NoError(h.t, err)
	}
	return prepare, &wire.RecoveryStep{Kind: wire.RecoveryStep_CARRY_OUT, Plan: plan.ID()}
}

func (h byHand) prepareAll() (carryOut *wire.RecoveryStep) {
	prepare, carryOut := h.claim()
	for node := 1; node <= 4; node++ {
		require.NoError(h.t, errorOf(h.step(node, prepare[node])))
	}
	return carryOut
}

func (h byHand) requireOvertaken(node int, step *wire.RecoveryStep) {
	h.t.Helper()
	err := errorOf(h.step(node, step))
	require.True(h.t, api.HasCode(err, api.Code_CONFLICT), "%v", err)
}

func (s stage) requireUnserved(key string) {
	s.t.Helper()
	require.ErrorIs(s.t, errorOf(s.db.Get(s.within(3*time.Second), []byte(key))), waybill.ErrUnavailable)
}

func TestRecoveryTakesNoShareOfAnOutdatedOrOvertakenPlan(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		h := s.byHand()
		s.loseAfter(func() {})
		outdated, _ := h.claim()
		require.NoError(t, errorOf(h.step(4, outdated[4])))
		require.NoError(t, errorOf(h.step(4, &wire.RecoveryStep{Kind: wire.RecoveryStep_PREPARE, Ticket: outdated[4].Ticket})), "its replica goes on")
		for _, node := range lostPair {
			s.node(node).start(0)
		}
		s.requireServed("s/since")
		halved := waybill.NewTxn().WithID("halved").Put([]byte("s/half"), []byte("v"))
		s.loseAfter(func() { s.write(halved) })
		h.requireOvertaken(4, outdated[4])

		h.giveUp()
		late, _ := h.claim()
		overtaken := h.prepareAll()
		h.requireOvertaken(4, late[4])
		status, err := s.db.TxnStatus(s.within(patience), "halved")
		require.NoError(t, err)
		require.Equal(t, waybill.TxnUnknown, status.State, "the marks come before any range serves")
		h.claim()
		s.node(4).crash()
		s.node(4).start(0)
		time.Sleep(5 * time.Second)
		h.requireOvertaken(4, overtaken)
		s.requireUnserved("s/since")
		s.requireProblem("recovery is unfinished")

		s.recoverPair()
		require.Equal(t, []string{"v", ""}, []string{s.valueOf("s/since"), s.valueOf("s/half")})
	})
}

func TestRecoveryThatOneSurvivorHasBegunNeedsNoCoordinatorAndNoOldDiskRepeatsIt(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		h := s.byHand()
		s.written("s/kept")
		s.loseAfter(func() {})
		h.giveUp()
		carryOut := h.prepareAll()
		prepared := s.node(4).copyDisk(s.dice)
		s.node(4).crash()
		require.NoError(t, errorOf(h.step(3, carryOut)))
		s.node(4).start(0)
		require.Equal(t, "v", s.valueOf("s/kept"))
		s.emptyDisks(lostPair...)
		s.requireServed("s/later")

		// Its peers in the range are those that could tell at once.
		s.node(4).crash()
		s.node(4).disk, s.node(4).mayRejoin = prepared, true
		s.node(4).start(0)
		for range 100 {
			if db := s.node(4).process.node.KV(); db != nil {
				_, err := db.Get(s.within(100*time.Millisecond), keys.User([]byte("s/later")), 0)
				require.False(t, api.HasCode(err, api.Code_NOT_FOUND))
			}
			time.Sleep(50 * time.Millisecond)
		}
		s.requireServed("s/last")
		require.Equal(t, "v", s.valueOf("s/later"))
	})
}

// The stage's seed chooses the victims and their moments, and whether the cluster's own ranges are hit. Two operators give each order at once.
func TestRecoveryOutlivesCrashesAndRivals(t *testing.T) {
	onHitStage(t, *stageSeed%2 == 0, func(s stage) {
		s.write(waybill.NewTxn().Put([]byte("s/kept"), []byte("v")).Put([]byte("s/z"), []byte("v")).Put([]byte("t/kept"), []byte("v")))
		halved := waybill.NewTxn().WithID("halved").Add([]byte("a/half"), 1).Add([]byte("s/half"), 1)
		s.loseAfter(func() {
			s.write(halved)
			s.deal([]string{"s/m", "t/m"})
		})
		early := s.dice.oneIn(2)
		if early {
			s.emptyDisks(lostPair...)
		}
		for range 3 {
			victim := s.node(oneOf(s.dice, 1, 3, 4, 4))
			calls := []func() error{aside(func() error { return errorOf(s.tryRecovery()) }), aside(func() error {
				return errorOf(s.clients[1].Recover(s.within(3*time.Minute), lostPair, waybill.RecoverOptions{KeepPartial: true}))
			})}
			if !s.dice.oneIn(4) {
				time.Sleep(member.LeaseEndsWithin(6))
			}
			victim.process.fuse.Store(1 + s.dice.Int64N(30))
			time.Sleep(2 * time.Second)
			victim.crash()
			victim.start(0)
			for _, wait := range calls {
				if err := wait(); err != nil {
					require.Contains(t, []api.Code{api.Code_OUTCOME_UNKNOWN, api.Code_REFUSED}, api.AsError(err).Code, err)
				}
			}
		}
		recovery := s.recoverPair()
		require.Subset(t, startsOf(recovery), []string{"s", "t"})
		require.ErrorIs(t, errorOf(s.db.Exec(s.within(patience), halved)), waybill.ErrTooOld)
		if !early {
			s.emptyDisks(lostPair...)
		}
		s.requireServed("s/later")
		for key, want := range map[string]string{"s/kept": "v", "s/z": "v", "t/kept": "v", "a/half": "1", "s/half": ""} {
			require.Equal(t, want, s.valueOf(key), key)
		}
		checked, err := s.db.CheckRanges(s.within(patience), waybill.Span{}, waybill.CheckOptions{})
		require.NoError(t, err)
		require.Empty(t, checked.Differences)
	})
}

// Three of seven nodes are lost. One range had no other, one has two of its five left, and one has lost only the half that split off.
func TestRecoveryBringsBackEmptyCutAndWideRanges(t *testing.T) {
	onPreparedStage(t, 7, func(s stage) { s.placeByHand(); s.bare = true }, func(s stage) {
		s.deal([]string{"e", "s", "w", "x"})
		s.setReplicas(waybill.Between("w", "x"), 5)
		placeWith := func(homes map[string][]wire.StoreID) {
			s.place(func(d *wire.Descriptor) []wire.StoreID {
				switch named := homes[string(keys.Bare(d.Start))]; {
				case named != nil && keys.IsUser(d.Start):
					return named
				case len(d.Replicas) >= 5:
					return []wire.StoreID{1, 2, 3, 4, 5}
				}
				return []wire.StoreID{1, 2, 3}
			})
		}
		homes := map[string][]wire.StoreID{"e": {5, 6, 7}, "s": {5, 6, 4}, "w": {5, 6, 7, 3, 4}}
		placeWith(homes)
		for _, key := range []string{"e/1", "s/1", "s/z", "w/1"} {
			s.written(key)
		}
		link := s.link(waybill.BackupOptions{})
		s.loseAfter(func() {
			s.deal([]string{"s/m"})
			homes["s/m"] = []wire.StoreID{1, 2, 3}
			placeWith(homes)
			s.written("s/y")
			s.written("w/2")
			s.node(7).crash()
		})
		stop := keepCalling(200*time.Millisecond, func(context.Context) { require.NoError(t, s.put("s/x")) })
		defer stop()
		lost := []int{5, 6, 7}
		recovery, err := s.db.Recover(s.within(patience), lost, waybill.RecoverOptions{KeepPartial: true})
		require.NoError(t, err)
		require.Equal(t, []string{"e", "s", "w"}, startsOf(recovery))
		require.Equal(t, "s/m", string(recovery.Ranges[1].To))
		require.Equal(t, 0, slices.IndexFunc(recovery.Ranges, (*api.RecoveredRange).GetEmpty))
		empty := waybill.Between("e", "s")
		require.NoError(t, errorOf(s.db.Restore(s.within(patience), standbyURL, waybill.RestoreOptions{AsOf: link.End, Span: &empty})))
		s.emptyDisks(lost...)
		s.requireServed("w/later")
		for _, key := range []string{"e/1", "s/1", "s/y", "s/z", "w/1", "w/2"} {
			require.Equal(t, "v", s.valueOf(key), key)
		}
	})
}

// No lost node comes back. The power fails while the recovered ranges have one replica each, and an import is running at the second loss.
func TestRecoveryIsFollowedByRepairAndByAnother(t *testing.T) {
	onPreparedStage(t, 7, func(s stage) { s.placeByHand(); s.bare = true }, func(s stage) {
		s.deal([]string{"a", "b", "c", "s", "t", "u"})
		s.placeForLoss(false)
		s.written("s/first")
		s.loseAfter(func() {})
		s.recoverPair()
		s.machines = slices.Delete(slices.Clone(s.machines), 4, 6)
		s.powerCut()
		require.NoError(t, await(func() error {
			if status := s.status(); status.UnderReplicatedRanges+status.UnavailableRanges > 0 {
				return fmt.Errorf("%q", status.Problems)
			}
			return nil
		}))
		for _, node := range lostPair {
			require.NoError(t, s.db.Decommission(s.within(patience), node, func(string) {}))
		}
		s.requireServed("s/second")

		s.place(func(*wire.Descriptor) []wire.StoreID { return []wire.StoreID{2, 3, 4} })
		time.Sleep(time.Second)
		s.set("import_rate", "64KiB")
		imported := aside(func() error {
			return errorOf(s.db.ImportRows(s.within(3*patience), shipments(9000, "Oslo"), waybill.ImportOptions{}))
		})
		s.runningJob(anyJob)
		s.node(3).crash()
		s.node(4).crash()
		time.Sleep(8 * time.Second)
		recovery, err := s.db.Recover(s.within(patience), []int{3, 4}, waybill.RecoverOptions{KeepPartial: true})
		require.NoError(t, err)
		require.True(t, recovery.Done && recovery.Ranges[0].System)
		require.Error(t, imported(), "its abort may have been lost")
		require.EqualValues(t, 2, s.countRows("s/"))
	})
}

// Node 2 misses its removal, and goes on backing node 4, which soon has no majority.
func TestRecoveryRemovesAReplicaThatBacksAResignedLeader(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		router, key := s.node(4).process.node.KV().Router(), keys.User([]byte("s"))
		move := func(add, remove wire.StoreID) {
			require.NoError(t, await(func() error { return moveReplica(s.within(patience), router, s.systemRange(key), add, remove) }))
		}
		require.NoError(t, s.db.TransferLease(s.within(patience), []byte("s"), 4))
		move(2, 6)
		s.written("s/kept")
		time.Sleep(time.Second)
		deaf := []path{{s.node(4).address, s.node(2).address}}
		heal := s.network.block(deaf)
		move(6, 2)
		time.Sleep(100 * time.Millisecond)
		for _, lost := range lostPair {
			s.node(lost).crash()
		}
		s.network.reset(deaf)
		heal()
		time.Sleep(8 * time.Second)
		s.recoverPair()
		require.Equal(t, "v", s.valueOf("s/kept"))
	})
}

// Some survivors or all stop together, cleanly or not, before the recovery or at some moment of it.
// With the first seed all do, and the tables are hit, so no node has a run.
func TestRecoveryOutlivesRestartsOfManySurvivors(t *testing.T) {
	onHitStage(t, *stageSeed%4 != 0, func(s stage) {
		s.written("s/kept")
		if s.dice.oneIn(2) {
			s.terminate(s.node(5))
			s.terminate(s.node(6))
			time.Sleep(8 * time.Second)
		} else {
			s.loseAfter(func() {})
		}
		first := aside(func() error { return errorOf(s.tryRecovery()) })
		time.Sleep([]time.Duration{between(s.dice, time.Second, 20*time.Second), 0, member.LeaseEndsWithin(6) + between(s.dice, time.Millisecond, time.Second)}[*stageSeed%5%3])
		restarted, stop := s.machines[(*stageSeed-1)%3:4], oneOf(s.dice, s.terminate, (*machine).crash)
		s.logf("%d survivors stop", len(restarted))
		var stopping sync.WaitGroup
		for _, m := range restarted {
			stopping.Go(func() { stop(m) })
		}
		stopping.Wait()
		for _, m := range restarted {
			m.start(0)
		}
		s.logf("the first call ends with: %v", first())
		_, err := s.tryRecovery()
		require.NoError(t, err, s.status().Problems)
		require.Equal(t, "v", s.valueOf("s/kept"))
	})
}

// The marks need the receipts of all ranges, and the one at "t" waits for node 3.
func TestRecoveredOwnIDsTakeNoRepeatUntilTheyAreMarked(t *testing.T) {
	onHitStage(t, true, func(s stage) {
		h := s.byHand()
		pay := waybill.NewTxn().WithID("payment").Add([]byte("a/balance"), 1)
		s.loseAfter(func() { s.write(pay) })
		h.giveUp()
		carryOut := h.prepareAll()
		heal := s.network.block(s.pathsOf(s.node(3)))
		require.NoError(t, errorOf(h.step(4, carryOut)))
		s.written("s/served")
		require.Error(t, errorOf(s.db.Exec(s.within(10*time.Second), pay)))
		heal()
		s.recoverPair()
		require.ErrorIs(t, errorOf(s.db.Exec(s.within(patience), pay)), waybill.ErrTooOld)
		require.Equal(t, "1", s.valueOf("a/balance"))
	})
}
