package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d))) }

func (w *world) randomFault() {
	s := w.stores[w.rng.IntN(len(w.stores))]
	switch w.rng.IntN(9) {
	case 0:
		s.m = nil
	case 1, 2:
		s.rate = 0.991 + 0.018*w.rng.Float64()
		w.restart(s)
	case 3:
		for _, s := range w.stores {
			w.restart(s)
		}
	case 4:
		w.stores[0].skew = w.upTo(2*time.Hour) - time.Hour
	case 5:
		s.syncTime = w.upTo(1 + w.upTo(3*time.Second))
	case 6:
		w.isolate(s)
	default:
		longest := 1 + w.upTo(1+w.upTo(8*time.Second))
		w.route = func(_, _ *store) []time.Duration {
			return []time.Duration{w.upTo(longest), w.upTo(longest)}[:w.rng.IntN(3)]
		}
	}
}

// L2, L3, L4, R4: the world's invariants hold under any mix of faults, one wild clock never pushes a
// bound ahead, and no intact store is called stale.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 3)
			for range 60 {
				w.randomFault()
				w.run(w.upTo(1 + w.upTo(4*time.Second)))
				for _, s := range w.stores {
					require.Less(t, w.stored(s, promisesNote).Bound, hlc.Add(worldEpoch, w.now+2*Period))
				}
			}
			w.heal()
			for _, s := range w.stores {
				s.skew, s.syncTime = 0, 0
				if s.m == nil {
					w.restart(s)
				}
			}
			w.run(12 * time.Second)
			w.requireHealthy()
		})
	}
}

func TestSupportReturnsWellWithinATickOfRestart(t *testing.T) {
	w := newWorld(t, 0, 3)
	w.stores[0].m = nil
	w.run(time.Minute)
	w.restart(w.stores[0])
	w.run(10 * worldStep)
	w.requireHealthy()
}

func TestStoreReturnsInterestOnlyWhileItIsWanted(t *testing.T) {
	w := newWorld(t, 0, 2)
	a, b := w.stores[0], w.stores[1]
	w.input(a, func(now instant) { a.m.want(now, nil) })
	w.run(3 * Period)
	w.requireHealthy()
	w.input(b, func(now instant) { b.m.want(now, nil) })
	w.run(2 * Period)
	w.route = func(_, _ *store) []time.Duration {
		t.Error("heartbeats go on between stores that share nothing")
		return nil
	}
	w.run(Period)
	require.True(t, w.supports(a, a))
}

func TestIdleStoresSendHalfThePacketsAndBusyOnesAnswerAtOnce(t *testing.T) {
	const ticks = 20
	w := newWorld(t, 0, 2)
	w.run(Tick / 2)
	w.restart(w.stores[1])
	w.run(Tick)
	packets := func(eachTick func()) (n int) {
		for tick := -4; tick < ticks; tick++ {
			eachTick()
			if tick == 0 {
				n = 0
			}
			w.route = func(_, _ *store) []time.Duration { n++; return []time.Duration{0} }
			w.run(Tick)
			for _, s := range w.stores {
				require.Greater(t, s.m.peers[0].grant.Until, w.instant(s).mono+usable-2*Tick-4*worldStep)
			}
		}
		return n
	}
	require.InDelta(t, 2*ticks, packets(func() {}), 2)
	require.InDelta(t, 4*ticks, packets(func() { w.stores[0].disk.position++ }), 2)
}

// L2: a store whose network works but whose disk does not loses support, its own too.
func TestStalledDiskLosesSupport(t *testing.T) {
	w := newWorld(t, 0, 3)
	stalled, other := w.stores[0], w.stores[1]
	stalled.syncTime = time.Hour
	w.run(Period + 2*Tick)
	require.Zero(t, other.m.peer(stalled.id).support.epoch)
	require.False(t, w.supports(stalled, stalled))
	require.True(t, w.supports(w.stores[2], other))
}

// L3.
func TestLapseOrEitherRestartEndsTheEpoch(t *testing.T) {
	w := newWorld(t, 0, 3)
	holder, supporter := w.stores[0], w.stores[1]
	for _, fault := range []func(){
		func() { w.isolate(holder); w.run(Period + worldStep); w.heal() },
		func() { w.restart(holder) },
		func() { w.restart(supporter) },
	} {
		before := holder.m.peer(supporter.id).grant
		fault()
		w.run(2 * Tick)
		require.Greater(t, holder.m.peer(supporter.id).grant.Epoch, before.Epoch)
		require.GreaterOrEqual(t, supporter.m.peer(holder.id).support.ended, before.Ceiling)
	}
	require.False(t, supporter.m.settled)
	require.True(t, w.stores[2].m.settled)
	w.run(Period)
	require.True(t, supporter.m.settled)
}

// L4: a store that restarts at once, even with its clock set back, knows what its last lease allowed.
func TestQuickRestartRemembersItsOwnCeiling(t *testing.T) {
	w := newWorld(t, 0, 1)
	s := w.stores[0]
	before := s.m.self.grant.Ceiling
	s.skew = -time.Hour
	w.restart(s)
	require.GreaterOrEqual(t, s.m.self.support.ended, before)
}

func TestStoreWithSilentPeersStillSupportsItself(t *testing.T) {
	w := newWorld(t, 0, 2)
	w.stores[1].m = nil
	w.run(time.Minute)
	require.True(t, w.supports(w.stores[0], w.stores[0]))
}

// R4.
func TestOldDiskIsCaught(t *testing.T) {
	restarts := func(w *world, s *store, n int) {
		for range n {
			w.restart(s)
			w.run(2 * Tick)
		}
	}
	for name, c := range map[string]struct {
		empty         bool
		before, after int // restarts between the copy and its return, and unchecked ones after
	}{
		"from the same incarnation":         {},
		"from an earlier incarnation":       {before: 2},
		"empty":                             {empty: true},
		"that has since written more":       {after: 20},
		"that has since started more often": {before: 2, after: 20},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0, 3)
			s, copied := w.stores[0], w.stores[0].disk
			if c.empty {
				copied = image{notes: map[string][]byte{}}
			}
			restarts(w, s, c.before)
			w.run(3 * Tick)
			w.restart(w.stores[1]) // referees remember across their own restarts
			w.restart(w.stores[2])
			w.isolate(s)
			s.disk = copied
			for id := range s.promised {
				s.promised[id] = &promises{}
			}
			restarts(w, s, 1+c.after)
			w.heal()
			w.run(2 * Tick)
			require.True(t, s.stale)
			for _, other := range w.stores[1:] {
				require.False(t, other.stale || other.m.peer(s.id).checked() || s.m.peer(other.id).checked())
			}
		})
	}
}

// R4.
func TestDelayedHeartbeatFromEarlierIncarnationIsHarmless(t *testing.T) {
	w := newWorld(t, 0, 2)
	s := w.stores[0]
	w.route = func(_, _ *store) []time.Duration { return []time.Duration{0, time.Second} }
	w.restart(s)
	w.run(Tick)
	w.restart(s)
	w.run(Tick)
	epoch := s.m.peer(1).grant.Epoch
	w.run(3 * time.Second)
	w.requireHealthy()
	require.Equal(t, epoch, s.m.peer(1).grant.Epoch)
}

// R4: a peer that was away for more restarts than a lineage holds does not condemn an intact disk.
func TestLineageIsBoundedOnceChecked(t *testing.T) {
	w := newWorld(t, 0, 2)
	s := w.stores[0]
	w.isolate(s)
	for range maxLineage + 5 {
		w.restart(s)
		w.run(2 * worldStep)
	}
	w.heal()
	w.run(3 * Tick)
	w.requireHealthy()
	w.restart(s)
	require.Len(t, s.m.lineage.Ends, maxLineage)
	w.run(2 * Tick)
	w.requireHealthy()
}

// T1.
func TestOnlyTheOddClockStops(t *testing.T) {
	for _, skew := range []time.Duration{2 * hlc.MaxOffset, -2 * hlc.MaxOffset, time.Hour} {
		w := newWorld(t, 0, 3)
		bad, good := w.stores[0], w.stores[1]
		bad.skew = skew
		w.run(2 * Tick)
		require.Equal(t, []bool{false, true, true}, []bool{bad.m.time.ClockOK(), good.m.time.ClockOK(), w.stores[2].m.time.ClockOK()})
		require.InDelta(t, skew, good.m.time.Offsets(w.instant(good).clocks())[bad.id], float64(2*worldStep))

		w.isolate(w.stores[2])
		w.run(2 * Period)
		require.True(t, good.m.time.ClockOK(), "one against one is no majority")

		w.heal()
		bad.skew = 0
		w.run(3 * Tick)
		w.requireHealthy()
	}
}

// T1.
func TestSlowNetworkIsNotABadClock(t *testing.T) {
	w := newWorld(t, 0, 3)
	w.route = func(from, _ *store) []time.Duration {
		return []time.Duration{time.Duration(from.id) * 600 * time.Millisecond}
	}
	for range 100 {
		w.run(Tick / 5)
		for _, s := range w.stores {
			require.True(t, s.m.time.ClockOK())
		}
	}
}

func TestUnknownNoteVersionIsRefused(t *testing.T) {
	value, err := (&wire.LivenessNote{Version: noteVersion + 1}).MarshalVT()
	require.NoError(t, err)
	_, err = newMachine(1, func(string) []byte { return value }, 0, 0)
	require.True(t, api.HasCode(err, api.Code_REFUSED), "%v", err)
}

func FuzzNote(f *testing.F) {
	value, err := (&wire.LivenessNote{
		Version: noteVersion, Incarnation: 2 << 32, Bound: 9, Peers: []*wire.PeerPosition{{Store: 2, Incarnation: 1 << 32}},
	}).MarshalVT()
	require.NoError(f, err)
	f.Add(value)
	f.Fuzz(func(t *testing.T, value []byte) {
		if m, err := newMachine(1, func(string) []byte { return value }, 0, 0); err == nil {
			m.advance(instant{})
			require.Len(t, m.takeOutput().notes, 2)
		}
	})
}
