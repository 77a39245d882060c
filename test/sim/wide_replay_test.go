package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// X14: a replay has all its rows at hand, so its function takes no time here.
func TestFunctionOf32KeysIsReplayed(t *testing.T) {
	onStage(t, 3, func(s stage) {
		keys := numbered(32)
		var took []time.Duration
		_, err := s.db.Update(s.within(patience), func(tx *waybill.Tx) error {
			began := time.Now()
			_, err := readNumbers(tx, keys...)
			if took = append(took, time.Since(began)); len(took) == 1 {
				_, err = s.db.Put(s.within(patience), []byte(keys[0]), number())
			}
			return errors.Join(err, putNumber(tx, keys[0], 1))
		})
		require.NoError(s.t, err)
		require.Positive(s.t, took[0])
		require.Zero(s.t, took[len(took)-1])
	})
}

// X8: the numbers of each group of keys have a sum of zero. Every run must see that, also while leases move and callers die.
func TestEveryRunOfAWideFunctionSeesOneState(t *testing.T) {
	onStage(t, 3, func(s stage) {
		starts := numbered(12)
		s.spread(starts...)
		handles := s.handles(4)
		defer s.keepMoving(starts[0], 100*time.Millisecond).disperse()
		var torn atomic.Int64
		crowd := s.crowd(8, func(ctx context.Context, caller int) error {
			ctx, cancel := context.WithTimeout(ctx, rand.N(3*time.Second))
			defer cancel()
			var keys []string
			for i := range 2 * len(starts) {
				keys = append(keys, fmt.Sprint(starts[i/2], "/", caller%2, "/", i))
			}
			_, err := handles[caller%4].Update(ctx, func(tx *waybill.Tx) error {
				n, err := readNumbers(tx, keys...)
				if err != nil {
					return err
				}
				sum := 0
				for i, place := range rand.Perm(len(keys)) {
					sum, err = sum+n[place], errors.Join(err, putNumber(tx, keys[place], n[place]+i%2*2-1))
				}
				if sum != 0 {
					torn.Add(1)
				}
				return err
			})
			return err
		})
		done := crowd.during(3 * time.Second)
		crowd.disperse()
		s.t.Logf("%d commits", done)
		require.Zero(s.t, torn.Load())
		require.Positive(s.t, done)
	})
}
