package sim

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A hot key gets nearly as many replayed transactions as it can take, and the other range that they write loses its holder.
func TestReplaysWaitLittleLongerThanTheFailover(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.set("quick_failover", "on")
		s.spread("a", "m", "z")
		hot, handles, waits := []byte("a"), s.handles(12), make([]time.Duration, 1000)
		require.NoError(s.t, errors.Join(s.put("a"), s.put("m")))
		var calls sync.WaitGroup
		for i := range waits {
			time.Sleep(time.Second / 180)
			if i == 200 {
				s.node(3).crash()
			}
			calls.Go(func() {
				began := time.Now()
				_, err := handles[i%len(handles)].Update(s.within(patience), func(tx *waybill.Tx) error {
					_, first := tx.Get(hot)
					_, second := tx.Get([]byte("m"))
					return errors.Join(first, second, tx.Put(hot, number()), tx.Put([]byte("z"), number()))
				})
				assert.NoError(s.t, err)
				waits[i] = time.Since(began)
			})
		}
		calls.Wait()
		require.Less(s.t, slices.Max(waits), 2200*time.Millisecond, "the longest wait")
	})
}
