package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A deal leaves out slow nodes, and on real time a busy machine makes some seem so.
func TestManySplitsAreDealtOutAsTheyAreMade(t *testing.T) {
	onFreshStage(t, 5, func(stage) {}, func(s stage) {
		var keys [][]byte
		for _, key := range numbered(100) {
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
		for node := 1; node <= 5; node++ {
			require.InDelta(s.t, 60, replicas[node], 30)
		}
	})
}
