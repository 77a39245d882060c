// Package retry is the one way in which Waybill tries something again: after a pause that doubles and is
// jittered, and, where many callers share a peer, only as often as their budget allows.
package retry

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// Policy says how long to pause between attempts, and when to give up.
type Policy struct {
	// The pause after the first failure is at most First. It doubles with each further one, up to Max.
	First, Max time.Duration
	// Patience is how long after the first failure an attempt may still be made. Zero means until the context ends.
	Patience time.Duration
	// Budget may be nil.
	Budget *Budget
}

// Delay returns the pause after a number of failures in a row. It is drawn from the upper half of its bound,
// so that callers who failed together come back apart.
func (p Policy) Delay(failures int) time.Duration {
	bound := p.First
	for ; failures > 1 && bound < p.Max; failures-- {
		bound *= 2
	}
	bound = min(bound, max(p.Max, p.First))
	return bound - rand.N(bound/2+1)
}

// Wait pauses after a number of failures in a row, and then until the budget has a retry. It returns false
// if ctx has ended. It is for loops that keep their own count, and ignores Patience.
func (p Policy) Wait(ctx context.Context, failures int) bool {
	return pace.Sleep(ctx, p.Delay(failures)) && p.Budget.Spend(ctx)
}

// Attempts yields the number of failures so far, starting with zero at once, and pauses before each further
// attempt. It ends with ctx or with the policy's patience. A loop that succeeds should tell the budget.
func (p Policy) Attempts(ctx context.Context) iter.Seq[int] {
	return func(yield func(int) bool) {
		if !yield(0) {
			return
		}
		waits := ctx
		if p.Patience > 0 {
			var cancel context.CancelFunc
			waits, cancel = context.WithTimeout(ctx, p.Patience)
			defer cancel()
		}
		for failures := 1; p.Wait(waits, failures); failures++ {
			if !yield(failures) {
				return
			}
		}
	}
}

// Do calls attempt until it succeeds, or fails with an error that is not transient. If ctx or the policy's
// patience ends first, it returns the last attempt's error. A nil transient takes every error for one.
func (p Policy) Do(ctx context.Context, transient func(error) bool, attempt func() error) (err error) {
	for failures := range p.Attempts(ctx) {
		if err = attempt(); err == nil {
			p.Budget.Succeeded(failures > 0)
			break
		}
		if transient != nil && !transient(err) {
			break
		}
	}
	return err
}
