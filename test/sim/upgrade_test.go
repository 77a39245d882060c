package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/protocol"
)

// U3. The checked workload goes on in each mixture of versions, through random faults before the new one is turned on, and afterwards.
func TestUpgradeAndItsWayBackLoseNothingUnderLoad(t *testing.T) {
	last := protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Oldest}
	onPreparedStage(t, 3, func(s stage) {
		for _, m := range s.machines {
			m.speaks = last
		}
	}, func(s stage) {
		ctx, stop := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { s.load.Run(ctx) })
		for _, release := range []protocol.Versions{{}, last, {}} {
			for _, m := range s.machines {
				s.terminate(m)
				m.speaks = release
				m.start(0)
				require.NoError(s.t, s.awaitHealth())
				time.Sleep(2 * time.Second)
			}
		}
		s.injectFaults(s.dice.fork())
		time.Sleep(calmTime)
		require.NoError(s.t, s.awaitHealth())
		version, err := s.db.FinishUpgrade(s.within(patience))
		require.NoError(s.t, err)
		require.Equal(s.t, protocol.Newest, version)
		time.Sleep(calmTime)
		stop()
		running.Wait()
		require.NoError(s.t, s.awaitHealth())
		s.checkHistory()
		s.compareReplicas()
		require.False(s.t, s.failed.Load())
	})
}
