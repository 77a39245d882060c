package servertest

import (
	"sync"
	"time"
)

// newTickingClock returns a node's wall clock for simulated time. That stands still while the node works, whereas
// a real clock never reads the same twice, and tests tell one step from the next by it.
func newTickingClock() func() time.Time {
	var mu sync.Mutex
	var last time.Time
	return func() time.Time {
		mu.Lock()
		defer mu.Unlock()
		last = last.Add(100 * time.Nanosecond)
		if now := time.Now(); now.After(last) {
			last = now
		}
		return last
	}
}
