package admission

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A process is behind for behindFor after something has waited behindFrom to run.
	behindFrom = 20 * time.Millisecond
	behindFor  = time.Second
	// One that is behind starts callsPerLap new calls for each core in a lap of up to shortLap.
	callsPerLap = 16
	shortLap    = 10 * time.Millisecond
)

// Process admits new calls to the sender's own cores, which all its windows share.
//
// A process that starts more calls than it can run keeps them in Go's run queue. There every step of every call waits
// for all the others, so none ends in time, and no window has a backlog to reorder or shed. So while the process is
// behind, it starts only a few calls in each lap, which is the time that a goroutine takes from the back of the
// run queue to its front. The rest stay in their windows. This never leaves a core idle, since a lap then takes no time.
//
// The zero Process is ready, and safe for concurrent use.
type Process struct {
	Door Door

	behind   atomic.Bool
	behindAt atomic.Int64
	waiting  atomic.Int64

	// mu is also the queue of the windows that wait. Its holder waits only for the scheduler.
	mu   sync.Mutex
	left int
}

// Behind reports whether new calls must be admitted.
func (p *Process) Behind() bool { return p.behind.Load() }

// Check takes one lap, to see whether the process is behind. Call it every so often.
func (p *Process) Check() {
	began := time.Now()
	p.Door.takeLap()
	p.note(began)
}

func (p *Process) note(waitedSince time.Time) {
	switch now := time.Now(); {
	case now.Sub(waitedSince) >= behindFrom:
		p.behindAt.Store(now.UnixNano())
		p.behind.Store(true)
	case p.behind.Load() && time.Duration(now.UnixNano()-p.behindAt.Load()).Abs() > behindFor:
		p.behind.Store(false)
	}
}

// Admit waits for the caller's turn, and has it start some calls.
func (p *Process) Admit(start func(calls int)) {
	defer p.note(time.Now())
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.left == 0 {
		began := time.Now()
		runtime.Gosched()
		p.left = lapCalls(time.Since(began), runtime.GOMAXPROCS(0))
	}
	calls := max(p.left/int(p.waiting.Load()), 1)
	p.left -= calls
	start(calls)
}

// lapCalls returns how many calls may start after a lap. A long one may be the program's other work, so it allows
// more. They grow more slowly than it does, or calls that make laps long would make them ever longer.
func lapCalls(lap time.Duration, cores int) int {
	return int(float64(callsPerLap*cores) * math.Sqrt(max(float64(lap)/float64(shortLap), 1)))
}
