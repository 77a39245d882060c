//go:build race

package bubble

import (
	"runtime"
	"sync"
	"testing"
)

var running struct {
	sync.Mutex
	bubbles, threads int
}

// Raced says whether the race detector is on, under which a test is many times slower.
const Raced = true

// Test is synctest.Test, with the process on one thread. All of a bubble's timers share one context of the race
// detector, and a timer that is already due fires on its caller's thread, so two threads could corrupt that context.
// The detector goes by the order of synchronisation, and so finds races on one thread too.
func Test(t *testing.T, f func(*testing.T)) {
	running.Lock()
	running.bubbles++
	if running.bubbles == 1 {
		running.threads = runtime.GOMAXPROCS(1)
	}
	running.Unlock()
	defer func() {
		running.Lock()
		defer running.Unlock()
		running.bubbles--
		if running.bubbles == 0 {
			runtime.GOMAXPROCS(running.threads)
		}
	}()
	run(t, f)
}
