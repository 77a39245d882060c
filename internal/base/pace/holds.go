package pace

import "time"

const (
	// A rate is taken over so many calls, which leaves it within a twentieth, and over several holds.
	rateCalls                     = 512
	shortestSample, longestSample = 16 * time.Millisecond, 100 * time.Millisecond
	// Callers wait for their answers if they come this much faster without holds.
	waitersGain = 1.25
	// A sample says nothing of holds unless they took one part in heldShare of it.
	heldShare = 4
	// After a trial come restSamples without one. The next is due once the rate has changed by waitersGain, or after verdictTime.
	restSamples = 8
)

// Holds decides whether a queue should hold each batch until it is as large as the last.
//
// Independent arrivals come no less often for that. Callers that wait for their answers fall into step, and all go at the
// pace of the slowest. Their batches fill just as a crowd's do, so only the rate shows them: Holds tries the other way for a
// moment now and then. A load may rise or stall by itself, so it takes two trials in a row to change the verdict.
//
// The zero value holds. It is not safe for concurrent use. Times are monotonic.
type Holds struct {
	callersWait bool
	// trying says that the present sample goes against the verdict, and doubted that the last trial did not bear that out.
	trying, doubted bool
	// usual is the sample before the last trial, which ended at tried, with rest samples to go before another.
	present, usual sample
	tried          time.Duration
	rest           int
}

type sample struct {
	began, took, held time.Duration
	calls             int
}

func (s sample) rate() float64 { return float64(s.calls) / s.took.Seconds() }
func (s sample) wasHeld() bool { return heldShare*s.held >= s.took }

func (s sample) complete() bool {
	return s.took >= longestSample || s.took >= shortestSample && s.calls >= rateCalls
}

func (s sample) outruns(other sample) bool { return s.rate() >= waitersGain*other.rate() }

// Worthwhile reports whether the next batch may be held.
func (h *Holds) Worthwhile() bool { return h.callersWait == h.trying }

// CallersWait returns the verdict.
func (h *Holds) CallersWait() bool { return h.callersWait }

// Held is told how long each hold took.
func (h *Holds) Held(d time.Duration) { h.present.held += d }

// Sent is told of each batch.
func (h *Holds) Sent(now time.Duration, calls int) {
	h.present.calls, h.present.took = h.present.calls+calls, now-h.present.began
	last := h.present
	if !last.complete() {
		return
	}
	h.present = sample{began: now}
	switch {
	case h.trying:
		h.judge(last)
		h.trying, h.tried = false, now
	case h.rest > 0:
		h.rest--
	case !h.callersWait && !last.wasHeld():
		h.doubted = false
	case h.doubted || h.usual.calls == 0 || now-h.tried >= verdictTime || last.outruns(h.usual) || h.usual.outruns(last):
		h.trying, h.usual = true, last
	}
}

func (h *Holds) judge(trial sample) {
	with, without := h.usual, trial
	if h.callersWait {
		with, without = without, with
	}
	switch {
	case !with.wasHeld() || without.outruns(with) == h.callersWait:
		h.doubted, h.rest = false, restSamples
	case h.doubted:
		h.callersWait, h.usual = !h.callersWait, trial
		h.doubted, h.rest = false, restSamples
	default:
		h.doubted = true
	}
}
