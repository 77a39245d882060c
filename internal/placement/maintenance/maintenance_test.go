package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/test/bubble"
)

// world is everything around the maintenance of store 1, which at first holds one range.
type world struct {
	mu      sync.Mutex
	members []*wire.Member
	silent  map[wire.StoreID]bool
	// heard stores answer heartbeats, even if gossip has them silent.
	heard   map[wire.StoreID]bool
	changed chan struct{}
	ranges  []store.RangeInfo
	size    uint64
	splits  []string
	// The store loses all its time for stall, from stalled on.
	stalled time.Time
	stall   time.Duration
	// shelfGaveWay says that entries for absent stores were dropped.
	shelfGaveWay bool
	unheard      []wire.StoreID
	// stuck is a store whose snapshot never ends.
	stuck wire.StoreID
	// gossiped is what the node has heard of the stored policy.
	gossiped, stored *wire.Policy
	// hold is the time that a backup needs, and collected the oldest times that were asked for.
	hold      hlc.Timestamp
	collected []hlc.Timestamp
}

func newWorld(nodes int, voters ...wire.StoreID) *world {
	w := &world{silent: map[wire.StoreID]bool{}, changed: make(chan struct{})}
	for i := range nodes {
		w.members = append(w.members, &wire.Member{Store: wire.StoreID(i + 1), Replicas: 1})
	}
	w.add(keys.Users, voters...)
	return w
}

func (w *world) add(s span.Span, voters ...wire.StoreID) {
	d := &wire.Descriptor{Id: uint64(len(w.ranges) + 1), Start: s.Start, End: s.End}
	for _, voter := range voters {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: voter})
	}
	w.ranges = append(w.ranges, store.RangeInfo{Route: &wire.Route{Range: d, Holder: 1}, Held: true})
}

func (w *world) start(t *testing.T) {
	var running sync.WaitGroup
	k := New(Config{
		Members: w, Store: w, Router: w, Engine: w, Defaults: policy.Defaults(),
		ReadPolicy: func(context.Context) (*wire.Policy, error) {
			return locked(w, func() *wire.Policy { return w.stored }), nil
		},
		ReadHolds: func(context.Context) (Holds, error) { return w, nil },
	})
	running.Go(func() { k.Run(t.Context()) })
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

func (w *world) Everyone() []*wire.Member {
	return locked(w, func() []*wire.Member { return slices.Clone(w.members) })
}

func (w *world) Changed() <-chan struct{} {
	return locked(w, func() chan struct{} { return w.changed })
}

func (w *world) Ranges() []store.RangeInfo {
	return locked(w, func() []store.RangeInfo { return slices.Clone(w.ranges) })
}

func (w *world) Update(func(*wire.Member))  {}
func (w *world) Policy() *wire.Policy       { return locked(w, func() *wire.Policy { return w.gossiped }) }
func (w *world) SetPolicy(p *wire.Policy)   { w.change(func() { w.gossiped = p }) }
func (w *world) Heard(id wire.StoreID) bool { return locked(w, func() bool { return w.heard[id] }) }
func (w *world) Unheard() []wire.StoreID {
	return locked(w, func() []wire.StoreID { return w.unheard })
}
func (w *world) Copying(uint64) time.Duration                         { return 0 }
func (w *world) Lost() time.Duration                                  { return min(time.Since(w.stalled), w.stall) }
func (w *world) Stirred() bool                                        { return true }
func (w *world) Flush() error                                         { return nil }
func (w *world) Time() hlc.Timestamp                                  { return hlc.Timestamp(time.Now().UnixNano()) }
func (w *world) SteadyFor(time.Duration, hlc.Timestamp) hlc.Timestamp { return w.Time() }

// Sample gives keys that rise with time.
func (w *world) Sample(_ []byte, _ uint64, into chan<- []byte) func() {
	for i := range sampleKeys {
		into <- keys.User(fmt.Appendf(nil, "%d/%03d", time.Now().Unix(), i))
	}
	return func() {}
}

func (w *world) Conn(context.Context, wire.StoreID) (grpc.ClientConnInterface, error) {
	return nil, net.ErrClosed
}

func (w *world) Limit(_ span.Span, wanted hlc.Timestamp) hlc.Timestamp {
	return min(wanted, locked(w, func() hlc.Timestamp { return cmp.Or(w.hold, hlc.Max) }))
}

func (w *world) Lookup(key []byte, _ bool) *wire.Route {
	for _, r := range w.Ranges() {
		if r.Route.Range.Span().Contains(key) {
			return r.Route
		}
	}
	return nil
}

func (w *world) Size(span.Span) (uint64, error) {
	return locked(w, func() uint64 { return w.size }), nil
}

func (w *world) SplitKey(s span.Span) ([]byte, error) { return span.Next(s.Start), nil }

func (w *world) Cut(_ context.Context, key []byte, _ bool) error {
	w.change(func() { w.splits, w.size = append(w.splits, string(key)), w.size/2 })
	return nil
}

func (w *world) Do(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	if w.stuck != 0 && req.ChangeReplicas.GetAdd() == w.stuck {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if req.Observe != nil {
		return &wire.Response{Timestamp: w.Time()}, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	info := &w.ranges[slices.IndexFunc(w.ranges, func(r store.RangeInfo) bool { return r.Route.Range.Span().Contains(req.Key) })]
	if change := req.ChangeReplicas; change != nil {
		info.Route = info.Route.CloneVT()
		d := info.Route.Range
		d.Replicas = slices.DeleteFunc(append(d.Replicas, &wire.Replica{Store: change.Add}), func(r *wire.Replica) bool { return r.Store == change.Remove })
	} else if oldest := req.Collect.GetOldest(); oldest != 0 {
		info.History.Oldest, info.History.Collected, w.collected = oldest, oldest, append(w.collected, oldest)
	} else {
		info.Held = false
	}
	return &wire.Response{}, nil
}

func (w *world) held() int {
	return len(slices.DeleteFunc(w.Ranges(), func(r store.RangeInfo) bool { return !r.Held }))
}

func (w *world) voters() (stores []wire.StoreID) {
	for _, r := range w.Ranges()[0].Route.Range.Replicas {
		stores = append(stores, r.Store)
	}
	slices.Sort(stores)
	return stores
}

func TestRangeIsReplicatedAsSoonAsNodesJoin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(1, 1)
		w.start(t)
		time.Sleep(period + period/10)
		w.change(func() { w.members = append(w.members, &wire.Member{Store: 2}, &wire.Member{Store: 3}) })
		time.Sleep(period / 10)
		require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
	})
}

func TestSupersededStoreIsReplacedAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, next := newWorld(3, 1, 2, 3), wire.NewStoreID(2, 1)
		w.start(t)
		w.change(func() { w.members[1] = &wire.Member{Store: next} })
		time.Sleep(period / 10)
		require.Equal(t, []wire.StoreID{1, 3, next}, w.voters())
	})
}

func TestDeadNodeIsReplacedAfterFiveMinutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(4, 1, 2, 3)
		w.silent = map[wire.StoreID]bool{2: true, 3: true, 4: true}
		w.start(t)
		time.Sleep(10 * time.Minute)
		w.change(func() { w.silent = map[wire.StoreID]bool{2: true} })
		time.Sleep(time.Minute)
		require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
	})
}

func TestNodeThatAnswersHeartbeatsIsNotDead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(4, 1, 2, 3)
		w.silent[2], w.heard = true, map[wire.StoreID]bool{2: true}
		w.start(t)
		time.Sleep(10 * time.Minute)
		require.Equal(t, []wire.StoreID{1, 2, 3}, w.voters())
	})
}

func TestStrainedStoreBalancesOnlyOnceItHasRecovered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(3, 1, 2, 3)
		w.add(keys.Systems, 1, 2, 3)
		w.add(keys.Txns, 1, 2, 3)
		w.stalled, w.stall = time.Now(), time.Minute
		w.start(t)
		time.Sleep(3 * period)
		w.change(func() { w.members[0] = &wire.Member{Store: 1, Replicas: 1, Leases: 3} })
		time.Sleep(w.stall - 3*period)
		require.Equal(t, 3, w.held())
		time.Sleep(3 * period)
		require.Less(t, w.held(), 3)
	})
}

func TestMoveToNodeThatFellSilentIsGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(3, 1, 2, 3)
		w.add(keys.Systems, 1, 2, 3)
		w.add(keys.Txns, 1, 2, 3)
		w.members[0].Leases = 3
		for i := range w.ranges {
			w.ranges[i].Placed = time.Now()
		}
		w.start(t)
		time.Sleep(placedRest - period)
		require.Equal(t, 3, w.held())
		time.Sleep(3 * period)
		require.Less(t, w.held(), 3)
	})
}

func TestLargeRangeIsSplitButNeverTheVacantOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(1, 1)
		w.add(keys.Vacant, 1)
		slices.Reverse(w.ranges)
		w.size = 512 << 20
		w.start(t)
		splits := func() []string { return locked(w, func() []string { return w.splits }) }
		time.Sleep(10 * period)
		require.Empty(t, splits())
		w.change(func() { w.size, w.ranges[0].Applied, w.ranges[1].Applied = w.size+1, 1, 1 })
		time.Sleep(10 * period)
		require.Equal(t, []string{string(span.Next(keys.Users.Start))}, splits())
	})
}

func TestSequentialKeysSplitOnlyNowAndThen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(1, 1)
		w.start(t)
		serve := func(d time.Duration) int {
			for range d / (period / 10) {
				time.Sleep(period / 10)
				w.change(func() { w.ranges[0].Requests += 500 })
			}
			return locked(w, func() int { return len(w.splits) })
		}
		require.Zero(t, serve(tailRest-2*period))
		require.Positive(t, serve(5*period))
	})
}

func TestOneLongScanSplitsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(1, 1)
		w.start(t)
		for range 2 * tailRest / period {
			time.Sleep(period)
			w.change(func() {
				w.ranges[0].Requests, w.ranges[0].Surcharge = w.ranges[0].Requests+100, w.ranges[0].Surcharge+50_000
			})
		}
		require.Zero(t, locked(w, func() int { return len(w.splits) }))
	})
}

func TestPolicyThatGossipMissedIsSpreadByItsHolder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(1, 1)
		w.add(keys.Systems, 1)
		w.stored = &wire.Policy{Revision: 3}
		w.start(t)
		time.Sleep(policyPeriod + period)
		require.Same(t, w.stored, w.Policy())
	})
}

// collecting starts a world whose range was last written a minute after it began, and returns that beginning.
func collecting(t *testing.T, prepare func(w *world)) (w *world, oldest func() time.Duration) {
	w = newWorld(1, 1)
	born := w.Time()
	w.ranges[0].History.Oldest, w.ranges[0].History.Written = born, hlc.Add(born, time.Minute)
	w.gossiped = &wire.Policy{Settings: map[string]string{"history": "4m"}}
	w.stored = w.gossiped
	prepare(w)
	w.start(t)
	return w, func() time.Duration { return time.Duration(w.Ranges()[0].History.Oldest - born) }
}

func TestRangeIsCollectedOnlyWhileItCanHaveGarbage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, oldest := collecting(t, func(*world) {})
		time.Sleep(4 * time.Minute)
		require.Zero(t, oldest())
		time.Sleep(20 * time.Minute)
		require.InDelta(t, time.Minute, oldest(), float64(2*period))
		require.Len(t, locked(w, func() []hlc.Timestamp { return w.collected }), 1)
	})
}

// B8.
func TestCollectionStopsAtWhatABackupHolds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, oldest := collecting(t, func(w *world) {
			w.hold, w.ranges[0].History.Written = hlc.Add(w.Time(), 90*time.Second), hlc.Add(w.Time(), time.Hour)
		})
		time.Sleep(20 * time.Minute)
		require.LessOrEqual(t, oldest(), 90*time.Second)
		w.change(func() { w.hold = 0 })
		time.Sleep(2 * time.Minute)
		require.Greater(t, oldest(), 15*time.Minute)
	})
}

func TestCollectionFollowsTheStoredHistoryWhenGossipIsStale(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, oldest := collecting(t, func(w *world) { w.stored = &wire.Policy{} })
		time.Sleep(20 * time.Minute)
		require.Zero(t, oldest())
	})
}
