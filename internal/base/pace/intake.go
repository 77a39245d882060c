package pace

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	intakeGap = 2 * time.Millisecond
	// Below intakeRate calls a second, too few would share a gap to pay for the wait.
	intakeRate = 10_000
	// A rate is measured over trialTime at least.
	trialTime = 25 * time.Millisecond
	// Gaps go on while calls come at steadyShare of their rate without gaps, which is measured anew after spellTime.
	steadyShare, spellTime = 0.85, 2 * time.Second
)

// Intake leaves gaps between the reads of a busy connection whose sender does not, so that its calls are served together.
//
// It has the aim of [Gaps], but a reader that sleeps cannot see when calls arrive. So it finds callers that wait for each answer
// by trial: they slow down. The zero value is ready, and leaves no gaps until it is told of calls.
type Intake struct {
	calls atomic.Int64

	mu sync.Mutex
	// awaited counts the calls that others wait for. There are no gaps while there is one, but only until hurryUntil.
	awaited    int
	hurryUntil time.Time
	gap        *time.Timer

	// The rest belongs to the reader. calls have come since began.
	began time.Time
	// free is their rate before the present spell of gaps, or zero outside one.
	free      float64
	rest      time.Duration
	restUntil time.Time
}

// Count is told of the calls that were read. Any goroutine may call it.
func (in *Intake) Count(calls int) { in.calls.Add(int64(calls)) }

// Await ends the present gap, and leaves none until Arrived. It is for a call whose sender has a lock that others queue for:
// each of them would otherwise wait out a gap for everyone before it. A sender that takes longer than a gap gains little, and is not waited for.
func (in *Intake) Await() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.awaited, in.hurryUntil = in.awaited+1, time.Now().Add(intakeGap)
	if in.gap != nil {
		in.gap.Reset(0)
	}
}

// Arrived must follow each Await, even if the call never comes.
func (in *Intake) Arrived() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.awaited--
}

// beginGap returns what tells of its end, or nil if there is to be none.
func (in *Intake) beginGap(now time.Time) <-chan time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch left := now.Truncate(intakeGap).Add(intakeGap).Sub(now); {
	case in.awaited > 0 && now.Before(in.hurryUntil):
		return nil
	case in.gap == nil:
		in.gap = time.NewTimer(left)
	default:
		in.gap.Reset(left)
	}
	return in.gap.C
}

// Wait returns when a reader that has taken all there was should read again. Gaps end together, as in [Pacer.Pause].
func (in *Intake) Wait() {
	if in.free == 0 && in.calls.Load() == 0 {
		return
	}
	now := time.Now()
	if in.free > 0 {
		if end := in.beginGap(now); end != nil {
			<-end
		}
	}
	// By the end of a gap, what was read before it has been counted.
	in.judge(now)
}

func (in *Intake) judge(now time.Time) {
	took := now.Sub(in.began)
	if took < trialTime {
		return
	}
	switch rate := float64(in.calls.Load()) / took.Seconds(); {
	case in.free == 0:
		if rate >= intakeRate && !now.Before(in.restUntil) {
			in.free = rate
		}
	case rate < steadyShare*in.free:
		in.rest = min(max(2*in.rest, trialTime), longestRest)
		in.free, in.restUntil = 0, now.Add(in.rest)
	case took < spellTime:
		return
	default:
		in.free, in.rest = 0, 0
	}
	in.began = now
	in.calls.Store(0)
}
