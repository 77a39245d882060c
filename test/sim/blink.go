package sim

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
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
	w.watchCounter(ctx, &running)
	return func() {
		cancel()
		running.Wait()
	}
}

// watchCounter has both clients read a counter that keeps rising. No read may show less than one that ended before it began (P5).
func (w *world) watchCounter(ctx context.Context, running *sync.WaitGroup) {
	key := []byte("blinks")
	var mu sync.Mutex
	shown := 0
	for _, db := range w.clients {
		running.Go(func() {
			pace.Every(ctx, 40*time.Millisecond, func() { _, _ = db.Exec(ctx, waybill.NewTxn().Add(key, 1)) })
		})
		running.Go(func() {
			pace.Every(ctx, 10*time.Millisecond, func() {
				mu.Lock()
				least := shown
				mu.Unlock()
				value, err := db.Get(ctx, key)
				if err != nil && !errors.Is(err, waybill.ErrNotFound) {
					return
				}
				count, _ := strconv.Atoi(string(value)) // zero if absent
				if count < least {
					w.fail("a read of the counter went back from %d to %d", least, count)
				}
				mu.Lock()
				defer mu.Unlock()
				shown = max(shown, count)
			})
		})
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
