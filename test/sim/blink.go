package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// blink holds up one machine after another, too briefly for its leases to end, if the run is of that kind.
func (w *world) blink(seed uint64) (stop func()) {
	if !w.blinks {
		return func() {}
	}
	d := newDice(^seed)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for pace.Sleep(ctx, between(d, 5*time.Millisecond, 100*time.Millisecond)) {
			open := w.network.block(w.blinkPaths(d))
			pace.Sleep(ctx, between(d, 10*time.Millisecond, 300*time.Millisecond))
			open()
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// blinkPaths often leaves a machine to one client, and lets it send. It then serves that one beside writes of whose commits
// it hears nothing, while the other client is shown them by followers.
func (w *world) blinkPaths(d dice) []path {
	m, spared := oneOf(d, w.machines...), oneOf[address](d, "c1", "c2")
	paths := w.pathsOf(m)
	if d.oneIn(3) {
		return paths
	}
	return slices.DeleteFunc(paths, func(p path) bool { return p.from == spared || p.from == m.address })
}
