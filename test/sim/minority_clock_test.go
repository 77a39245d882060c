package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// A feed that followed from such a time would skip what commits before it.
func TestCutOffNodeGivesNoTimeFromAWrongClock(t *testing.T) {
	onStage(t, 3, func(s stage) {
		m := s.node(1)
		defer s.network.block(s.pathsOf(m))()
		time.Sleep(3 * time.Second)
		m.skew.Store(int64(25 * time.Second))
		for _, restarts := range []bool{false, true} {
			if restarts {
				m.crash()
				m.start(0)
			}
			time.Sleep(3 * time.Second)
			now, err := m.process.node.KV().Router().Now(s.within(5 * time.Second))
			require.Error(t, err, "it restarts: %v; it says that it is %s", restarts, hlc.Format(now))
		}
	})
}

// The three have all replicas of a range, and are the first to be back after a power cut.
func TestThreeClocksAheadOfSevenThatStartFirstLeaveNothingBehind(t *testing.T) {
	onStage(t, 7, func(s stage) {
		s.spreadRanges()
		first := s.rangeOf("k").Replicas
		for _, m := range s.machines {
			m.crash()
		}
		for _, n := range first {
			s.node(n).skew.Store(int64(2 * time.Hour))
			s.node(n).start(0)
		}
		time.Sleep(time.Minute)
		for i, m := range s.machines {
			if !slices.Contains(first, i+1) {
				m.start(0)
			}
		}
		s.jump(2*time.Hour, 3*time.Second, first...)
		s.requireServed("k")
		s.powerCut()
		s.requireServed("k")
	})
}

// spreadRanges has every node share a range with every other, and leaves the key k in a range of its own.
func (s stage) spreadRanges() {
	for i := range byte(60) {
		require.NoError(s.t, s.db.Split(s.within(patience), []byte{'A' + i}))
	}
	time.Sleep(2 * time.Minute)
	require.NoError(s.t, s.awaitHealth())
}

// ownKey lies in the cluster's own tables. Unlike users' keys, those are served by a minority of the members (M1).
var ownKey = keys.System("test", nil)

// withThreeVoters lets a minority of five nodes be a majority of that range.
func withThreeVoters(s stage) { s.limits.ThreeVoters = true }

// ownNodes returns the nodes of that key's range.
func (s stage) ownNodes() (nodes []int) {
	resp, err := s.node(1).process.node.KV().Router().Do(s.within(patience), &wire.Request{Key: ownKey, Describe: &wire.Describe{}})
	require.NoError(s.t, err)
	for _, r := range resp.Routes[0].Range.Replicas {
		nodes = append(nodes, int(wire.NodeOf(r.Store)))
	}
	return nodes
}

// They cannot tell their downtime from a jump of their clocks.
func TestNodesThatRestartBesideAnAbsentMajorityWaitForAsLongAsTheyWereDown(t *testing.T) {
	onPreparedStage(t, 7, withThreeVoters, func(s stage) {
		s.spreadRanges()
		first := s.ownNodes()
		for _, m := range s.machines {
			m.crash()
		}
		time.Sleep(2 * time.Minute)
		for _, n := range first {
			s.node(n).start(0)
		}
		time.Sleep(20 * time.Second)
		s.requireProblem("clock is not confirmed")
		time.Sleep(2 * time.Minute)
		_, err := s.node(first[0]).process.node.KV().Put(s.within(patience), ownKey, nil)
		require.NoError(t, err)
	})
}

// The other node has run throughout, and so knows how late it is.
func TestNodeThatRestartsBesideAnAbsentMajorityTakesTheTimeFromOneThatStayedUp(t *testing.T) {
	onPreparedStage(t, 5, withThreeVoters, func(s stage) {
		s.spreadRanges()
		staying := s.ownNodes()[:2]
		for i, m := range s.machines {
			if !slices.Contains(staying, i+1) {
				m.crash()
			}
		}
		time.Sleep(10 * time.Second)
		m := s.node(staying[0])
		s.terminate(m)
		time.Sleep(2 * time.Minute)
		m.start(0)
		time.Sleep(5 * time.Second)
		_, err := m.process.node.KV().Put(s.within(10*time.Second), ownKey, nil)
		require.NoError(t, err)
	})
}

// They follow each other's leap once it has lasted, so that their ranges serve. That does not make it the cluster's time.
func TestCutOffPairGivesNoTimeFromWrongClocks(t *testing.T) {
	onStage(t, 5, func(s stage) {
		s.spreadRanges()
		pair := []int{1, 2}
		defer s.cutOffTogether(pair)()
		time.Sleep(3 * time.Second)
		for _, n := range pair {
			s.node(n).skew.Store(int64(25 * time.Second))
		}
		time.Sleep(time.Minute)
		now, err := s.node(1).process.node.KV().Router().Now(s.within(5 * time.Second))
		require.Error(t, err, "it says that it is %s", hlc.Format(now))
	})
}

// The pair keeps the time that it had agreed on, though its clocks are right again. The others' clocks never showed that.
func TestNowCoversCommitsOfAPairThatWasAloneWithWrongClocks(t *testing.T) {
	t.Run("own tables", func(t *testing.T) {
		requireNowCoversPair(t, ownKey, stage.ownNodes, 25*time.Second, time.Minute)
	})
	t.Run("within the lease", func(t *testing.T) {
		nodes := func(s stage) []int { return s.rangeOf("k").Replicas }
		requireNowCoversPair(t, keys.User([]byte("k")), nodes, 3*time.Second, 5*time.Second)
	})
}

func requireNowCoversPair(t *testing.T, key []byte, nodesOfKey func(stage) []int, skew, lasting time.Duration) {
	onPreparedStage(t, 5, withThreeVoters, func(s stage) {
		s.spreadRanges()
		replicas := nodesOfKey(s)
		pair, other := replicas[:2], s.node(replicas[2])
		put := func() hlc.Timestamp {
			at, _ := s.node(pair[0]).process.node.KV().Put(s.within(time.Second), key, nil)
			return at
		}
		requireCovered := func(committed hlc.Timestamp) {
			if now, err := other.process.node.KV().Router().Now(s.within(time.Minute)); err == nil {
				require.GreaterOrEqual(t, now, committed, "%v below", time.Duration(committed-now))
			}
		}
		heal := s.cutOffTogether(pair)
		time.Sleep(3 * time.Second)
		for _, n := range pair {
			s.node(n).skew.Store(int64(skew))
		}
		time.Sleep(lasting)
		ahead := put()
		require.Greater(t, ahead, hlc.Timestamp(time.Now().Add(skew/2).UnixNano()))
		for _, n := range pair {
			s.node(n).skew.Store(0)
		}
		requireCovered(put())
		heal()
		time.Sleep(3 * time.Second)
		requireCovered(max(ahead, put()))
		time.Sleep(30 * time.Second)
		s.requireServed("k")
	})
}

func TestStatusAdvisesNoAbandonmentThatIsRefused(t *testing.T) {
	onStage(t, 7, func(s stage) {
		s.spreadRanges()
		for _, m := range s.machines {
			m.crash()
		}
		time.Sleep(10 * time.Minute)
		for _, m := range s.machines[:3] {
			m.start(0)
		}
		time.Sleep(20 * time.Second)
		s.requireProblem("clock is not confirmed")
		db, err := s.open(s.within(patience))
		require.NoError(t, err)
		defer db.Close()
		for node := 4; node <= 7; node++ {
			require.ErrorIs(t, db.Abandon(s.within(patience), node), waybill.ErrRefused)
		}
		status, err := db.Status(s.within(patience))
		require.NoError(t, err)
		require.NotContains(t, strings.Join(status.Problems, "\n"), "abandon")
	})
}
