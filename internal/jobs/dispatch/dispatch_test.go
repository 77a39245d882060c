package dispatch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/test/bubble"
)

type threeNodes struct{}

type conn struct {
	grpc.ClientConnInterface
	store wire.StoreID
}

func (threeNodes) Stores() []wire.StoreID { return []wire.StoreID{1, 2, 3} }

func (threeNodes) Slow(wire.StoreID) bool { return false }

func (threeNodes) Conn(_ context.Context, store wire.StoreID) (grpc.ClientConnInterface, error) {
	return conn{store: store}, nil
}

// spread runs tasks that take a second each, and returns how many succeeded on each store.
func spread(t *testing.T, near []wire.StoreID, fail func(wire.StoreID) error) (done map[wire.StoreID]int, err error) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var tasks []Task
		done = map[wire.StoreID]int{}
		for _, store := range near {
			tasks = append(tasks, Task{Near: store, Do: func(_ context.Context, c grpc.ClientConnInterface) error {
				time.Sleep(time.Second)
				mu.Lock()
				defer mu.Unlock()
				err := fail(c.(conn).store)
				if err == nil {
					done[c.(conn).store]++
				}
				return err
			}})
		}
		err = Run(t.Context(), threeNodes{}, Limits{PerNode: 2}, tasks)
	})
	return done, err
}

func TestTasksGoToTheirNodesOrSpreadEvenly(t *testing.T) {
	healthy := func(wire.StoreID) error { return nil }
	done, err := spread(t, []wire.StoreID{2, 2, 2, 2, 2, 3}, healthy)
	require.NoError(t, err)
	require.Equal(t, map[wire.StoreID]int{2: 5, 3: 1}, done)
	done, err = spread(t, []wire.StoreID{0, 0, 99}, healthy)
	require.NoError(t, err)
	require.Equal(t, map[wire.StoreID]int{1: 1, 2: 1, 3: 1}, done)
}

func TestIdleNodesShareTheTasksOfABusyOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var done [4]atomic.Int32
		tasks := slices.Repeat([]Task{{Near: 2, Do: func(_ context.Context, c grpc.ClientConnInterface) error {
			time.Sleep(time.Second)
			done[c.(conn).store].Add(1)
			return nil
		}}}, 12)
		require.NoError(t, Run(t.Context(), threeNodes{}, Limits{PerNode: 2, Share: true}, tasks))
		require.Equal(t, []int32{4, 4, 4}, []int32{done[1].Load(), done[2].Load(), done[3].Load()})
	})
}

func TestDeadNodesTasksGoToTheOthers(t *testing.T) {
	done, err := spread(t, []wire.StoreID{2, 2, 2, 2, 2, 2}, func(store wire.StoreID) error {
		if store == 2 {
			return api.Errorf(api.Code_UNAVAILABLE, "down")
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 6, done[1]+done[3])
}

// Bug 1790.
func TestTaskThatFailsSlowlyTriesEveryNodeBeforeAnyAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var tried []wire.StoreID
		task := Task{Near: 2, Do: func(_ context.Context, c grpc.ClientConnInterface) error {
			time.Sleep(2 * shunFor)
			tried = append(tried, c.(conn).store)
			return api.Errorf(api.Code_UNAVAILABLE, "silent")
		}}
		require.Error(t, Run(t.Context(), threeNodes{}, Limits{PerNode: 1, Patience: time.Second}, []Task{task}))
		require.ElementsMatch(t, threeNodes{}.Stores(), tried)
	})
}

func TestLastingFailureEndsTheRun(t *testing.T) {
	for code, most := range map[api.Code]int{api.Code_DAMAGED: 1, api.Code_UNAVAILABLE: 20} {
		attempts := 0
		_, err := spread(t, []wire.StoreID{1}, func(wire.StoreID) error {
			attempts++
			return api.Errorf(code, "failed")
		})
		require.True(t, api.HasCode(err, code), err)
		require.LessOrEqual(t, attempts, most)
	}
}

func TestLongWorkOutlastsALongOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		job := retry.LongWork(t.Context())
		time.Sleep(time.Hour)
		back := time.Now().Add(10 * time.Minute)
		task := Task{Do: func(context.Context, grpc.ClientConnInterface) error {
			if time.Now().Before(back) {
				return api.Errorf(api.Code_UNAVAILABLE, "down")
			}
			return nil
		}}
		require.NoError(t, Run(job, threeNodes{}, Limits{PerNode: 1}, []Task{task}))
	})
}

func TestSlowNodeIsGivenOneTask(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var atSlowNode atomic.Int32
		task := Task{Do: func(_ context.Context, c grpc.ClientConnInterface) error {
			time.Sleep(time.Second)
			if c.(conn).store == 2 {
				atSlowNode.Add(1)
				time.Sleep(time.Minute)
			}
			return nil
		}}
		require.NoError(t, Run(t.Context(), threeNodes{}, Limits{PerNode: 6, SlowStart: true}, slices.Repeat([]Task{task}, 200)))
		require.EqualValues(t, 1, atSlowNode.Load())
	})
}

// A task with nothing to store succeeds on a node that cannot use the storage.
func TestTaskThatWasUnderWayDoesNotClearItsNodesFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		empty := Task{Near: 2, Do: func(context.Context, grpc.ClientConnInterface) error {
			time.Sleep(2 * time.Second)
			return nil
		}}
		storing := Task{Near: 2, Do: func(_ context.Context, c grpc.ClientConnInterface) error {
			time.Sleep(time.Second)
			if c.(conn).store == 2 {
				return api.Errorf(api.Code_PERMISSION_DENIED, "unknown key")
			}
			return nil
		}}
		var leftOut []wire.StoreID
		limits := Limits{PerNode: 2, LeftOut: func(store wire.StoreID, _ error) { leftOut = append(leftOut, store) }}
		require.NoError(t, Run(t.Context(), threeNodes{}, limits, []Task{empty, storing}))
		require.Equal(t, []wire.StoreID{2}, leftOut)
	})
}

// turningSlow has each of its stores say that it is slow from some time on.
type turningSlow struct {
	threeNodes
	from map[wire.StoreID]time.Time
}

func (n turningSlow) Slow(store wire.StoreID) bool {
	from, ok := n.from[store]
	return ok && time.Now().After(from)
}

// A new cluster is idle, so a host robs its node only once a restore has begun.
func TestNodeThatTurnsSlowTakesNoMoreTasksUnlessAllDo(t *testing.T) {
	for slow, want := range map[int][]int32{1: {2, 29, 29}, 3: {20, 20, 20}} {
		bubble.Test(t, func(t *testing.T) {
			nodes := turningSlow{from: map[wire.StoreID]time.Time{}}
			for _, store := range nodes.Stores()[:slow] {
				nodes.from[store] = time.Now().Add(1500 * time.Millisecond)
			}
			var done [4]atomic.Int32
			task := Task{Near: 1, Do: func(_ context.Context, c grpc.ClientConnInterface) error {
				time.Sleep(time.Second)
				done[c.(conn).store].Add(1)
				return nil
			}}
			require.NoError(t, Run(t.Context(), nodes, Limits{PerNode: 1, Share: true}, slices.Repeat([]Task{task}, 60)))
			require.Equal(t, want, []int32{done[1].Load(), done[2].Load(), done[3].Load()})
		})
	}
}

// Bug 2780: each of its nodes is restarted in turn, long after the last.
func TestLongTaskOutlastsARollingRestartWhileOthersSucceed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		tries := 0
		unlucky := Task{Near: 1, Do: func(context.Context, grpc.ClientConnInterface) error {
			time.Sleep(time.Minute)
			tries++
			if tries <= 4 {
				return api.Errorf(api.Code_UNAVAILABLE, "shutting down")
			}
			return nil
		}}
		other := Task{Near: 2, Do: func(context.Context, grpc.ClientConnInterface) error {
			time.Sleep(50 * time.Second)
			return nil
		}}
		tasks := append(slices.Repeat([]Task{other}, 6), unlucky)
		require.NoError(t, Run(t.Context(), threeNodes{}, Limits{PerNode: 1, Patience: time.Minute}, tasks))
	})
}
