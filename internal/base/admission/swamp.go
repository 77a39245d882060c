package admission

import (
	"slices"
	"time"
)

const (
	// A process is judged by its last swampSteps.
	swampSteps    = 3
	swampStepTime = 200 * time.Millisecond
	// A run queue that is never this long is slow for the program's own work, which failing its calls would not lessen.
	crowd = 4096
	// A program starts goroutines for its requests if it makes no more calls than this for each.
	callsPerGoroutine = 16
	// A loop that starts a goroutine for each item of a list looks like a load that lasts, except that it comes out of nowhere. So unless
	// the process made one in usualShare of those calls in the usualSteps before it fell behind, it may make largestBurst.
	usualShare, usualSteps = 4, 8
	largestBurst           = 512 << 10
	// A process that keeps up and fails no more than one call in failedShare is swamped no longer. A collection alone can make it fail so many.
	failedShare = 8
	// One that is still behind after strictSteps of failing nearly all its calls has long laps for another reason.
	strictSteps = 15
)

// allowance is what a swamped process serves in a lap: calls for some time, and a number of them for each core however long that takes.
// The lap may have begun with a collection, or with the program's own work.
type allowance struct {
	time  time.Duration
	calls int
}

var (
	// strict keeps the run queue within the processor's caches. In a longer one, a failed call costs half as much as a served one.
	strict = allowance{3 * time.Millisecond, 256}
	// lenient is for laps that are long anyway.
	lenient = allowance{10 * time.Millisecond, 1024}
)

// processCounts are new calls, those of them that were failed, and new goroutines.
type processCounts struct{ calls, failed, created int64 }

func (c processCounts) since(before processCounts) processCounts {
	return processCounts{c.calls - before.calls, c.failed - before.failed, c.created - before.created}
}

// processStep is what a process did in one step, and how it stood at the end.
type processStep struct {
	processCounts
	behind               bool
	goroutines, runnable int
}

// swamp decides whether a process fails calls. Only a backlog that is fed from outside counts: a burst ends by itself, and callers
// that wait for their answers, or for a place among a fixed number, just slow down. It has no lock and no clock.
type swamp struct {
	swamped bool
	// usual is the mean number of calls in the latest steps in which the process kept up.
	usual int64
	// fed is the last few steps of a row in which it was behind, and went on starting goroutines. fedCalls counts the whole row's.
	fed      []processStep
	fedCalls int64
	// stuck counts the latest steps in which it was swamped and still behind.
	stuck int
}

func (s *swamp) allowance() allowance {
	if s.stuck < strictSteps {
		return strict
	}
	return lenient
}

func (s *swamp) step(latest processStep) {
	s.stuck++
	if !s.swamped || !latest.behind {
		s.stuck = 0
	}
	starting := latest.created*callsPerGoroutine >= latest.calls
	switch {
	case s.swamped && latest.failed > latest.calls/failedShare:
		s.swamped = starting
	case s.swamped:
		s.swamped = latest.behind
	case !latest.behind:
		s.usual += (latest.calls - s.usual) / usualSteps
	case starting:
		s.fed, s.fedCalls = append(s.fed[max(len(s.fed)+1-swampSteps, 0):], latest), s.fedCalls+latest.calls
		s.swamped = len(s.fed) == swampSteps && s.unbounded() && (s.usual > latest.calls/usualShare || s.fedCalls > largestBurst)
		return
	}
	s.fed, s.fedCalls = nil, 0
}

// unbounded reports whether a crowd of goroutines waits to run, whose number nothing keeps steady.
func (s *swamp) unbounded() bool {
	longest := slices.MaxFunc(s.fed, func(a, b processStep) int { return a.runnable - b.runnable }).runnable
	growth := s.fed[len(s.fed)-1].goroutines - s.fed[0].goroutines
	return longest >= crowd && max(growth, -growth) > longest/steadyShare
}
