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

// NoBreaks is the share of work that may only yield.
const NoBreaks = 2.0

// Breaks interrupts long work on the processor, so that requests do not wait for the scheduler to. Yielding is not
// enough: Go looks at the network only when no goroutine is ready, or every 10 ms. One goroutine uses it.
// A nil Breaks takes none.
type Breaks struct {
	// Share, unless it is nil, says how much of one core the work may take now. At 1, breaks are as short as can be.
	Share func() float64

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
	b.steps = 0
	if !b.began.IsZero() {
		worked := time.Since(b.began)
		if worked < stint {
			return
		}
		b.rest(worked)
	}
	b.began = time.Now()
}

func (b *Breaks) rest(worked time.Duration) {
	share := 1.0
	if b.Share != nil {
		share = b.Share()
	}
	if share > 1 {
		runtime.Gosched()
		return
	}
	// A much longer stint has been waiting, for the disk or for a core.
	time.Sleep(max(time.Duration(float64(min(worked, 2*stint))*(1/share-1)), breakTime))
}
