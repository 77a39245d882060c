package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// readNumbers gets keys in random order. An absent one is zero.
func readNumbers(tx *waybill.Tx, keys ...string) ([]int, error) {
	numbers := make([]int, len(keys))
	for _, i := range rand.Perm(len(keys)) {
		value, err := tx.Get([]byte(keys[i]))
		if err != nil && !errors.Is(err, waybill.ErrNotFound) {
			return nil, err
		}
		numbers[i], _ = strconv.Atoi(string(value))
	}
	return numbers, nil
}

func putNumber(tx *waybill.Tx, key string, n int) error {
	return tx.Put([]byte(key), []byte(strconv.Itoa(n)))
}

// X14: a hot key's turn holds no replication, though each of its transactions has two more keys.
func TestHotKeyBesideOthersTakesManyCommitsAtOnce(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "hot", "z")
		handles := s.handles(2)
		rate := func(callers int) int64 {
			crowd := s.crowd(callers, func(ctx context.Context, caller int) error {
				keys := []string{"hot", fmt.Sprint("a", rand.N(1000)), fmt.Sprint("z", rand.N(1000))}
				_, err := handles[caller%2].Update(ctx, func(tx *waybill.Tx) error {
					numbers, err := readNumbers(tx, keys...)
					for i, n := range numbers {
						err = errors.Join(err, putNumber(tx, keys[i], n+1))
					}
					return err
				})
				return err
			})
			defer crowd.disperse()
			time.Sleep(500 * time.Millisecond)
			return crowd.during(time.Second)
		}
		alone, together := rate(1), rate(64)
		s.t.Logf("%d commits of one caller, and %d of many", alone, together)
		require.Greater(s.t, together, 5*alone)
	})
}

// X8: the key hot has a bit for each other key, which is set if and only if that key is. Every run must see that, also
// while moves of the leases take away the locks, and callers die.
func TestEveryRunOfAReplayedFunctionSeesOneState(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("hot", "k")
		handles := s.handles(4)
		defer s.keepMoving("k", 30*time.Millisecond).disperse()
		defer s.keepMoving("hot", 300*time.Millisecond).disperse()
		var torn atomic.Int64
		crowd := s.crowd(24, func(ctx context.Context, caller int) error {
			ctx, cancel := context.WithTimeout(ctx, rand.N(time.Second))
			defer cancel()
			bit := rand.N(1 + rand.N(30))
			key := fmt.Sprint("k", bit)
			_, err := handles[caller%4].Update(ctx, func(tx *waybill.Tx) error {
				n, err := readNumbers(tx, "hot", key)
				if err != nil {
					return err
				}
				if n[0]>>bit&1 != n[1] {
					torn.Add(1)
				}
				return errors.Join(putNumber(tx, "hot", n[0]^1<<bit), putNumber(tx, key, n[1]^1))
			})
			return err
		})
		done := crowd.during(5 * time.Second)
		crowd.disperse()
		s.t.Logf("%d commits", done)
		require.Zero(s.t, torn.Load())
		require.Greater(s.t, done, int64(50))
	})
}
