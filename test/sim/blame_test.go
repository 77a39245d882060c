package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// The deadlines end the read at each stage of its search.
func TestLostMajorityIsBlamedOnTheAbsentNodes(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for _, holder := range []int{1, 2} {
			require.NoError(t, s.db.TransferLease(s.within(patience), []byte("k"), holder))
			require.NoError(t, s.put("k"))
			s.node(2).crash()
			s.node(3).crash()
			time.Sleep(3 * time.Second)
			for wait := 2 * time.Second; wait < 4*time.Second; wait += 130 * time.Millisecond {
				_, err := s.db.Get(s.within(wait), []byte("k"))
				require.ErrorIs(t, err, waybill.ErrUnavailable)
				require.ErrorContains(t, err, "it needs 2 of its 3 replicas, and no answer comes from node 2 or node 3")
			}
			s.node(2).start(0)
			s.node(3).start(0)
			s.requireServed("k")
		}
	})
}

// holdCopies makes a copy of the range of "k" take 16 s, and returns its nodes with the holder last.
func (s stage) holdCopies() []int {
	s.shortenLogs()
	s.fill()
	nodes := s.rangeOf("k").Replicas
	require.NoError(s.t, s.db.TransferLease(s.within(patience), []byte("k"), nodes[2]))
	return nodes
}

func TestAllNodesOfARangeAreDecommissionedSideBySide(t *testing.T) {
	onStage(t, 6, func(s stage) {
		nodes := s.holdCopies()
		for _, node := range nodes {
			require.ErrorIs(t, s.db.Decommission(s.within(time.Second), node, nil), waybill.ErrOutcomeUnknown, "node %d", node)
		}
		require.NoError(t, s.db.DecommissionAll(s.within(5*patience), nodes, nil))
		for _, node := range nodes {
			require.NotContains(t, s.rangeOf("k").Replicas, node)
		}
		require.NoError(t, s.put("k"))
	})
}

func TestDecommissionThatCannotEndIsRefusedWholeAndSaysWhy(t *testing.T) {
	onStage(t, 4, func(s stage) {
		err := s.db.DecommissionAll(s.within(patience), []int{1, 2}, nil)
		require.ErrorIs(t, err, waybill.ErrRefused)
		require.ErrorContains(t, err, "no other node can take its replica")
		require.NotContains(t, fmt.Sprint(s.status().Notes), "decommissioned")

		nodes := s.rangeOf("k").Replicas
		require.NoError(t, s.db.Drain(s.within(patience), nodes[0]))
		require.NoError(t, s.db.Drain(s.within(patience), nodes[1]))
		require.ErrorContains(t, s.db.Decommission(s.within(patience), nodes[2], nil), "no other replica can take the lease")
	})
}
