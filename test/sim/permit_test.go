package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// onPermittedStage has six nodes close together, and 30 ranges.
func onPermittedStage(t *testing.T, run func(s stage, ranges []string)) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		ranges := numbered(30)
		s.set("quick_failover", "on")
		s.deal(ranges)
		s.slowDown(100 * time.Microsecond)
		s.timeTransactions(ranges, func() { time.Sleep(2 * time.Second) })
		run(s, ranges)
	})
}

// timeTransactions is timeCalls for those that rewrite rows in two ranges.
func (s stage) timeTransactions(ranges []string, meanwhile func()) (took []time.Duration) {
	row := func() string { return fmt.Sprint(ranges[rand.IntN(len(ranges))], "/", rand.IntN(1000)) }
	return s.timeCalls(func(ctx context.Context) error {
		_, err := rewrite(ctx, s.db, row(), 0, row())
		return err
	}, meanwhile)
}

func TestNodeThatKeepsFreezingGetsNoLeasesBack(t *testing.T) {
	onPermittedStage(t, func(s stage, ranges []string) {
		frozen := s.rangeOf(ranges[0]).Leaseholder
		freeze := func() waybill.Node {
			s.pauseFor(s.node(frozen), 100*time.Millisecond+rand.N(200*time.Millisecond))
			time.Sleep(300 * time.Millisecond)
			nodes, err := s.db.Nodes(s.within(patience))
			require.NoError(s.t, err)
			return nodes[slices.IndexFunc(nodes, func(n waybill.Node) bool { return n.ID == frozen })]
		}
		took := s.timeTransactions(ranges, func() {
			for freezes := 0; freeze().SlowCause != "silences"; freezes++ {
				require.Less(s.t, freezes, 100)
			}
			left := freeze().Leases
			for range 10 {
				require.LessOrEqual(s.t, freeze().Leases, left, "balance gives it none back")
			}
		})
		require.Less(s.t, permille(took, 990), 100*time.Millisecond)
	})
}

func (s stage) requireNoRevocation(ranges []string, meanwhile func()) {
	before := probe.Count("backing_revoked")
	s.timeTransactions(ranges, meanwhile)
	require.Equal(s.t, before, probe.Count("backing_revoked"))
}

func TestNoLeaseIsRevokedWhenAllNodesStallTogether(t *testing.T) {
	onPermittedStage(t, func(s stage, ranges []string) {
		var all []path
		for _, m := range s.machines {
			all = append(all, s.pathsOf(m)...)
		}
		s.requireNoRevocation(ranges, func() {
			for range 20 {
				open := s.network.block(all)
				time.Sleep(20*time.Millisecond + rand.N(200*time.Millisecond))
				open()
				time.Sleep(100 * time.Millisecond)
			}
		})
	})
}

func TestNoLeaseIsRevokedOnceEveryMessageIsLate(t *testing.T) {
	onPermittedStage(t, func(s stage, ranges []string) {
		s.slowDown(40 * time.Millisecond)
		s.timeTransactions(ranges, func() { time.Sleep(time.Second) }) // Permits take two round trips to grow.
		s.requireNoRevocation(ranges, func() { time.Sleep(4 * time.Second) })
	})
}
