package sim

import (
	"context"
	"slices"
	"sync"
	"time"
)

// crashBesideAbsent keeps a node away while the others crash, and then has it trade places with some of them, so that seals
// are made, used and lifted (R14 to R16). One node's disk is copied around that moment, and put back as they trade again.
// It may be the one that was away, a party or a keeper.
func (w *world) crashBesideAbsent(d dice) {
	if err := w.awaitHealth(); err != nil {
		w.fail("no progress before the faults: %v", err)
		return
	}
	machines := slices.Clone(w.machines)
	d.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	absent, crashing, staying, others := machines[0], machines[1], machines[2], machines[1:]
	old := oneOf(d, crashing, crashing, crashing, oneOf(d, machines...))
	back := w.sendAway(d, absent)
	time.Sleep(between(d, 4*time.Second, 7*time.Second))
	for range d.IntN(3) {
		m := oneOf(d, crashing, oneOf(d, others...))
		w.logf("%s restarts", m.address)
		w.takeDown(d, m)
		time.Sleep(between(d, time.Millisecond, 3*time.Second))
		m.start(0)
		time.Sleep(between(d, 100*time.Millisecond, 5*time.Second))
	}

	// The node that stays up is cut off, and with it maybe some keepers. It can then hear of nothing that follows.
	paths := w.pathsOf(staying)
	for _, m := range machines[3:] {
		if d.oneIn(3) {
			paths = append(paths, path{crashing.address, m.address}, path{m.address, crashing.address})
		}
	}
	if d.oneIn(4) {
		back()
		back = func() {}
		time.Sleep(between(d, time.Millisecond, time.Second))
	}
	w.logf("%s is cut off, and the disk of %s is copied", staying.address, old.address)
	open := w.network.block(paths)
	copied := old.copyDisk(d)
	back()
	time.Sleep(between(d, 3*time.Second, 8*time.Second))

	absent.crash()
	crashing.crash()
	old.crash()
	old.putBack(d, copied)
	w.network.reset(paths)
	open()
	for _, m := range slices.Compact([]*machine{crashing, old}) {
		if m != absent {
			m.start(0)
		}
	}
	time.Sleep(between(d, 3*time.Second, 6*time.Second))
	absent.start(0)
}

// reshapeDuring has an operator move, split and merge ranges during a scene, in half of the runs.
func (w *world) reshapeDuring(d dice, scene func(dice)) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if reshaper := (operator{w, d.fork()}); d.oneIn(2) {
		running.Go(func() { reshaper.run(ctx) })
	}
	scene(d)
}

// sendAway stops, crashes or cuts off a machine until back is called.
func (w *world) sendAway(d dice, m *machine) (back func()) {
	if d.oneIn(4) {
		w.logf("%s is cut off", m.address)
		paths := w.pathsOf(m)
		open := w.network.block(paths)
		return func() {
			w.network.reset(paths)
			open()
		}
	}
	w.logf("%s goes down", m.address)
	w.takeDown(d, m)
	return func() { m.start(0) }
}
