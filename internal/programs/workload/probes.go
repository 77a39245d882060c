package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

// probeLimit is how long a probe waits for its range.
const probeLimit = 30 * time.Second

// Probes is how long ranges were away. A probe is a write to a random range, which needs its lease and a majority. It has
// a key and a client handle that the traffic does not use, so it waits in none of the traffic's queues in a client or at a key.
type Probes struct {
	Count  int     `json:"count"`
	Failed int     `json:"failed"`
	Max    float64 `json:"max_ms"`
	// Slowest has the longest wait of the probes that began in each second.
	Slowest []float64 `json:"slowest_ms_by_second"`
}

// probe sends probes until ctx ends, and then waits for them. Each deletes a key that no row has.
func probe(ctx context.Context, db *waybill.DB, starts [][]byte, perSecond float64) *Probes {
	var p Probes
	var mu sync.Mutex
	began := time.Now()
	loadgen.OpenLoop(ctx, began, 1<<62, perSecond, func(due time.Time) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeLimit)
		defer cancel()
		_, err := db.Delete(ctx, append(slices.Clip(starts[rand.IntN(len(starts))]), 0))
		took, second := ms(time.Since(due)), int(due.Sub(began)/time.Second)
		mu.Lock()
		defer mu.Unlock()
		p.Count++
		if err != nil {
			p.Failed++
		}
		for len(p.Slowest) <= second {
			p.Slowest = append(p.Slowest, 0)
		}
		p.Max, p.Slowest[second] = max(p.Max, took), max(p.Slowest[second], took)
	})
	return &p
}
