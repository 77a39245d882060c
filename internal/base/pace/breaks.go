package pace

import (
	"runtime"
	"time"
)

const (
	// stint is about the longest that work goes on without a break.
	stint = 400 * time.Microsecond
	// The clock is read after stepsPerLook steps, each of which should take well under a microsecond.
	stepsPerLook = 128
	// breakTime is long enough for the scheduler to look at the network. An idle process takes a millisecond for it.
	breakTime = 50 * time.Microsecond
)

// Breaks interrupts long work on the processor, so that requests do not wait for the scheduler to. Yielding is not
// enough: Go looks at the network only when no goroutine is ready, or every 10 ms. One goroutine uses it.
// A nil Breaks takes none.
type Breaks struct {
	// Hurried, unless it is nil, says when the work may only yield.
	Hurried func() bool

	steps int
	began time.Time
}

// Did counts steps of work, and takes a break if one is due. It reports true once in many steps.
func (b *Breaks) Did(steps int) bool {
	if b == nil {
		return false
	}
	if b.steps += steps; b.steps < stepsPerLook {
		return false
	}
	b.look()
	return true
}

func (b *Breaks) look() {
	switch b.steps = 0; {
	case b.began.IsZero():
	case time.Since(b.began) < stint:
		return
	case b.Hurried != nil && b.Hurried():
		runtime.Gosched()
	default:
		time.Sleep(breakTime)
	}
	b.began = time.Now()
}
