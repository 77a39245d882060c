package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// awaits returns the stores that s waits for in a range that all stores share.
func (w *world) awaits(s *store) []wire.StoreID {
	d := &wire.Descriptor{}
	for _, other := range w.stores {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: other.id})
	}
	return awaited(d, s.id, func(id wire.StoreID) verdict { return s.m.peer(id).verdict })
}

// start restarts stores together, and does for each what its store would once its range is vouched for.
func (w *world) start(stores ...*store) {
	for _, s := range stores {
		w.restart(s)
	}
	w.run(2 * Tick)
	for _, s := range w.stores {
		if s.m != nil && !s.stale && len(w.awaits(s)) == 0 {
			w.input(s, s.m.vouched)
		}
	}
	w.run(Tick)
}

func (w *world) stop(stores ...*store) {
	for _, s := range stores {
		s.m = nil
	}
	w.run(2 * Period)
}

// putBack stops a store and gives it an earlier disk, which has forgotten what it promised since.
func (w *world) putBack(s *store, disk image) {
	w.stop(s)
	s.disk = disk
	for id := range s.promised {
		s.promised[id] = &promises{}
	}
}

// R6. In each script a restarts while c is away, and only b can speak for it.
func TestWhoVouchesForARestart(t *testing.T) {
	for name, test := range map[string]struct {
		script func(w *world, a, b, c *store)
		waits  bool
	}{
		"a peer that stayed up": {script: func(w *world, a, _, c *store) {
			w.stop(c)
			w.stop(a)
			w.start(a)
		}},
		"each other in turn, again and again": {script: func(w *world, a, b, c *store) {
			w.stop(c)
			for _, s := range []*store{a, b, a, b, a} {
				w.stop(s)
				w.start(s)
			}
		}},
		"a peer that saw a run too short to be recorded as vouched for": {script: func(w *world, a, _, c *store) {
			w.stop(c)
			w.restart(a)
			w.run(Tick)
			w.start(a)
		}},
		"a peer that stayed up after a power cut that all returned from": {script: func(w *world, a, b, c *store) {
			w.stop(a, b, c)
			w.start(a, b, c)
			w.stop(a, c)
			w.start(a)
		}},
		"not a peer that was down": {waits: true, script: func(w *world, a, b, c *store) {
			w.stop(a, b, c)
			w.start(a, b)
		}},
		"not a peer that was down earlier, by watching a second restart": {waits: true, script: func(w *world, a, b, c *store) {
			w.stop(a, b, c)
			w.start(a, b)
			w.stop(a)
			w.start(a)
		}},
		"not a peer that was cut off": {waits: true, script: func(w *world, a, b, c *store) {
			w.isolate(b)
			w.run(Period)
			w.stop(a, c)
			w.heal()
			w.start(a)
		}},
		"not a peer that was paused, though it then reads the last heartbeats": {waits: true, script: func(w *world, a, b, c *store) {
			b.paused = true
			w.run(2 * Tick)
			w.stop(a, c)
			b.paused = false
			w.run(Tick)
			w.start(a)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0, 3)
			a, b, c := w.stores[0], w.stores[1], w.stores[2]
			test.script(w, a, b, c)
			if test.waits {
				require.Equal(t, []wire.StoreID{c.id}, w.awaits(a))
				w.start(c)
			}
			require.Empty(t, w.awaits(a))
		})
	}
}

// R6: b cannot tell that a's disk is old, and a falls silent before it has checked b.
func TestNobodyWaitsForADiskThatIsKnownToBeOld(t *testing.T) {
	w := newWorld(t, 0, 3)
	a, b, c := w.stores[0], w.stores[1], w.stores[2]
	w.stop(a, b)
	old := a.disk
	w.start(a)
	w.putBack(a, old)
	w.stop(c)
	w.start(a, c)
	require.True(t, a.stale)
	require.Equal(t, []wire.StoreID{b.id}, w.awaits(c))
	w.start(b)
	require.Empty(t, w.awaits(b))
	require.Empty(t, w.awaits(c))
}

// R6: a late heartbeat from an earlier run fails the check, but its store must still be waited for.
func TestLateHeartbeatExcusesNobody(t *testing.T) {
	w := newWorld(t, 0, 2)
	w.route = func(_, _ *store) []time.Duration { return []time.Duration{0, time.Second} }
	w.restart(w.stores[0])
	w.run(Tick)
	w.restart(w.stores[0])
	w.run(2 * time.Second)
	require.Empty(t, w.stores[1].m.oldDisks())
}

// R6.
func TestNobodyWaitsForAStoreThatIsGone(t *testing.T) {
	w := newWorld(t, 0, 3)
	a, b, c := w.stores[0], w.stores[1], w.stores[2]
	w.stop(a, b, c)
	w.start(a, b)
	a.m.vouching.gone = func(id wire.StoreID) bool { return id == c.id }
	w.run(2 * Tick)
	require.Empty(t, w.awaits(a))
	require.Equal(t, []wire.StoreID{c.id}, w.awaits(b))
}
