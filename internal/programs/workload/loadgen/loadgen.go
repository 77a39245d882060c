// Package loadgen has what the programs that generate load have in common: random arrivals, and percentiles.
// It judges no answers, so each checker stays independent of the others.
package loadgen

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// Gap returns the time until the next of calls that arrive independently, perSecond on average.
func Gap(random *rand.Rand, perSecond float64) time.Duration {
	return time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))
}

// OpenLoop starts calls at random times between began and a duration later, whether or not earlier ones have
// returned, and then waits for them all. A call is told when it fell due, which is where its latency starts.
func OpenLoop(ctx context.Context, began time.Time, duration time.Duration, perSecond float64, call func(due time.Time)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for next := Gap(random, perSecond); next < duration; next += Gap(random, perSecond) {
		due := began.Add(next)
		if !pace.Sleep(ctx, time.Until(due)) {
			return
		}
		calls.Go(func() { call(due) })
	}
}

// Latencies is how long some calls took, in any order.
type Latencies []time.Duration

// Percentile returns the least latency that p percent are at or below, or zero if there are none. It sorts l.
func (l Latencies) Percentile(p float64) time.Duration {
	if len(l) == 0 {
		return 0
	}
	slices.Sort(l)
	return l[max(int(math.Ceil(p*float64(len(l))/100)), 1)-1]
}
