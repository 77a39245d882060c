package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A4: every answer comes later than a node is at first allowed to be silent.
func TestFarClientIsServed(t *testing.T) {
	const oneWay = 450 * time.Millisecond
	onStage(t, 3, func(s stage) {
		keys := numbered(6)
		s.spread(keys...)
		near := s.handles(1)[0]
		var paths []path
		for _, node := range s.addresses {
			paths = append(paths, path{"c1", node}, path{node, "c1"}, path{"c2", node}, path{node, "c2"})
		}
		s.network.alter(paths, func(p path, _ int) { s.network.distances[p] = oneWay })
		for name, db := range map[string]*waybill.DB{"a handle that was near": near, "a new handle": s.handles(1)[0]} {
			for _, key := range keys {
				_, err := db.Put(s.within(10*time.Second), []byte(key), nil)
				require.NoError(s.t, err, name)
			}
			_, err := db.Now(s.within(10 * time.Second))
			require.NoError(s.t, err, name)
			for _, key := range keys {
				time.Sleep(3 * time.Second)
				began := time.Now()
				_, err := db.Get(s.within(patience), []byte(key))
				require.NoError(s.t, err, name)
				require.Less(s.t, time.Since(began), 3*oneWay, "%s sent a get twice", name)
			}
		}
	})
}
