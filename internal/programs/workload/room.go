package workload

import (
	"context"
	"fmt"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

// Room says whether a client process kept its own requests waiting. Its figures are of the time that the slowest
// hundredth of its goroutines waited for a core in each second, which a slow cluster does not lengthen.
type Room struct {
	Median float64 `json:"core_wait_p99_ms"`
	// Short counts the seconds in which that wait alone was over the limit for reads.
	Short int `json:"short_s"`
}

// watchRoom measures this process until ctx ends.
func watchRoom(ctx context.Context) Room {
	read := func() *metrics.Float64Histogram {
		sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
		metrics.Read(sample)
		return sample[0].Value.Float64Histogram()
	}
	var waits loadgen.Latencies
	for before := read(); pace.Sleep(ctx, time.Second); {
		now := read()
		waits, before = append(waits, p99Between(before, now)), now
	}
	return roomOf(waits)
}

func roomOf(waits loadgen.Latencies) Room {
	short := slices.DeleteFunc(slices.Clone(waits), func(wait time.Duration) bool { return wait <= ledger.ReadLimit })
	return Room{Median: ms(waits.Percentile(50)), Short: len(short)}
}

// p99Between returns the lower end of the bucket with the 99th percentile of the seconds that a histogram has gained.
func p99Between(before, now *metrics.Float64Histogram) time.Duration {
	var total, seen uint64
	for i, count := range now.Counts {
		total += count - before.Counts[i]
	}
	for i, count := range now.Counts {
		if seen += count - before.Counts[i]; 100*seen >= 99*total {
			return time.Duration(max(now.Buckets[i], 0) * float64(time.Second))
		}
	}
	return 0
}

// shortOfRoom returns a warning if any client was short of CPU.
func shortOfRoom(clients []Room) string {
	var short, worst int
	for i, room := range clients {
		if room.Short > 0 {
			short++
		}
		if room.Short > clients[worst].Short {
			worst = i
		}
	}
	if short == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d clients were short of CPU, client %d for %d s, so part of the latency is theirs",
		short, len(clients), worst, clients[worst].Short)
}
