// Package pace lets the batches of a busy queue grow, without making a quiet one wait.
package pace

import (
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
// large as the last, or leave a gap of a fixed length. Neither helps callers that wait for each answer: see [Gaps].
type Pacer struct {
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
	p := &Pacer{limit: limit, full: fullBatch, queued: make(chan struct{}, 1), ripe: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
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
// It reports whether the whole time has passed, and something has come meanwhile.
func (p *Pacer) Hold(until <-chan struct{}) bool {
	left := p.limit - time.Since(p.lastSent)
	if left <= 0 {
		return false
	}
	p.timer.Reset(left)
	defer p.timer.Stop()
	select {
	case <-p.ripe:
	case <-until:
	case <-p.timer.C:
		return len(p.queued) > 0
	}
	return false
}

// Pause lets the queue grow for about a gap after the last batch, unless it fills up. It reports whether
// anything came meanwhile, and the whole time has passed.
//
// Gaps end at their multiples on the wall clock. So a late timer does not lengthen the next one, and the batches of
// many senders find their receiver awake.
func (p *Pacer) Pause(gap time.Duration) bool {
	p.fill.Store(int64(p.full))
	defer p.fill.Store(0)
	p.timer.Reset(min(time.Until(p.lastSent.Add(gap/4).Truncate(gap).Add(gap)), gap+gap/4))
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
