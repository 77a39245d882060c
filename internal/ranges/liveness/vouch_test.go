package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func (w *world) start(stores ...*store) {
	for _, s := range stores {
		w.restart(s)
	}
	w.run(3 * Tick)
}

func (w *world) crash(stores ...*store) {
	for _, s := range stores {
		s.m = nil
	}
	w.run(2 * Period)
}

// stop is what CallRoll and Depart do.
func (w *world) stop(s *store) {
	began := w.instant(s).mono
	w.input(s, s.m.callRoll)
	w.run(rollTime)
	if present, incomplete := s.m.roll(began); incomplete && len(present) > 0 {
		s.m.depart(Departure{Voucher: present[len(present)-1]})
		s.disk = s.disk.with(s.m.takeOutput().notes)
	}
	w.crash(s)
}

// putBack crashes a store and gives it an earlier disk, which has forgotten what it promised since.
func (w *world) putBack(s *store, disk image) {
	w.crash(s)
	s.disk = disk
	for id := range s.promised {
		s.promised[id] = &promises{}
	}
}

// R6. In each script a restarts while c is away, and only b can speak for it.
func TestWhoVouchesForARestart(t *testing.T) {
	for name, test := range map[string]struct {
		script                func(w *world, a, b, c *store)
		resumed, bound, stale bool
	}{
		"after a clean stop": {resumed: true, script: func(w *world, a, _, c *store) {
			w.crash(c)
			w.stop(a)
			w.start(a)
		}},
		"not if it has crashed meanwhile": {script: func(w *world, a, b, c *store) {
			w.crash(c)
			w.stop(a)
			w.crash(b)
			w.start(a, b)
		}},
		"not after a crash": {script: func(w *world, a, _, c *store) {
			w.crash(a, c)
			w.start(a)
		}},
		"not after a stop at which all answered": {script: func(w *world, a, _, c *store) {
			w.stop(a)
			w.crash(c)
			w.start(a)
		}},
		"not while it is away, and nobody else does": {bound: true, script: func(w *world, a, b, c *store) {
			w.crash(c)
			w.stop(a)
			w.crash(b)
			w.start(a, c)
			w.crash(a)
			w.start(a)
		}},
		"not for the run after next": {script: func(w *world, a, b, c *store) {
			w.crash(c)
			w.stop(a)
			w.crash(b)
			w.start(a)
			w.crash(a)
			w.start(a, b)
		}},
		"not for the run after next, though it has stayed up": {script: func(w *world, a, _, c *store) {
			w.crash(c)
			w.stop(a)
			w.isolate(a)
			w.start(a)
			w.crash(a)
			w.heal()
			w.start(a)
		}},
		"not twice for one stop": {bound: true, stale: true, script: func(w *world, a, b, c *store) {
			w.crash(c)
			w.stop(a)
			sealed := a.disk
			w.start(a)
			w.putBack(a, sealed)
			w.crash(b)
			w.start(a, b)
		}},
		"not once it is gone": {script: func(w *world, a, b, c *store) {
			w.crash(c)
			w.stop(a)
			w.crash(b)
			w.start(a)
			a.m.vouching.fate = func(wire.StoreID) Fate { return Removed }
			w.run(2 * Tick)
			w.start(b)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0, 3)
			c, a, b := w.stores[0], w.stores[1], w.stores[2]
			test.script(w, a, b, c)
			require.Equal(t, test.resumed, a.m.vouching.resumed)
			require.Equal(t, test.bound, a.m.vouching.voucherID() == b.id)
			require.Equal(t, test.stale, a.stale)
		})
	}
}

// R4: a copy of the disk has started elsewhere, and its peers have gone over to that.
func TestStoreWhoseCopyWasAcceptedStops(t *testing.T) {
	w := newWorld(t, 0, 2)
	s, peer := w.stores[0], w.stores[1]
	peer.m.peer(s.id).seen = newSeenPosition(newIncarnation(s.m.incarnation, 1), s.disk.position)
	w.input(s, func(now instant) {
		s.m.receive(now, peer.id, &wire.Heartbeat{Incarnation: peer.m.incarnation, Echo: peer.m.peer(s.id).seen.echo()})
	})
	require.True(t, s.stale)
}

// R4: the machine is resumed from an image, with its memory, so its incarnation is the one that its peers know.
func TestStoreThatWentBackWithItsMemoryStops(t *testing.T) {
	w := newWorld(t, 0, 3)
	s := w.stores[0]
	image := s.disk.position
	w.run(2 * Period)
	require.False(t, s.stale)
	s.disk.position = image
	w.run(2 * Tick)
	require.True(t, s.stale)
}

// F4: a copy was made of a store that was paused or cut off, and has taken over.
func TestRunsGoNoFurtherThanAPeerKnows(t *testing.T) {
	w := newWorld(t, 0, 3)
	s := w.stores[0]
	w.run(Period)
	w.isolate(s)
	copied := s.disk.position
	w.run(2 * Period)
	runs := s.m.runs(w.instant(s))
	require.Greater(t, s.disk.position, copied)
	require.LessOrEqual(t, runs[len(runs)-1].Position, copied)

	w.restart(s)
	w.run(Period)
	require.Empty(t, s.m.runs(w.instant(s)))
}
