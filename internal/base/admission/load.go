package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// Queue is a place where clients' work waits for the node. How late work leaves them is the node's load.
type Queue uint8

const (
	// Batches wait for cores and for reads from the disk, from their arrival until all their requests have begun.
	Batches Queue = iota
	// Commits wait for the log and for the other replicas.
	Commits

	queues
)

// target says when a queue's work is late.
type target struct {
	// Work is late if it takes longer than least, and over factor times as long as it takes without a queue.
	least  time.Duration
	factor int64
	// No more than few at once are no queue, however long they take.
	few float64
	// base is what they take.
	base time.Duration
}

var targets = [queues]target{
	Batches: {least: 5 * time.Millisecond, factor: 2, few: 2},
	Commits: {least: 20 * time.Millisecond, factor: 3, few: 16},
}

// sample is what a queue did in one period.
type sample struct {
	served, pending int64
	// typical is the geometric mean of the times taken, which a few long waits for locks hardly move.
	typical time.Duration
}

// load returns the typical time as a share of the target. A slow disk, a long way to the replicas or a crowded
// machine also makes work late, and admitting less would not help. So a queue that has been cut down to a few
// learns what they take, and its target moves.
func (t *target) load(s sample, period time.Duration) float64 {
	rate := float64(s.served) / float64(period)
	queued := max(float64(s.pending), rate*float64(s.typical)) > t.few
	if s.served > 0 && (!queued || s.typical < t.base) {
		t.base += min(s.typical-t.base, t.base+t.least/time.Duration(t.factor)) / 4
	}
	if !queued {
		return 0
	}
	limit := float64(max(t.least, time.Duration(t.factor)*t.base))
	// What has yet to finish may be stuck for its own reasons, so it only keeps the load from counting as low.
	expected := float64(s.pending) / (rate*limit + t.few)
	return max(float64(s.typical)/limit, min(expected, 1))
}

// meter gathers a queue's samples without a lock.
type meter struct {
	pending atomic.Int64
	// served has a count in its low countBits, and above them the sum of the times' logarithms.
	served atomic.Uint64
	_      [48]byte
}

const (
	countBits = 26
	// A logarithm is in units of 1/logScale. It is read off the bits of a float, to within a few percent.
	logScale    = 16
	logShift    = 23 - 4
	logOfOne    = 127 * logScale
	periodLimit = 1<<countBits - 1
)

func (m *meter) add(took time.Duration) {
	log := math.Float32bits(float32(max(took, 1)))>>logShift - logOfOne
	m.served.Add(uint64(log)<<countBits | 1)
}

func (m *meter) take() sample {
	word := m.served.Swap(0)
	s := sample{served: int64(word & periodLimit), pending: m.pending.Load()}
	if s.served > 0 {
		s.typical = time.Duration(math.Exp2((float64(word>>countBits)/float64(s.served) + 1) / logScale))
	}
	return s
}
