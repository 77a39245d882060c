package admission

import (
	"math"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
)

// A node's load shows only once requests are late, and they begin to wait for cores well before those are all busy.
// So work that can wait has only what leaves some cores idle.

const (
	// keptIdle is the share of the cores that such work leaves idle.
	keptIdle = 0.4
	// leastDuty is the share of their time that its workers work in any case.
	leastDuty = 1.0 / 16
	// In a period, its pace changes by e to the power of spareGain times the idle share's distance from keptIdle.
	// It falls by half at most, and rises by spareGrowth.
	spareGain, spareGrowth = 2, 1.25
	// A worker never rests for longer than longestRest, since much of a long piece is a wait for the disk or for a core.
	longestRest = 50 * time.Millisecond
	// After a lull the pace is set afresh.
	lull = time.Second
)

// spareFactor returns by how much the pace of work that can wait is to change in a period.
func spareFactor(idle float64) float64 {
	return min(max(math.Exp(spareGain*(idle-keptIdle)), 0.5), spareGrowth)
}

// Spare paces the workers of long reads. It is safe for concurrent use.
type Spare struct {
	idle func() float64

	mu      sync.Mutex
	duty    float64
	stepped time.Time
}

// Rest returns how long a worker is to rest after a piece of work.
func (s *Spare) Rest(worked time.Duration) time.Duration {
	return min(time.Duration(float64(worked)*(1/s.Duty()-1)), longestRest)
}

// Duty returns the share of their time that the workers are to work.
func (s *Spare) Duty() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if passed := time.Since(s.stepped); passed >= cores.IdlePeriod {
		if idle := s.idle(); passed > lull {
			s.duty = idle - keptIdle
		} else {
			s.duty *= spareFactor(idle)
		}
		s.duty, s.stepped = min(max(s.duty, leastDuty), 1), time.Now()
	}
	return s.duty
}
