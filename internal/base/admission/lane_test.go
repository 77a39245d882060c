package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReadsAreCutOnlyForLateBatchesOrALackOfCores(t *testing.T) {
	lateCommits := [queues]sample{Commits: {served: 100, pending: 200, typical: 400 * time.Millisecond}}
	lateBatches := [queues]sample{Batches: {served: 100, pending: 200, typical: 20 * time.Millisecond}}
	for name, c := range map[string]struct {
		samples   [queues]sample
		timerLate time.Duration
		cut       [Lanes]bool
	}{
		"late commits":                 {lateCommits, 0, [Lanes]bool{Writes: true}},
		"late commits, short of cores": {lateCommits, longestStall, [Lanes]bool{Writes: true, Reads: true}},
		"only a late timer":            {[queues]sample{}, longestStall, [Lanes]bool{}},
		"late batches":                 {lateBatches, 0, [Lanes]bool{Writes: true, Reads: true}},
	} {
		r := newRegulator(100)
		for range 20 {
			r.endPeriod(period+c.timerLate, c.samples, Weights{100, 100})
		}
		credits := r.credits()
		assert.Equal(t, c.cut, [Lanes]bool{credits[0] < 100*OneCall, credits[1] < 100*OneCall}, name)
	}
}

// Bug 3000. Commits that have given their credit back stay pending, so the queue never shrinks to a few.
func TestCommitsThatWaitElsewhereLeaveSomeCredit(t *testing.T) {
	creditAfter := func(idle float64, batches sample) Credit {
		r := newRegulator(4096)
		r.addSenders(60)
		r.idle = func() float64 { return idle }
		for range 20 * time.Second / period {
			samples := [queues]sample{Batches: batches, Commits: {served: 20, pending: 300, typical: 240 * time.Millisecond}}
			r.endPeriod(period, samples, Weights{Writes: int32(r.lanes[Writes].calls) + 1})
		}
		return r.credits()[Writes]
	}
	assert.Equal(t, keptCalls*OneCall, creditAfter(0.2, sample{}))
	assert.Less(t, creditAfter(0, sample{}), OneCall, "no idle cores")
	assert.Less(t, creditAfter(0.2, sample{served: 100, pending: 200, typical: 20 * time.Millisecond}), OneCall, "late batches")
}

// Bug 3001. Credit stays at four times its use, so no sender counts as held back while the queue grows.
func TestLateTimerEndsTheToleranceAtOnceOnlyWithNoIdleCores(t *testing.T) {
	for idle, cut := range map[float64]bool{0: true, 0.2: false} {
		r := newRegulator(100)
		r.idle = func() float64 { return idle }
		for range 2 * time.Second / period {
			r.endPeriod(period+longestStall, [queues]sample{Commits: {served: 100, pending: 200, typical: 100 * time.Millisecond}}, Weights{Writes: int32(min(r.lanes[Writes].calls/4, 20))})
		}
		assert.Equal(t, cut, r.credits()[Writes] < 20*OneCall, idle)
	}
}
