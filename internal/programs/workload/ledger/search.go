package ledger

import (
	"cmp"
	"context"
	"iter"
	"math"
	"time"
)

const (
	firstTrialRate   = 4000
	lowestTrialRate  = 100
	highestTrialRate = 100e6
	// searchPrecision is how close the lowest failing rate must come to the highest passing one.
	searchPrecision = 1.05
	slowerRuns      = 5
	slowerBy        = 0.92
)

// Run sends rate requests a second for a time, or until ctx ends.
func (l *Ledger) Run(ctx context.Context, rate float64, duration time.Duration) Result {
	return l.Start(ctx, rate).StopAfter(ctx, duration)
}

// StopAfter is Stop after a time, or once ctx ends.
func (t *Traffic) StopAfter(ctx context.Context, duration time.Duration) Result {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return t.Stop()
}

// Verdict is how a store coped with a rate.
type Verdict int

// The verdicts, best first.
const (
	// Within means that the p99 latencies met the limits.
	Within Verdict = iota
	// Slow means that they did not, although the store kept up. A higher rate may still pass: an
	// idle machine is slow to wake, and one stall is enough to spoil a short trial.
	Slow
	// Swamped means that the store fell behind.
	Swamped
)

// HighestRate searches for the highest rate whose trial is [Within] the limits. It doubles the rate
// until the store is swamped, then bisects above the highest that passed. A slow trial gets a second
// try. If none passes, it returns the lowest rate that it would try.
func HighestRate(ctx context.Context, trial func(rate float64) Verdict) float64 {
	try := func(rate float64) Verdict {
		if verdict := trial(rate); verdict != Slow {
			return verdict
		}
		return trial(rate)
	}
	passed, verdict := 0.0, Within
	for rate := float64(firstTrialRate); verdict != Swamped && rate <= highestTrialRate && ctx.Err() == nil; rate *= 2 {
		if verdict = try(rate); verdict == Within {
			passed = rate
		}
	}
	for failed := cmp.Or(2*passed, firstTrialRate); failed > max(passed, lowestTrialRate)*searchPrecision && ctx.Err() == nil; {
		if rate := math.Round((passed + failed) / 2); try(rate) == Within {
			passed = rate
		} else {
			failed = rate
		}
	}
	return max(passed, lowestTrialRate)
}

// SlowerRates yields a rate that passed short trials, and then the lower ones to fall back on if a
// longer run misses the limits.
func SlowerRates(rate float64) iter.Seq[float64] {
	return func(yield func(float64) bool) {
		for i := 0; i <= slowerRuns && yield(math.Round(rate)); i++ {
			rate *= slowerBy
		}
	}
}
