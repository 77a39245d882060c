// Package dispatch spreads a job's tasks over the cluster's nodes. Every task must be one that any
// node can do, and do again, so that a dead node's share simply goes to the others.
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
)

var probeMoved = probe.New("job_task_moved_to_another_node")

// Nodes is the part of a router that reaches other nodes.
type Nodes interface {
	Stores() []wire.StoreID
	Slow(wire.StoreID) bool
	Conn(context.Context, wire.StoreID) (grpc.ClientConnInterface, error)
}

// Task is one call to one node.
type Task struct {
	// Near is the store that can do it most cheaply, or zero.
	Near wire.StoreID
	// Do is called again, on another node, after it fails with UNAVAILABLE, OVERLOADED or PERMISSION_DENIED.
	Do func(context.Context, grpc.ClientConnInterface) error
}

// Limits bound a Run.
type Limits struct {
	// PerNode is how many tasks each node is given at once.
	PerNode int
	// SlowStart gives each node one task at first, and room for one more with each that it finishes. A slow node then
	// does not take on what the others would have to wait for. It is off because a node with a few long tasks would do them
	// nearly one at a time, so turn it on for many short ones. With one other change, it took an import beside a slow node from 54 s
	// to between 30 and 39; it was not measured alone. See journal/decisions/bulk-flow.md.
	SlowStart bool
	// Share lets a node that has no more tasks take those that are near another.
	Share bool
	// Patience is how long after its first failure a task is still tried. The default is that of the job. It begins anew if
	// other tasks have succeeded since, or a rolling restart would use it up on any task that takes a minute.
	Patience time.Duration
	// Attempts is how often a task is tried however long each try takes. The default is three.
	Attempts int
	// LeftOut, unless nil, is told at the end of each node whose last task another had to do, and why.
	LeftOut func(wire.StoreID, error)
}

const (
	defaultAttempts = 3
	// shunFor is how long a node that failed a task gets no other. One that was denied access gets none while another can.
	shunFor = 5 * time.Second
	// maxDenials is how many nodes must be denied access for one task, unless all are, before the fault is taken to be no node's own.
	maxDenials = 16
)

var pauses = retry.Policy{First: 50 * time.Millisecond, Max: 10 * time.Second}

// Run does all tasks, or returns the first error that trying elsewhere did not cure.
func Run(ctx context.Context, nodes Nodes, limits Limits, tasks []Task) error {
	r := &run{nodes: nodes, stores: slices.Clone(nodes.Stores()), patience: limits.Patience, attempts: cmp.Or(limits.Attempts, defaultAttempts), share: limits.Share,
		queues: map[wire.StoreID][]Task{}, failed: map[wire.StoreID]time.Time{}, latest: map[wire.StoreID]error{}, failures: map[wire.StoreID]int{},
		working: map[wire.StoreID]int{}}
	if len(r.stores) == 0 {
		return api.Errorf(api.Code_UNAVAILABLE, "this node knows no member of the cluster yet")
	}
	if r.slow = slices.DeleteFunc(slices.Clone(r.stores), func(s wire.StoreID) bool { return !nodes.Slow(s) }); len(r.slow) == len(r.stores) {
		r.slow = nil
	}
	r.shares = newShares()
	defer r.shares.log(ctx)
	// Jobs with few tasks must not all pick the same nodes.
	rand.Shuffle(len(r.stores), func(i, j int) { r.stores[i], r.stores[j] = r.stores[j], r.stores[i] })
	for _, task := range tasks {
		if !slices.Contains(r.stores, task.Near) {
			task.Near = 0
		}
		r.queues[task.Near] = append(r.queues[task.Near], task)
	}
	group, ctx := panics.WithContext(retry.LongWork(ctx))
	first := limits.PerNode
	if limits.SlowStart {
		first = 1
	}
	workers := map[wire.StoreID]*atomic.Int32{}
	var start func(wire.StoreID)
	start = func(store wire.StoreID) {
		if int(workers[store].Add(1)) > limits.PerNode {
			return
		}
		if task, ok := r.take(store); ok {
			group.Go(func() error {
				for more := true; more; {
					if err := r.do(ctx, store, task); err != nil {
						return err
					}
					r.finish(store)
					task, more = r.take(store)
					start(store)
				}
				return nil
			})
		}
	}
	for _, store := range r.stores {
		workers[store] = new(atomic.Int32)
	}
	for range first {
		for _, store := range r.stores {
			start(store)
		}
	}
	err := group.Wait()
	for store, why := range r.latest {
		if why != nil && limits.LeftOut != nil && !api.HasCode(why, api.Code_OVERLOADED) && err == nil {
			limits.LeftOut(store, Blame(store, why))
		}
	}
	return err
}

type nodeError struct{ error }

func (e nodeError) Unwrap() error { return e.error }

// Blame says on which store's node an error arose, unless it says so already.
func Blame(store wire.StoreID, err error) error {
	if errors.As(err, new(nodeError)) {
		return err
	}
	return nodeError{fmt.Errorf("on node %d: %w", wire.NodeOf(store), err)}
}

type run struct {
	nodes    Nodes
	stores   []wire.StoreID
	patience time.Duration
	attempts int
	share    bool
	// The slow stores would still be at their first tasks when the others had done all the rest.
	slow   []wire.StoreID
	shares *shares
	// succeeded counts the tasks that have.
	succeeded atomic.Int64

	mu       sync.Mutex
	queues   map[wire.StoreID][]Task // by Near
	failed   map[wire.StoreID]time.Time
	latest   map[wire.StoreID]error // the result of each store's last task
	failures map[wire.StoreID]int
	working  map[wire.StoreID]int // the tasks that each has taken and not finished
	rotation int
}

// take returns a store's next task: one near it, or else one that is near nobody, or else one that is shared.
// A slow store takes only the first kind, and not even that if others may.
func (r *run) take(store wire.StoreID) (Task, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	busiest := store
	if r.share {
		busiest = slices.MaxFunc(r.stores, func(a, b wire.StoreID) int { return len(r.queues[a]) - len(r.queues[b]) })
	}
	choices := []wire.StoreID{store, 0, busiest}
	if slices.Contains(r.slow, store) || r.turnedSlow(store) {
		if choices = choices[:1]; r.share {
			return Task{}, false
		}
	}
	for _, near := range choices {
		if queue := r.queues[near]; len(queue) > 0 {
			r.queues[near] = queue[1:]
			r.working[store]++
			return queue[0], true
		}
	}
	return Task{}, false
}

// turnedSlow reports whether a store is slow now, and another that is not will come back for the tasks that it leaves.
func (r *run) turnedSlow(store wire.StoreID) bool {
	return r.nodes.Slow(store) && slices.ContainsFunc(r.stores, func(other wire.StoreID) bool {
		return r.working[other] > 0 && !slices.Contains(r.slow, other) && !r.nodes.Slow(other)
	})
}

func (r *run) finish(store wire.StoreID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.working[store]--
}

func (r *run) do(ctx context.Context, near wire.StoreID, task Task) error {
	var lastTry time.Time
	var succeeded int64 // at the last failure
	watcher, began := retry.WatcherOf(ctx), time.Now()
	for failures := 1; ; failures++ {
		store, earlier := r.choose(near, began.Add(-shunFor))
		tried := time.Now()
		conn, err := r.nodes.Conn(ctx, store)
		if err == nil {
			err = task.Do(retry.WithPatience(ctx, 0), conn) // The patience is spent here, where another node can be tried.
		}
		if err == nil {
			r.shares.add(store, tried)
			r.succeeded.Add(1)
			watcher.Moved()
			if failures > 1 {
				watcher.Recovered()
			}
		}
		denied := r.note(store, earlier, err)
		if api.HasCode(err, api.Code_PERMISSION_DENIED) && ctx.Err() == nil {
			if denied == len(r.stores) || failures >= maxDenials {
				return Blame(store, err)
			}
			continue
		}
		if err == nil || ctx.Err() != nil || !api.AsError(err).Code.Passes() {
			return err
		}
		if now := r.succeeded.Load(); failures == 1 || now > succeeded {
			succeeded = now
			lastTry = time.Now().Add(cmp.Or(r.patience, retry.PatienceOf(ctx)))
		}
		if failures >= r.attempts && time.Now().After(lastTry) {
			return err
		}
		r.shun(store)
		watcher.Failed(Blame(store, err))
		probeMoved.Hit()
		if !pauses.Wait(ctx, failures) {
			return err
		}
	}
}

// choose returns near unless it has failed since a time. Otherwise the stores that did not take turns or, if all
// did, the one whose failure is the oldest. It also returns how many tasks that store has failed.
func (r *run) choose(near wire.StoreID, since time.Time) (_ wire.StoreID, failures int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	best := near
	for range r.stores {
		if !r.denied(best) && r.failed[best].Before(since) {
			break
		}
		r.rotation++
		if other := r.stores[r.rotation%len(r.stores)]; !r.denied(other) && (r.denied(best) || r.failed[other].Before(r.failed[best])) {
			best = other
		}
	}
	return best, r.failures[best]
}

func (r *run) shun(store wire.StoreID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[store] = time.Now()
}

// note records a task's result, and returns how many stores are denied access. A success counts only if
// its store has failed no task since this one began, with so many earlier failures.
func (r *run) note(store wire.StoreID, earlier int, err error) (denied int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.latest[store] = err
		r.failures[store]++
	} else if r.failures[store] == earlier {
		r.latest[store] = nil
	}
	for store := range r.latest {
		if r.denied(store) {
			denied++
		}
	}
	return denied
}

func (r *run) denied(store wire.StoreID) bool {
	return api.HasCode(r.latest[store], api.Code_PERMISSION_DENIED)
}
