package member

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/run"
)

func (w *world) tablesNow(context.Context) (hlc.Timestamp, error) {
	if !w.tables.Load() {
		return 0, errors.New("no holder")
	}
	return hlc.Timestamp(time.Now().UnixNano()), nil
}

func (w *world) restart(n *node) *node {
	n.stop()
	return w.start(n.self, n.Node(n.self).Address, n.disk, "1")
}

// runsUsed returns the runs that any of the nodes would use at some moment of a period.
func runsUsed(nodes []*node, period time.Duration) (used []run.Run) {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		for _, n := range nodes {
			if r := n.Table.Run(); r.ID != 0 && !slices.Contains(used, r) {
				used = append(used, r)
			}
		}
	}
	return used
}

func requireRun(t *testing.T, nodes []*node, want run.Run) {
	t.Helper()
	for _, n := range nodes {
		require.Equal(t, want, n.Table.Run(), "node %d", n.self)
	}
}

// firstRun lets the tables serve, and requires that all nodes then use one run and no other.
func (w *world) firstRun(nodes []*node) run.Run {
	w.tables.Store(true)
	used := runsUsed(nodes, 3*time.Second)
	require.Len(w.t, used, 1)
	requireRun(w.t, nodes, used[0])
	return used[0]
}

// M2
func TestRunOutlastsARollingRestartButNoStopOfAllNodes(t *testing.T) {
	for _, size := range []int{2, 9} {
		simulate(t, size, func(t *testing.T, w *world, nodes []*node) {
			require.Empty(t, runsUsed(nodes, 3*time.Second), "the tables do not serve")
			first := w.firstRun(nodes)

			w.tables.Store(false)
			for i := range nodes {
				nodes[i] = w.restart(nodes[i])
				time.Sleep(200 * time.Millisecond)
				requireRun(t, nodes, first)
			}

			for _, n := range nodes {
				n.stop()
			}
			stopped := hlc.Timestamp(time.Now().UnixNano())
			for i := range nodes {
				nodes[i] = w.restart(nodes[i])
			}
			require.Empty(t, runsUsed(nodes, 3*time.Second), "a disk has kept the run")
			second := w.firstRun(nodes)
			require.NotEqual(t, first.ID, second.ID)
			require.Greater(t, second.Began, stopped)
		})
	}
}

func TestNodesThatDrawAtOnceUseOneRun(t *testing.T) {
	simulate(t, 5, func(t *testing.T, w *world, nodes []*node) {
		w.tables.Store(true)
		for _, n := range nodes {
			go n.draw(t.Context())
		}
		w.firstRun(nodes)
	})
}

// M2: the last node is cut off while the others start again.
func TestNodeThatMissedANewRunNeverUsesItsOwnAgain(t *testing.T) {
	simulate(t, 5, func(t *testing.T, w *world, nodes []*node) {
		first, others := w.firstRun(nodes), nodes[:4]
		nodes[4].side.Store(1)
		for _, n := range others {
			n.stop()
		}
		for i := range others {
			others[i] = w.restart(others[i])
		}
		time.Sleep(leaseAmong(5))
		second := w.firstRun(others)
		require.NotEqual(t, first.ID, second.ID)

		nodes[4].side.Store(0)
		require.Equal(t, []run.Run{second}, runsUsed(nodes, 3*time.Second))
		requireRun(t, nodes, second)
	})
}

// The lease of the node that stood still has not run out.
func TestNodeThatStoodStillAsksBeforeItUsesItsRun(t *testing.T) {
	simulate(t, 3, func(t *testing.T, w *world, nodes []*node) {
		first, still := w.firstRun(nodes), nodes[2]
		still.stop()
		time.Sleep(stillTime)
		require.Zero(t, still.Table.Run())
		later := run.Run{ID: 1, Began: first.Began + 1}
		nodes[0].SetRun(later)
		time.Sleep(time.Second)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go still.watch(ctx)
		require.Equal(t, []run.Run{later}, runsUsed(nodes[2:], time.Second))
	})
}

func TestFirstRunOfAnUpgradeBeginsWithTheOlderNodes(t *testing.T) {
	began := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC) // that of simulated time
	simulate(t, 3, func(t *testing.T, w *world, nodes []*node) {
		nodes[2].Update(func(m *wire.Member) { m.Protocol = protocol.V6 })
		time.Sleep(time.Minute)
		nodes[0] = w.restart(nodes[0])
		require.WithinDuration(t, began, hlc.Time(w.firstRun(nodes).Began), time.Second)
	})
}

// M1
func TestLeaseNeedsNewsOfHalfOfTheMembers(t *testing.T) {
	for _, c := range []struct {
		size, apart int
		keeps       bool
	}{{3, 1, false}, {4, 2, true}, {5, 2, false}, {40, 19, false}} {
		simulate(t, c.size, func(t *testing.T, w *world, nodes []*node) {
			r := w.firstRun(nodes)
			apart, others := nodes[:c.apart], nodes[c.apart:]
			for _, n := range apart {
				n.side.Store(1)
			}
			time.Sleep(leaseMargin)
			requireRun(t, nodes, r)
			time.Sleep(leaseAmong(c.size) - leaseMargin + time.Millisecond)
			requireRun(t, others, r)
			for _, n := range apart {
				leased, _ := n.Standing()
				require.Equal(t, c.keeps, leased, "%+v", c)
				require.Equal(t, c.keeps, n.Table.Run().ID != 0, "%+v", c)
				n.side.Store(0)
			}
			time.Sleep(5 * time.Second)
			requireRun(t, nodes, r)
		})
	}
}

func TestHeartbeatsKeepALeaseButBringNoneBack(t *testing.T) {
	simulate(t, 3, func(t *testing.T, _ *world, nodes []*node) {
		n := nodes[0]
		support := func(stores ...wire.StoreID) bool {
			n.Table.mu.Lock()
			n.Supporters = func() []wire.StoreID { return stores }
			n.Table.mu.Unlock()
			time.Sleep(time.Minute)
			leased, _ := n.Standing()
			return leased
		}
		n.side.Store(1)
		require.True(t, support(2))
		require.False(t, support())
		require.False(t, support(2))
	})
}

// M1: the call has waited in a buffer since before the partition.
func TestLateGossipRenewsNoLease(t *testing.T) {
	simulate(t, 3, func(t *testing.T, _ *world, nodes []*node) {
		n := nodes[0]
		n.side.Store(1)
		time.Sleep(time.Second)
		_, err := n.Gossip.Exchange(t.Context(), &wire.Gossip{Cluster: 1, From: 2})
		require.NoError(t, err)
		late := nodes[1].tell(0)
		late.Session = n.session
		time.Sleep(LeaseEndsWithin(3))
		_, err = n.Gossip.Exchange(t.Context(), late)
		require.NoError(t, err)
		leased, _ := n.Standing()
		require.False(t, leased)
	})
}

// W4
func TestRevocationIsConfirmedOnlyByMostMembers(t *testing.T) {
	simulate(t, 4, func(t *testing.T, _ *world, nodes []*node) {
		nodes[3].stop()
		time.Sleep(5 * time.Second)
		require.NoError(t, nodes[0].SpreadRevocations(t.Context()))
		nodes[2].stop()
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, nodes[0].SpreadRevocations(t.Context()), "only 2 of 4 members")
	})
}

// W4: it allows 5 s.
func TestRevocationIsConfirmedOnlyOnceNodesThatAreCutOffTogetherStop(t *testing.T) {
	simulate(t, 5, func(t *testing.T, _ *world, nodes []*node) {
		time.Sleep(time.Minute)
		nodes[3].side.Store(1)
		nodes[4].side.Store(1)
		time.Sleep(4 * time.Second)
		require.NoError(t, nodes[0].SpreadRevocations(t.Context()))
		time.Sleep(2 * time.Second)
		for _, n := range nodes[3:] {
			leased, _ := n.Standing()
			require.False(t, leased)
		}
	})
}
