package upkeep

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/span"
	"github.com/tallowmere/waybill/internal/store"
)

// world is everything around the upkeep of store 1, which at first holds one range.
type world struct {
	mu      sync.Mutex
	members []*wire.Member
	silent  map[wire.StoreID]bool
	changed chan struct{}
	ranges  []store.RangeInfo
	size    uint64
	splits  []string
	// stuck is a store whose snapshot never ends.
	stuck wire.StoreID
}

func newWorld(nodes int, voters ...wire.StoreID) *world {
	w := &world{silent: map[wire.StoreID]bool{}, changed: make(chan struct{})}
	for i := range nodes {
		w.members = append(w.members, &wire.Member{Store: wire.StoreID(i + 1), Replicas: 1})
	}
	w.hold(keys.Users, voters...)
	return w
}

func (w *world) hold(s span.Span, voters ...wire.StoreID) {
	d := &wire.Descriptor{Id: uint64(len(w.ranges) + 1), Start: s.Start, End: s.End}
	for _, voter := range voters {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: voter})
	}
	w.ranges = append(w.ranges, store.RangeInfo{Route: &wire.Route{Range: d}, Held: true})
}

func (w *world) start(t *testing.T) {
	var running sync.WaitGroup
	running.Go(func() { Run(t.Context(), Config{Members: w, Ranges: w.list, Router: w, Engine: w}) })
	t.Cleanup(running.Wait)
}

func locked[T any](w *world, read func() T) T {
	w.mu.Lock()
	defer w.mu.Unlock()
	return read()
}

func (w *world) change(edit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	edit()
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) Self() wire.StoreID        { return 1 }
func (w *world) Live(id wire.StoreID) bool { return locked(w, func() bool { return !w.silent[id] }) }

func (w *world) Members() []*wire.Member {
	return locked(w, func() []*wire.Member { return slices.Clone(w.members) })
}

func (w *world) Changed() <-chan struct{} {
	return locked(w, func() chan struct{} { return w.changed })
}

func (w *world) list() []store.RangeInfo {
	return locked(w, func() []store.RangeInfo { return slices.Clone(w.ranges) })
}

func (w *world) Size(span.Span) (uint64, error) {
	return locked(w, func() uint64 { return w.size }), nil
}

func (w *world) SplitKey(s span.Span) ([]byte, error) { return span.Next(s.Start), nil }

func (w *world) Split(_ context.Context, key []byte, _ bool) error {
	w.change(func() { w.splits, w.size = append(w.splits, string(key)), w.size/2 })
	return nil
}

func (w *world) Do(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	if w.stuck != 0 && req.ChangeReplicas.GetAdd() == w.stuck {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	info := &w.ranges[slices.IndexFunc(w.ranges, func(r store.RangeInfo) bool { return r.Route.Range.Span().Contains(req.Key) })]
	if change := req.ChangeReplicas; change != nil {
		info.Route = info.Route.CloneVT()
		d := info.Route.Range
		d.Replicas = slices.DeleteFunc(append(d.Replicas, &wire.Replica{Store: change.Add}), func(r *wire.Replica) bool { return r.Store == change.Remove })
	} else {
		info.Held = false
	}
	return &wire.Response{}, nil
}

func (w *world) voters() (stores []wire.StoreID) {
	for _, r := range w.list()[0].Route.Range.Replicas {
		stores = append(stores, r.Store)
	}
	slices.Sort(stores)
	return stores
}

func TestRangeIsReplicatedAsSoonAsNodesJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(1, 1)
		w.start(t)
		time.Sleep(period + period/10)
		w.change(func() { w.members = append(w.members, &wire.Member{Store: 2}, &wire.Member{Store: 3}) })
		time.Sleep(period / 10)
		require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
	})
}

func TestSupersededStoreIsReplacedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, next := newWorld(3, 1, 2, 3), wire.NewStoreID(2, 1)
		w.start(t)
		w.change(func() { w.members[1] = &wire.Member{Store: next} })
		time.Sleep(period / 10)
		require.Equal(t, []wire.StoreID{1, 3, next}, w.voters())
	})
}

func TestDeadNodeIsReplacedAfterFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(4, 1, 2, 3)
		w.silent[2] = true
		w.start(t)
		time.Sleep(5*time.Minute - 2*period)
		require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
		time.Sleep(4 * period)
		require.Equal(t, []wire.StoreID{1, 3, 4}, w.voters())
	})
}

func TestNodeThatWasCutOffDeclaresNobodyDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(4, 1, 2, 3)
		w.silent = map[wire.StoreID]bool{2: true, 3: true, 4: true}
		w.start(t)
		time.Sleep(10 * time.Minute)
		w.change(func() { w.silent = map[wire.StoreID]bool{2: true} })
		time.Sleep(time.Minute)
		require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
	})
}

func TestMoveToNodeThatFellSilentIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(3, 1, 2)
		w.stuck = 3
		w.start(t)
		time.Sleep(10 * period)
		w.change(func() { w.silent[3], w.members = true, append(w.members, &wire.Member{Store: 4}) })
		time.Sleep(2 * period)
		require.Equal(t, []wire.StoreID{1, 2, 4}, w.voters())
	})
}

func TestOperatorsLeasesRestBeforeTheyAreBalanced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(3, 1, 2, 3)
		w.hold(keys.Systems, 1, 2, 3)
		w.hold(keys.Txns, 1, 2, 3)
		w.members[0].Leases = 3
		for i := range w.ranges {
			w.ranges[i].Placed = time.Now()
		}
		held := func() int { return len(slices.DeleteFunc(w.list(), func(r store.RangeInfo) bool { return !r.Held })) }
		w.start(t)
		time.Sleep(placedRest - period)
		require.Equal(t, 3, held())
		time.Sleep(3 * period)
		require.Less(t, held(), 3)
	})
}

func TestLargeRangeIsSplitButNeverTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(1, 1)
		w.hold(keys.Directory, 1)
		slices.Reverse(w.ranges)
		w.size = 512 << 20
		w.start(t)
		splits := func() []string { return locked(w, func() []string { return w.splits }) }
		time.Sleep(10 * period)
		require.Empty(t, splits())
		w.change(func() { w.size++ })
		time.Sleep(10 * period)
		require.Equal(t, []string{string(span.Next(keys.Users.Start))}, splits())
	})
}
