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

// X10: reading very many keys is itself load enough to split their ranges.
func TestLongUpdateGetsThroughWhileItsRangesSplit(t *testing.T) {
	onStage(t, 3, func(s stage) {
		last, splits := []byte("z"), 0
		defer s.crowd(1, func(ctx context.Context, _ int) error {
			time.Sleep(time.Second)
			splits++
			return s.db.Split(ctx, fmt.Appendf(nil, "y%04d", splits))
		}).disperse()
		defer s.crowd(1, func(context.Context, int) error {
			time.Sleep(100 * time.Millisecond)
			_, err := s.db.Put(s.within(200*time.Millisecond), last, number())
			return err
		}).disperse()
		runs, err := rewrite(s.within(time.Minute), s.db, string(last), 4*time.Second)
		require.NoError(s.t, err, "after %d runs", runs)
	})
}
