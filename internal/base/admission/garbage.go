package admission

import (
	"runtime/metrics"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
)

var collectorAwaited = probe.New("request_waited_for_collector")

// The budget bounds what work holds, and not the garbage that it leaves. Go holds back those who allocate only while its
// collector has under half of the CPU, so a heap near its limit can grow past it at any rate, until the cycle ends.
const (
	// About so much is allocated for a call, and for a row.
	callGarbage, rowGarbage = 8 << 10, 1 << 10
	// The heap is looked at once for each lookBytes of that.
	lookBytes = 4 << 20
	// It may pass its goal by this share of its limit.
	overshootShare = 32
	// One look holds work back for no longer than longestCycle, and repeats after each cyclePoll.
	cyclePoll, longestCycle = 2 * time.Millisecond, time.Second
)

// garbage holds work back while the collector is behind.
type garbage struct {
	behind func() bool

	mu       sync.Mutex
	unlooked int64
}

// AwaitCollector is called before work of some cost is read or decoded. It waits while the heap is past its limit.
func (c *Controller) AwaitCollector(cost Cost) {
	g := &c.garbage
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unlooked += cost.Calls*callGarbage + cost.Rows*rowGarbage + cost.Bytes; g.unlooked < lookBytes {
		return
	}
	g.unlooked = 0
	for began := time.Now(); g.behind() && time.Since(began) < longestCycle; time.Sleep(cyclePoll) {
		collectorAwaited.Hit()
	}
}

func collectorBehind() bool {
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	limit, used, goal, objects := value(0), value(1)-value(2), value(3), value(4)
	return used > limit && objects > goal+limit/overshootShare
}
