package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// splitAndCount returns how many replicas each node has after a split at so many keys.
func (s stage) splitAndCount(n int) map[int]int {
	var keys [][]byte
	for _, key := range numbered(n) {
		keys = append(keys, []byte(key))
	}
	require.NoError(s.t, s.db.Split(s.within(patience), keys...))
	replicas := map[int]int{}
	for r, err := range s.db.Ranges(s.within(patience), waybill.Span{}) {
		require.NoError(s.t, err)
		for _, node := range r.Replicas {
			replicas[node]++
		}
	}
	return replicas
}

// A deal leaves out slow nodes, and on real time a busy machine makes some seem so.
func TestManySplitsAreDealtOutAsTheyAreMade(t *testing.T) {
	onFreshStage(t, 5, func(stage) {}, func(s stage) {
		replicas := s.splitAndCount(100)
		for node := 1; node <= 5; node++ {
			require.InDelta(s.t, 60, replicas[node], 30)
		}
	})
}

// Bug 2501: the deal was cut short after a third of the 5 s that the client first gave any command.
func TestManySplitsAreDealtOutThoughThatTakesSeconds(t *testing.T) {
	onFreshStage(t, 5, func(stage) {}, func(s stage) {
		for _, m := range s.machines {
			defer s.network.slow(s.pathsOf(m), 30*time.Millisecond)()
		}
		replicas := s.splitAndCount(600)
		for node := 1; node <= 5; node++ {
			require.InDelta(s.t, 360, replicas[node], 150, "%v", replicas)
		}
	})
}
