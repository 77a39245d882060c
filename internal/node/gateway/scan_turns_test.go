package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestLongScansTakeTurnsOnlyBesideOtherClientsAndNoneKeepsOne(t *testing.T) {
	for idle, rounds := range map[time.Duration]time.Duration{0: 2, time.Hour: 0} {
		bubble.Test(t, func(t *testing.T) {
			turns, began := newScanTurns(func() time.Duration { return idle }, func(time.Duration) time.Duration { return 0 }), time.Now()
			var scans sync.WaitGroup
			for range 3 * cap(turns.taken) {
				scans.Go(func() { t.Cleanup(turns.take(t.Context())) }) // Its caller reads nothing.
			}
			scans.Wait()
			require.Equal(t, rounds*longestTurn, time.Since(began).Truncate(longestTurn))
			time.Sleep(time.Second)
		})
	}
}
