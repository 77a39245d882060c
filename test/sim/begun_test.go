package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// P10: once its first read has succeeded, neither a later read nor a later run is shed.
func TestBegunTransactionIsNotShed(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.limits.Admission.Calls = 25
		for _, m := range s.machines {
			s.terminate(m)
			m.start(0)
			require.NoError(s.t, s.awaitHealth())
		}
		keys := numbered(3)
		s.spread(keys...)
		other := s.handles(1)[0]
		time.Sleep(15 * time.Second) // Nothing is shed soon after a failover.
		for _, m := range s.machines {
			m.syncTime.Store(int64(100 * time.Millisecond))
		}
		var shed, begun atomic.Int64
		var flooding sync.WaitGroup
		defer flooding.Wait()
		defer s.crowd(3, func(_ context.Context, i int) error {
			flooding.Go(func() {
				if _, err := s.db.Put(s.within(patience), fmt.Append(nil, keys[i], "/", number()), nil); errors.Is(err, waybill.ErrOverloaded) {
					shed.Add(1)
				}
			})
			time.Sleep(3 * time.Millisecond)
			return nil
		}).disperse()
		callers := s.crowd(20, func(_ context.Context, i int) error {
			ctx, own, runs := s.within(patience), fmt.Append(nil, keys[0], "/own", i), 0
			_, err := s.db.Update(ctx, func(tx *waybill.Tx) error {
				if _, err := tx.Get([]byte(keys[1] + "/absent")); !errors.Is(err, waybill.ErrNotFound) {
					return err
				}
				change := func() (err error) {
					if runs == 1 {
						_, err = other.Put(ctx, own, nil)
					}
					return err
				}
				runs++
				before := change()
				_, err := tx.GetMany([][]byte{own, []byte(keys[1]), []byte(keys[2])})
				return errors.Join(before, err, change(), tx.Put(own, nil))
			})
			if runs > 0 {
				begun.Add(1)
				assert.NoError(s.t, err)
			}
			time.Sleep(100 * time.Millisecond)
			return err
		})
		time.Sleep(15 * time.Second)
		callers.disperse()
		s.t.Log(shed.Load(), "shed,", begun.Load(), "begun")
		require.Greater(s.t, shed.Load(), int64(100))
		require.Greater(s.t, begun.Load(), int64(10))
	})
}
