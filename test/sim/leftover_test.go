package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/crashfs"
)

// Node 3 returns with replicas that were rebuilt without it, and whose other stores are node 1's and an earlier one of node 2.
func TestLeftoverReplicasDoNotKeepANodeFromBeingAbandoned(t *testing.T) {
	onStage(t, 3, func(s stage) {
		_, err := s.db.SetSetting(s.within(patience), "dead_after", "5s")
		require.NoError(t, err)
		s.node(3).crash()
		s.addMachine().start(0)
		time.Sleep(30 * time.Second)
		s.node(2).crash()
		s.node(2).disk = crashfs.New()
		s.node(2).start(0)
		time.Sleep(30 * time.Second)
		require.Equal(t, []int{1, 2, 4}, s.rangeOf("k").Replicas)

		for _, node := range []int{1, 2, 4} {
			s.node(node).crash()
		}
		for _, node := range []int{2, 3, 4} {
			s.node(node).start(0)
		}
		time.Sleep(10 * time.Second)
		s.requireProblem("waybill node abandon 1")
		require.NoError(t, s.db.Abandon(s.within(patience), 1))
		require.NoError(t, s.put("k"))
	})
}
