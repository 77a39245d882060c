package ledger

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// clientsPerLane bounds the requests in flight. Later ones queue, and their latency shows it.
	clientsPerLane = 4096
	// Clients that have not been needed for retireAfter end. They would slow every garbage collection
	// long after the stall that brought them into being.
	retireAfter = time.Second
)

// crew is the goroutines that make a lane's requests, one at a time each. Only the lane's scheduler calls it.
type crew struct {
	lane    *lane
	size    int
	retired time.Duration
	freed   chan struct{}

	mu sync.Mutex
	// The last client to become idle goes next, while its stack is still in the processor's cache.
	idle []chan request
	// unneeded is how many of the first have stayed idle since the last retirement.
	unneeded int
}

// dispatch gives a request to an idle client if there is one, and otherwise to a new one or to the
// first that becomes idle.
func (c *crew) dispatch(ctx context.Context, r request, now time.Duration) {
	if now-c.retired > retireAfter {
		c.retire(now)
	}
	requests := c.takeIdle()
	for ; requests == nil && c.size >= clientsPerLane; requests = c.takeIdle() {
		<-c.freed
	}
	if requests == nil {
		c.size++
		requests = c.hire(ctx)
	}
	requests <- r
}

func (c *crew) takeIdle() (requests chan request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.idle) - 1; last >= 0 {
		requests, c.idle, c.unneeded = c.idle[last], c.idle[:last], min(c.unneeded, last)
	}
	return requests
}

func (c *crew) hire(ctx context.Context) chan request {
	requests := make(chan request, 1)
	c.lane.running.Go(func() {
		// A context of its own keeps thousands of waiting clients off one channel's lock.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		client := client{Ledger: c.lane.ledger}
		for r := range requests {
			c.lane.count(r, client.do(ctx, r))
			c.mu.Lock()
			c.idle = append(c.idle, requests)
			c.mu.Unlock()
			select {
			case c.freed <- struct{}{}:
			default:
			}
		}
	})
	return requests
}

func (c *crew) retire(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, requests := range c.idle[:c.unneeded] {
		close(requests)
	}
	c.idle, c.size = slices.Delete(c.idle, 0, c.unneeded), c.size-c.unneeded
	c.unneeded, c.retired = len(c.idle), now
}

// dismiss ends each client once it has its answer.
func (c *crew) dismiss() {
	for c.size > 0 {
		if requests := c.takeIdle(); requests == nil {
			<-c.freed
		} else {
			close(requests)
			c.size--
		}
	}
}
