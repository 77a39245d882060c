package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// X10: at this distance, a request for each key would take longer than any lock lasts.
func TestLongUpdateOfManyKeysIsNotStarved(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.network.latency = 40 * time.Millisecond }, func(s stage) {
		s.spread("k1", "k2", "k3")
		var keys [][]byte
		for _, i := range rand.Perm(6000) {
			keys = append(keys, fmt.Append(nil, "k", i))
		}
		writer := s.handles(1)[0]
		defer s.crowd(8, func(ctx context.Context, _ int) error {
			_, err := writer.Put(ctx, keys[rand.N(len(keys))], nil)
			return err
		}).disperse()
		runs := 0
		_, err := s.db.Update(s.within(time.Minute), func(tx *waybill.Tx) error {
			runs++
			if _, err := tx.GetMany(keys); err != nil {
				return err
			}
			time.Sleep(4 * time.Second)
			return tx.Put([]byte("total"), nil)
		})
		require.NoError(s.t, err, "after %d runs", runs)
		require.Less(s.t, runs, 6)
	})
}
