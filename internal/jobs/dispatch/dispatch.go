// Package dispatch spreads a job's tasks over the cluster's nodes. Every task must be one that any
// node can do, and do again, so that a dead node's share simply goes to the others.
package dispatch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var probeMoved = probe.New("job_task_moved_to_another_node")

// Nodes is the part of a router that reaches other nodes.
type Nodes interface {
	Stores() []wire.StoreID
	Conn(context.Context, wire.StoreID) (grpc.ClientConnInterface, error)
}

// Task is one call to one node.
type Task struct {
	// Near is the store that can do it most cheaply, or zero.
	Near wire.StoreID
	// Do is called again, on another node, after it fails with UNAVAILABLE or OVERLOADED.
	Do func(context.Context, grpc.ClientConnInterface) error
}

// Limits bound a Run.
type Limits struct {
	// PerNode is how many tasks each node is given at once.
	PerNode int
	// Patience is how long after its first failure a task is still tried. The default is 20 s. It grows
	// by a quarter of the time that had passed by then since Began, so that an outage rarely undoes long work.
	Patience time.Duration
	// Began is when the job's work did, if that was before this Run.
	Began time.Time
}

const (
	minAttempts = 3
	firstPause  = 10 * time.Millisecond
	maxPause    = time.Second
	// shunFor is how long a node that failed a task gets no other.
	shunFor = 5 * time.Second
)

// Run does all tasks, or returns the first error that trying elsewhere did not cure.
func Run(ctx context.Context, nodes Nodes, limits Limits, tasks []Task) error {
	r := &run{nodes: nodes, stores: slices.Clone(nodes.Stores()), patience: cmp.Or(limits.Patience, 20*time.Second),
		began: cmp.Or(limits.Began, time.Now()), queues: map[wire.StoreID][]Task{}, failed: map[wire.StoreID]time.Time{}}
	if len(r.stores) == 0 {
		return api.Errorf(api.Code_UNAVAILABLE, "this node knows no member of the cluster yet")
	}
	// Jobs with few tasks must not all pick the same nodes.
	rand.Shuffle(len(r.stores), func(i, j int) { r.stores[i], r.stores[j] = r.stores[j], r.stores[i] })
	for _, task := range tasks {
		if !slices.Contains(r.stores, task.Near) {
			task.Near = 0
		}
		r.queues[task.Near] = append(r.queues[task.Near], task)
	}
	group, ctx := errgroup.WithContext(ctx)
	for range limits.PerNode {
		for _, store := range r.stores {
			first, ok := r.take(store)
			if !ok {
				continue
			}
			group.Go(func() (err error) {
				for task, more := first, true; more && err == nil; task, more = r.take(store) {
					err = r.do(ctx, store, task)
				}
				return err
			})
		}
	}
	return group.Wait()
}

type run struct {
	nodes    Nodes
	stores   []wire.StoreID
	patience time.Duration
	began    time.Time

	mu     sync.Mutex
	queues map[wire.StoreID][]Task // by Near
	failed map[wire.StoreID]time.Time
	turn   int
}

// take returns a store's next task: one near it, or else one that is near nobody.
func (r *run) take(store wire.StoreID) (Task, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, near := range []wire.StoreID{store, 0} {
		if queue := r.queues[near]; len(queue) > 0 {
			r.queues[near] = queue[1:]
			return queue[0], true
		}
	}
	return Task{}, false
}

func (r *run) do(ctx context.Context, near wire.StoreID, task Task) error {
	var firstFailure time.Time
	for attempt, pause := 1, firstPause; ; attempt, pause = attempt+1, min(2*pause, maxPause) {
		store := r.choose(near)
		conn, err := r.nodes.Conn(ctx, store)
		if err == nil {
			err = task.Do(ctx, conn)
		}
		if ctx.Err() != nil || !api.HasCode(err, api.Code_UNAVAILABLE) && !api.HasCode(err, api.Code_OVERLOADED) {
			return err
		}
		if attempt == 1 {
			firstFailure = time.Now()
		}
		if attempt >= minAttempts && time.Since(firstFailure) > r.patience+firstFailure.Sub(r.began)/4 {
			return err
		}
		r.shun(store)
		probeMoved.Hit()
		if !pace.Sleep(ctx, pause) {
			return err
		}
	}
}

// choose returns near unless it failed lately. Otherwise the stores that did not take turns or, if all
// did, the one whose failure is the oldest.
func (r *run) choose(near wire.StoreID) wire.StoreID {
	r.mu.Lock()
	defer r.mu.Unlock()
	best := near
	for range r.stores {
		if time.Since(r.failed[best]) > shunFor {
			break
		}
		r.turn++
		if other := r.stores[r.turn%len(r.stores)]; r.failed[other].Before(r.failed[best]) {
			best = other
		}
	}
	return best
}

func (r *run) shun(store wire.StoreID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[store] = time.Now()
}
