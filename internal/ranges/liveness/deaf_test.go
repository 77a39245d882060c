package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// L10: a deaf store's requests still arrive, but no word that it has stepped down need do so.
func TestDeafStoreLetsItsSupportLapse(t *testing.T) {
	for phase := time.Duration(0); phase < Tick; phase += Tick / 5 {
		w := newWorld(t, 0, 3)
		deaf := w.stores[0]
		w.run(Period + phase)
		epoch := w.stores[1].m.peer(deaf.id).support.epoch
		w.route = func(_, to *store) []time.Duration {
			if to == deaf {
				return nil
			}
			return []time.Duration{0}
		}
		w.run(2*Tick + Period + 2*worldStep)
		require.NotEqual(t, epoch, w.stores[1].m.peer(deaf.id).support.epoch)
		w.heal()
		w.run(Tick + 10*worldStep)
		w.requireHealthy()
	}
}

func TestLossOfASecondsHeartbeatsEndsNoEpoch(t *testing.T) {
	w := newWorld(t, 0, 2)
	w.run(Period)
	epoch := w.stores[0].m.peer(1).grant.Epoch
	w.isolate(w.stores[0])
	w.run(time.Second)
	w.heal()
	w.run(Period)
	require.Equal(t, epoch, w.stores[0].m.peer(1).grant.Epoch)
}

// Slow disks make requests rare, which is no silence.
func TestStoresThatAllSyncSlowlyKeepTheirEpochs(t *testing.T) {
	w := newWorld(t, 0, 2)
	epoch := w.stores[0].m.peer(1).grant.Epoch
	for _, s := range w.stores {
		s.syncTime = 3 * Tick
	}
	w.run(5 * Period)
	require.Equal(t, epoch, w.stores[1].m.peer(0).support.epoch)
}
