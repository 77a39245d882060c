package pace

import (
	"sync"
	"sync/atomic"
	"time"
)

// calm is how long a queue must not be seen over its level for a burst to have ended.
const calm = 100 * time.Millisecond

// Backlog tells a burst, which a queue is there to absorb, from a queue that will not go away. That one
// adds to every wait and nothing to the throughput, so its owner cuts it back to its level.
type Backlog struct {
	Level int64
	// Burst is how long the queue may be over its level.
	Burst  time.Duration
	Length atomic.Int64

	mu sync.Mutex
	// The queue has been seen over its level from first to last, with no calm in between.
	first, last time.Duration
}

// Standing reports whether new work should be refused at the monotonic time now.
func (b *Backlog) Standing(now time.Duration) bool {
	if b.Length.Load() <= b.Level {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.last == 0 || now-b.last >= calm {
		b.first = now
	}
	b.last = now
	return now-b.first >= b.Burst
}
