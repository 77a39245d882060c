package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowTime runs the world, and returns how long a store counted as slow and how often that changed.
func (w *world) slowTime(s *store, d time.Duration) (slow time.Duration, changes int) {
	for range d / Tick {
		was := s.m.disk.slow
		if w.run(Tick); s.m.disk.slow {
			slow += Tick
		}
		if was != s.m.disk.slow {
			changes++
		}
	}
	return slow, changes
}

func TestDiskIsSlowSoonAndWellAfterAProbation(t *testing.T) {
	for syncTime, within := range map[time.Duration]time.Duration{
		120 * time.Millisecond: 16 * time.Second, 450 * time.Millisecond: 2500 * time.Millisecond, 3 * time.Second: 2500 * time.Millisecond,
	} {
		w := newWorld(t, 0, 3)
		s := w.stores[0]
		s.syncTime = syncTime
		w.run(within)
		slow, _ := w.slowTime(s, time.Minute)
		require.Equal(t, time.Minute, slow)
		require.False(t, w.stores[1].m.disk.slow)
		s.syncTime = 0
		slow, changes := w.slowTime(s, time.Minute)
		require.Equal(t, 1, changes)
		require.InDelta(t, firstProbation+syncTime/2, slow, float64(time.Second+syncTime/2))
	}
}

func TestNoDiskIsSlowIfMostAre(t *testing.T) {
	for _, slowStores := range []int{2, 3} {
		w := newWorld(t, 0, 3)
		for i, s := range w.stores[:slowStores] {
			s.syncTime = time.Duration(200*(i+1)) * time.Millisecond
		}
		for range 100 {
			w.run(Tick)
			for _, s := range w.stores {
				require.False(t, s.m.disk.slow)
			}
		}
	}
}

func TestHiccupsMakeNoDiskSlow(t *testing.T) {
	w := newWorld(t, 0, 3)
	s := w.stores[0]
	for range 20 {
		s.syncTime = 800 * time.Millisecond
		w.run(Tick)
		s.syncTime = 0
		slow, _ := w.slowTime(s, 4*time.Second)
		require.Zero(t, slow)
	}
}

func TestSpellsOfBusyWritingMakeNoDiskSlow(t *testing.T) {
	w := newWorld(t, 0, 3)
	s := w.stores[0]
	for range 20 {
		s.syncTime = 240 * time.Millisecond
		slow, _ := w.slowTime(s, 6*time.Second)
		require.Zero(t, slow)
		s.syncTime = 0
		w.run(2 * time.Second)
	}
}

func TestDiskThatKeepsRelapsingStaysSlow(t *testing.T) {
	w := newWorld(t, 0, 3)
	s, changes := w.stores[0], 0
	for range 20 {
		s.syncTime = 400 * time.Millisecond
		_, up := w.slowTime(s, 3*time.Second)
		s.syncTime = 0
		_, down := w.slowTime(s, 15*time.Second)
		changes += up + down
	}
	require.Equal(t, 5, changes)
	w.run(time.Minute)
	require.False(t, s.m.disk.slow)
}

func TestLackOfCPUMakesNoDiskSlow(t *testing.T) {
	w := newWorld(t, 0, 3)
	s := w.stores[0]
	s.syncTime = 450 * time.Millisecond
	for range 200 {
		s.paused = true
		w.run(Tick + 30*time.Millisecond)
		s.paused = false
		w.run(worldStep)
		require.False(t, s.m.disk.slow)
	}
}
