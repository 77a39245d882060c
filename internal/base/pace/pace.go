// Package pace lets the batches of a busy queue grow, without making a quiet one wait.
package pace

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// Crowd is the size from which a batch shows that more will soon follow.
	Crowd = 8
	// A batch of this size waits no longer.
	fullBatch = 512
)

// Pacer tells the one goroutine that sends a queue when to send it.
//
// A packet costs as much as dozens of reads, so batches must grow with the load. The sender may hold a batch until it is as
// large as the last, or leave a gap of a fixed length. Neither helps callers that wait for each answer: see [Holds] and [Gaps].
type Pacer struct {
	// Phase is random, unless it is set before the first pause.
	Phase time.Duration

	queued chan struct{} // the queue is not empty
	ripe   chan struct{} // it should be held no longer
	fill   atomic.Int64  // the length at which it is ripe

	limit    time.Duration
	full     int
	timer    *time.Timer
	lastSent time.Time
}

// New returns a pacer that holds a batch for at most limit.
func New(limit time.Duration) *Pacer {
	p := &Pacer{
		Phase: rand.N(time.Second), limit: limit, full: fullBatch,
		queued: make(chan struct{}, 1), ripe: make(chan struct{}, 1), timer: time.NewTimer(time.Hour),
	}
	p.timer.Stop()
	return p
}

// Added is told the queue's length after each addition.
func (p *Pacer) Added(length int) {
	if length == 1 {
		Signal(p.queued)
	} else if int64(length) == p.fill.Load() {
		Signal(p.ripe)
	}
}

// Wait returns when the queue is not empty, or false once done is closed.
func (p *Pacer) Wait(done <-chan struct{}) bool {
	select {
	case <-p.queued:
		return true
	case <-done:
		return false
	}
}

// Hold waits until the queue is as long as the last batch, or until is ready, but only up to the pacer's limit after that batch.
// It returns how long it has waited.
func (p *Pacer) Hold(until <-chan struct{}) time.Duration {
	began := time.Now()
	left := p.limit - began.Sub(p.lastSent)
	if left <= 0 {
		return 0
	}
	p.timer.Reset(left)
	defer p.timer.Stop()
	select {
	case <-p.ripe:
	case <-until:
	case <-p.timer.C:
	}
	return time.Since(began)
}

// Pause lets the queue grow for about a gap after the last batch, unless it fills up. It reports whether
// anything came meanwhile, and the whole time has passed.
//
// Gaps end at their multiples on the wall clock. So a late timer does not lengthen the next one, and the batches of
// many senders find their receiver awake. If they are to be apart, each ends later by the pacer's phase.
func (p *Pacer) Pause(gap time.Duration, apart bool) bool {
	var phase time.Duration
	if apart {
		phase = p.Phase
	}
	p.fill.Store(int64(p.full))
	defer p.fill.Store(0)
	end := p.lastSent.Add(gap/4 - phase).Truncate(gap).Add(gap + phase)
	p.timer.Reset(min(time.Until(end), gap+gap/4))
	defer p.timer.Stop()
	select {
	case <-p.ripe:
		return false
	case <-p.timer.C:
		return len(p.queued) > 0
	}
}

// Taken is told how much the sender is about to take. It must then take all that has been added.
func (p *Pacer) Taken(length int) {
	drain(p.queued)
	drain(p.ripe)
	p.fill.Store(int64(min(length, p.full)))
	p.lastSent = time.Now()
}

// Share tells the pacer that its queue is sent as several batches, and gives it a new limit. Only the
// sender may call it.
func (p *Pacer) Share(batches int, limit time.Duration) {
	p.full, p.limit = max(batches, 1)*fullBatch, limit
}

// Signal leaves a token in a channel of capacity one, unless it has one.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func drain(c <-chan struct{}) {
	select {
	case <-c:
	default:
	}
}
