package admission

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/cores"
)

// DefaultLimit is a node's budget. A decoded row takes about 500 bytes.
var DefaultLimit = Cost{Calls: 32 << 10, Bytes: 512 << 20, Rows: api.MaxTxnRows / 2}

// Up to fewRows of a transaction are covered by its call.
const fewRows = 32

// Controller is a node's one budget. It is safe for concurrent use.
type Controller struct {
	Callers Callers
	Spare   Spare
	garbage garbage
	grantor
	limit      Cost
	extensions extensions
	load       atomic.Uint64 // the bits of a float64

	mu     sync.Mutex
	budget budget
}

// NewController returns a controller of a budget. Zeros in it mean the defaults.
func NewController(limit Cost) *Controller {
	c := &Controller{limit: Cost{cmp.Or(limit.Calls, DefaultLimit.Calls), cmp.Or(limit.Bytes, DefaultLimit.Bytes), cmp.Or(limit.Rows, DefaultLimit.Rows)}}
	c.garbage.behind, c.Callers.loaded = collectorBehind, c.Loaded
	c.Spare.idle, c.Callers.idle = cores.Idle, cores.Idle
	c.budget.limit, c.setLoad = c.limit, c.noteLoad
	c.extensions = newExtensions(c.limit)
	c.regulator = newRegulator(min(burstPerCore*int64(min(runtime.NumCPU(), cores.Available())), c.limit.Calls/2))
	c.publish()
	return c
}

// Limit returns the budget.
func (c *Controller) Limit() Cost { return c.limit }

// RowsCost returns the cost of a transaction's rows, which are of the class Finishing. The largest takes enough to be
// admitted alone, but need not wait for all small ones to end.
func (c *Controller) RowsCost(rows int) Cost {
	if rows <= fewRows {
		return Cost{}
	}
	return Cost{Rows: min(int64(rows), c.limit.Rows*3/4)}
}

// CheckRows refuses a transaction that could take more memory than the node has. The default budget refuses none that is valid.
func (c *Controller) CheckRows(rows int) error {
	if most := 2 * c.limit.Rows; int64(rows) > most && most < api.MaxTxnRows {
		return api.Errorf(api.Code_INVALID, "the transaction is over the limit of %d writes, conditions and reads "+
			"that this node's memory allows; split it, or give the node more", most)
	}
	return nil
}

// Calls returns how many are admitted or wait to be.
func (c *Controller) Calls() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.budget.total.Calls + c.budget.queuedCalls
}

// HasRoom reports whether work would be admitted now.
func (c *Controller) HasRoom(class Class, cost Cost) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.budget.hasRoom(class, cost)
}

// TryAcquire admits work only if it need not wait.
func (c *Controller) TryAcquire(class Class, cost Cost) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.budget.try(class, cost)
}

// Acquire waits until work is admitted, or returns ctx's error with nothing held.
func (c *Controller) Acquire(ctx context.Context, class Class, cost Cost) error {
	if c.TryAcquire(class, cost) {
		return nil
	}
	admitted := make(chan struct{})
	t := c.Enqueue(class, cost, func() { close(admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		if !c.Cancel(t) {
			c.Release(class, cost)
		}
		return ctx.Err()
	}
}

// Enqueue is Acquire without a goroutine. It has admitted called once, perhaps before it returns, or else on
// the goroutine that made room, which admitted must not hold up.
func (c *Controller) Enqueue(class Class, cost Cost, admitted func()) *Ticket {
	t := &Ticket{class: class, cost: cost, admitted: admitted}
	c.mu.Lock()
	c.budget.enqueue(t)
	c.admitAndUnlock()
	return t
}

// Cancel takes a ticket out of its queue. If it returns false, the work has been admitted and must be released.
func (c *Controller) Cancel(t *Ticket) bool {
	c.mu.Lock()
	defer c.admitAndUnlock()
	return c.budget.leave(t)
}

// Charge counts what cannot wait, or is already in memory, even past the budget. Later classes make up for it.
func (c *Controller) Charge(class Class, cost Cost) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget.charge(class, cost)
}

// Release gives back what was admitted or charged. It may be given back in pieces, or with other work's.
func (c *Controller) Release(class Class, cost Cost) {
	c.mu.Lock()
	c.budget.release(class, cost)
	c.admitAndUnlock()
}

func (c *Controller) admitAndUnlock() {
	var admitted []*Ticket
	for t := c.budget.next(); t != nil; t = c.budget.next() {
		admitted = append(admitted, t)
	}
	c.mu.Unlock()
	for _, t := range admitted {
		t.admitted()
	}
}

// Load returns how long clients' work takes, as a share of what it should at most. It is zero while none queues.
func (c *Controller) Load() float64 { return math.Float64frombits(c.load.Load()) }

// Loaded reports whether clients' work is close to being late. Bulk then keeps to its reserve.
func (c *Controller) Loaded() bool { return c.Load() >= loadedFrom }

func (c *Controller) noteLoad(load float64) {
	c.load.Store(math.Float64bits(load))
	c.mu.Lock()
	c.budget.loaded = c.Loaded()
	c.admitAndUnlock()
}

// Usage is a view of one class.
type Usage struct {
	Held    Cost
	Waiting int
}

// Usage returns what each class holds now.
func (c *Controller) Usage() (usage [Classes]Usage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for class := range Classes {
		usage[class] = Usage{Held: c.budget.used[class], Waiting: c.budget.waiting(class)}
	}
	return usage
}
