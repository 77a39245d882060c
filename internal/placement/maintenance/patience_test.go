package maintenance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/test/bubble"
)

func (w *world) ShelfGaveWay() bool { return locked(w, func() bool { return w.shelfGaveWay }) }

func TestPatienceFollowsSize(t *testing.T) {
	v := policy.Defaults()
	for bytes, want := range map[uint64]time.Duration{0: 5 * time.Minute, 16 << 30: 5 * time.Minute, 48 << 30: 15 * time.Minute, 4e12: 30 * time.Minute} {
		require.Equal(t, want, Patience(v, bytes, false), bytes)
		require.Equal(t, 5*time.Hour, Patience(v, bytes, true))
	}
	v.DeadAfter = 10 * 365 * 24 * time.Hour
	require.Equal(t, v.DeadAfter, Patience(v, 4e12, false))
	require.Greater(t, Patience(v, 4e12, true), v.DeadAfter)
}

// withALargeNodeAway has two cells in three zones. Node 2 holds a terabyte, and shares its zone with 5, 8 and so on.
func withALargeNodeAway(t *testing.T) *world {
	w := newWorld(24, 1, 2, 3)
	for i, m := range w.members {
		m.Zone = fmt.Sprint(i % 3)
	}
	w.silent[2], w.members[1].Bytes = true, 1e12
	w.start(t)
	return w
}

func TestANodeOfATerabyteIsAwaitedForHalfAnHourUnlessItIsDrainedMeanwhile(t *testing.T) {
	for order, patience := range map[wire.Order_Kind]time.Duration{wire.Order_NONE: 30 * time.Minute, wire.Order_DRAIN: 5 * time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(4, 1, 2, 3)
			w.silent[2], w.members[1].Bytes = true, 1e12
			w.start(t)
			time.Sleep(20 * time.Minute)
			w.change(func() {
				w.gossiped = &wire.Policy{}
				w.gossiped.SetOrder(&wire.Order{Node: 2, Kind: order})
			})
			time.Sleep(patience - 21*time.Minute)
			require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
			time.Sleep(time.Minute + 10*time.Second)
			require.Equal(t, []wire.StoreID{1, 3, 4}, w.voters())
		})
	}
}

func TestTheWaitForALargeNodeEndsOnceItIsUnsafeOrUseless(t *testing.T) {
	order := func(node uint32, kind wire.Order_Kind) func(*world) {
		return func(w *world) { w.gossiped = &wire.Policy{Orders: []*wire.Order{{Node: node, Kind: kind}}} }
	}
	for name, c := range map[string]struct {
		event func(*world)
		ends  bool
	}{
		"it is decommissioned":        {order(2, wire.Order_DECOMMISSION), true},
		"a peer is drained":           {order(3, wire.Order_DRAIN), true},
		"a peer's disk has a fault":   {func(w *world) { w.members[2] = &wire.Member{Store: 3, Zone: "2", DiskFault: "damaged"} }, true},
		"a peer's disk is full":       {func(w *world) { w.members[2] = &wire.Member{Store: 3, Zone: "2", DiskFull: true} }, true},
		"a peer stays silent":         {func(w *world) { w.silent[6] = true }, true},
		"the shelf gives way":         {func(w *world) { w.shelfGaveWay = true }, true},
		"a peer was removed":          {order(6, wire.Order_REMOVED), false},
		"one of its zone is silent":   {func(w *world) { w.silent[5] = true }, false},
		"one of another cell is gone": {func(w *world) { w.silent[24] = true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := withALargeNodeAway(t)
				time.Sleep(6 * time.Minute)
				require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
				w.change(func() { c.event(w) })
				time.Sleep(6 * time.Minute)
				require.Equal(t, !c.ends, slices.Contains(w.voters(), 2))
			})
		})
	}
}

// Gossip hears a returning node before heartbeats do.
func TestAnAwaitedNodeGetsDeadAfterToComeIntoTouch(t *testing.T) {
	for name, awaited := range map[string]func(*world){
		"large":   func(w *world) { w.members[1].Bytes = 1e12 },
		"drained": func(w *world) { w.gossiped = &wire.Policy{Orders: []*wire.Order{{Node: 2, Kind: wire.Order_DRAIN}}} },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(4, 1, 2, 3)
				w.silent[2], w.unheard = true, []wire.StoreID{2}
				awaited(w)
				w.start(t)
				time.Sleep(6 * time.Minute)
				w.change(func() { w.silent[2] = false })
				time.Sleep(4 * time.Minute)
				require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
				time.Sleep(2 * time.Minute)
				require.Equal(t, []wire.StoreID{1, 3, 4}, w.voters())
			})
		})
	}
}

func TestALargeNodeThatOnlyGossipsNowAndThenIsAwaitedNoLonger(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(4, 1, 2, 3)
		w.silent[2], w.unheard, w.members[1].Bytes = true, []wire.StoreID{2}, 1e12
		w.start(t)
		for range 2 {
			time.Sleep(10 * time.Minute)
			w.change(func() { w.silent[2] = false })
			time.Sleep(time.Minute)
			w.change(func() { w.silent[2] = true })
		}
		time.Sleep(7 * time.Minute)
		require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
		time.Sleep(3 * time.Minute)
		require.Equal(t, []wire.StoreID{1, 3, 4}, w.voters())
	})
}
