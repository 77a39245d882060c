package storetest

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// throttle is the queue of a store that takes its time over each message.
type throttle struct {
	each atomic.Int64
	mu   sync.Mutex
	// free is when it will have taken all that wait.
	free time.Time
}

// Throttle has a store take so long over each message of a range, one after another, as if it were short of CPU.
// Heartbeats and permits do not wait. Zero ends that.
func (c *Cluster) Throttle(id wire.StoreID, each time.Duration) {
	c.node(id).throttle.each.Store(int64(each))
}

func (n network) sendThrottled(to *node, m *wire.RangeMessage) {
	t := &to.throttle
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free = time.Now().Add(max(time.Until(t.free), 0) + time.Duration(t.each.Load()))
	time.AfterFunc(time.Until(t.free), func() { n.send(to.id, m) })
}
