package ledger

import (
	"context"
	"math"
	"time"
)

const (
	firstTrialRate  = 4000
	lowestTrialRate = 100
	// searchPrecision is how close the lowest failing rate must come to the highest passing one.
	searchPrecision = 1.05
)

// Run sends rate requests a second for a time, or until ctx ends.
func (l *Ledger) Run(ctx context.Context, rate float64, duration time.Duration) Result {
	traffic := l.Start(ctx, rate)
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return traffic.Stop()
}

// HighestRate searches for the highest rate that passes a trial: it doubles, then bisects. A rate
// fails only if it fails twice, since one stall of the machine is enough to spoil a short trial. If
// none passes, it returns the lowest that it tried.
func HighestRate(ctx context.Context, passes func(rate float64) bool) float64 {
	passed, failed := 0.0, math.Inf(1)
	for rate := float64(firstTrialRate); failed > passed*searchPrecision && ctx.Err() == nil; {
		firstTry := passes(rate)
		switch {
		case firstTry || passes(rate):
			passed = rate
		case rate/2 < lowestTrialRate && passed == 0:
			return rate
		default:
			failed = rate
		}
		rate = math.Round(min(2*rate, (passed+failed)/2))
	}
	return max(passed, lowestTrialRate)
}
