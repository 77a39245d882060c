package cores

import "runtime/metrics"

const (
	// Marking less than largeScan is over before it makes a transaction late, even on two threads.
	largeScan = 32 << 20
	// Go begins a collection once 95% of the room for garbage is used, unless the process allocates very fast.
	dueShare = 0.85
)

// heap is the collector's state, in bytes.
type heap struct{ live, used, goal, scanned uint64 }

func readHeap(samples *[4]metrics.Sample) heap {
	*samples = [...]metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/scan/heap:bytes"},
	}
	metrics.Read(samples[:])
	return heap{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// marking tells when a long collection is about to begin. Threads cannot be added during one, so
// the process adds them first, and then begins it itself.
type marking struct {
	// marked is the heap as it was first seen after the last collection. From then on, scanned also counts garbage.
	marked heap
}

func (m *marking) due(now heap) bool {
	if now.live != m.marked.live {
		m.marked = now
		return false
	}
	// Garbage counts as used until it has been swept, so the heap must have grown since it was smallest.
	m.marked.used = min(m.marked.used, now.used)
	due := float64(now.live) + dueShare*(float64(now.goal)-float64(now.live))
	return m.marked.scanned >= largeScan && float64(m.marked.used) < due && due <= float64(now.used)
}
