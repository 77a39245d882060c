package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A holder that has just been cut off from its peers still takes an order to hand its lease off. It then sends callers to a
// replica that has heard nothing of that (bug 2640).
func TestCallsOutliveAHandoffThatNoPeerHeardOf(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		for _, r := range ranges[:4] {
			key := r + "/0"
			holder := s.node(s.rangeOf(key).Leaseholder)
			require.NoError(t, s.put(key))
			time.Sleep(5 * time.Millisecond)
			heal := s.network.block(s.pathsToPeers(holder))
			var move sync.WaitGroup
			move.Go(func() { _ = s.db.MoveLease(s.within(patience), []byte(key)) })
			time.Sleep(5 * time.Millisecond)
			took := s.timeCalls(func(ctx context.Context) error {
				_, err := rewrite(ctx, s.db, key, 0)
				return err
			}, func() { time.Sleep(2500 * time.Millisecond) })
			heal()
			move.Wait()
			t.Log(permille(took, 1000))
			assert.Less(t, permille(took, 1000), 250*time.Millisecond)
			require.NoError(t, s.awaitHealth())
			time.Sleep(3 * time.Second)
		}
	})
}
