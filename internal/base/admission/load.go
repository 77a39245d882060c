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
	// base is what they take. More than a few raise it up to calm at most.
	base, calm time.Duration
}

// creepPeriods is about how long that takes, which is longer than the start of an overload.
const creepPeriods = 100

var targets = [queues]target{
	Batches: {least: 5 * time.Millisecond, factor: 2, few: 2},
	Commits: {least: 20 * time.Millisecond, factor: 3, few: 16, calm: 20 * time.Millisecond},
}

// sample is what a queue did in one period.
type sample struct {
	served, pending int64
	// typical is the geometric mean of the times taken, which a few long waits for locks hardly move.
	typical time.Duration
}

func (t *target) queued(s sample, period time.Duration) bool {
	return max(float64(s.pending), float64(s.served)*float64(s.typical)/float64(period)) > t.few
}

// learn moves the target. A slow disk, a long way to the replicas or a crowded machine also makes work late, and
// admitting less would not help. So a queue that has been cut down to a few learns what they take.
//
// Busy nodes also send and sync in rounds, which makes all commits slower without any queue. So while no sender is held back,
// the time creeps up to that of the quickest periods. It stops at calm, or it would follow a queue that grows slowly.
func (t *target) learn(s sample, period time.Duration, heldBack bool) {
	switch {
	case s.served == 0:
	case !t.queued(s, period) || s.typical < t.base:
		t.base += min(s.typical-t.base, t.base+t.least/time.Duration(t.factor)) / 4
	case !heldBack && t.base < t.calm:
		t.base += (min(s.typical, t.calm) - t.base) / creepPeriods
	}
}

// load returns the typical time as a share of the target, or of what is tolerated if that is more.
func (t *target) load(s sample, period, tolerated time.Duration) float64 {
	if !t.queued(s, period) {
		return 0
	}
	rate := float64(s.served) / float64(period)
	limit := float64(max(t.least, time.Duration(t.factor)*t.base, tolerated))
	// What has yet to finish may be stuck for its own reasons, so it only keeps the load from counting as low.
	expected := float64(s.pending) / (rate*limit + t.few)
	return max(float64(s.typical)/limit, min(expected, 1))
}

// meter gathers a queue's samples without a lock.
type meter struct {
	// period counts the samples taken. Work that has yet to leave is counted under the period in which it entered.
	period  atomic.Uint32
	pending [2 * recentPeriods]atomic.Int64
	// served has a count in its low countBits, and above them the sum of the times' logarithms.
	served atomic.Uint64
	_      [48]byte
}

const (
	// Work that has not left after recentPeriods waits for something else than its turn, such as a failover. It is no
	// longer counted as pending, or it would keep credit low for the work that can go on.
	recentPeriods = 8

	countBits = 26
	// A logarithm is in units of 1/logScale. It is read off the bits of a float, to within a few percent.
	logScale    = 16
	logShift    = 23 - 4
	logOfOne    = 127 * logScale
	periodLimit = 1<<countBits - 1
)

// enter returns the period, for leave.
func (m *meter) enter() uint32 {
	period := m.period.Load()
	m.pendingOf(period).Add(1)
	return period
}

func (m *meter) leave(entered uint32) {
	if m.period.Load()-entered < recentPeriods {
		m.pendingOf(entered).Add(-1)
	}
}

func (m *meter) pendingOf(period uint32) *atomic.Int64 {
	return &m.pending[period%uint32(len(m.pending))]
}

func (m *meter) add(took time.Duration) {
	log := math.Float32bits(float32(max(took, 1)))>>logShift - logOfOne
	m.served.Add(uint64(log)<<countBits | 1)
}

func (m *meter) take() sample {
	word := m.served.Swap(0)
	s := sample{served: int64(word & periodLimit)}
	period := m.period.Load()
	for age := range uint32(recentPeriods) {
		s.pending += m.pendingOf(period - age).Load()
	}
	m.pendingOf(period + 1).Store(0)
	m.period.Store(period + 1)
	if s.served > 0 {
		s.typical = time.Duration(math.Exp2((float64(word>>countBits)/float64(s.served) + 1) / logScale))
	}
	return s
}
