package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// As behind a follower that is catching up, or on a disk that others use.
func TestCommitsThatAreLateByFitsHoldNoCallBack(t *testing.T) {
	m := newModel(16, 4*time.Millisecond)
	m.run(2*time.Second, 6)
	for range 10 {
		for _, m.delay = range []time.Duration{150 * time.Millisecond, 60 * time.Millisecond, 4 * time.Millisecond} {
			got := m.run(500*time.Millisecond, 6)
			assert.Zero(t, got.failed)
			assert.Less(t, got.longest, 300*time.Millisecond)
		}
	}
}

func TestBacklogDrainsAtFullSpeedThoughCommitsAreLate(t *testing.T) {
	m := newModel(16, 4*time.Millisecond)
	m.run(2*time.Second, 6)
	m.delay = 100 * time.Millisecond
	for i := range 150_000 {
		m.call(m.senders[i%len(m.senders)], Retried)
	}
	for range 5 {
		assert.Greater(t, m.run(2*time.Second, 0).served, 2000*capacity*3/4)
	}
}

func TestStuckCommitsDoNotKeepCreditLow(t *testing.T) {
	m := newModel(16, 4*time.Millisecond)
	m.regulator.lanes[Writes].calls = 1
	for range 5000 {
		m.meter.enter()
	}
	m.run(2*time.Second, 8)
	assert.InDelta(t, 8000, m.run(time.Second, 8).timely, 100)
}

func TestFailoversPutOffSheddingButNotForEver(t *testing.T) {
	shedsAfter := func(failingOver time.Duration) (passed time.Duration) {
		var b Backlog
		for waiting := 0; b.Order() != Shedding && passed < time.Minute; passed += 100 * time.Millisecond {
			if passed < failingOver {
				b.NoteFailover()
			}
			waiting += 100
			b.Tick(passed+100*time.Millisecond, Flow{Added: 200, Taken: 100, Sent: 100, Waiting: waiting})
		}
		return passed
	}
	assert.Equal(t, 2*time.Second, shedsAfter(0))
	assert.Equal(t, 12*time.Second, shedsAfter(2*time.Second))
	assert.Equal(t, 30500*time.Millisecond, shedsAfter(time.Hour))
}

func TestNodeThatIsShortOfCoresToleratesNoLateCommits(t *testing.T) {
	// The senders use all their credit. The timer is on time for a second, and then as late as given.
	cuts := func(timerLate ...time.Duration) (cut bool) {
		r := newRegulator(100)
		for _, late := range append(make([]time.Duration, time.Second/period), timerLate...) {
			r.lanes[Writes].calls = 100
			r.endPeriod(period+late, [queues]sample{Commits: {served: 100, pending: 200, typical: 50 * time.Millisecond}}, Weights{Writes: 100})
			cut = cut || r.lanes[Writes].calls < 100
		}
		return cut
	}
	const late = 10 * time.Millisecond
	assert.True(t, cuts(late, late, late, late))
	assert.False(t, cuts(0, 0, 0, 0))
	assert.False(t, cuts(0, 10*late, 0, 0), "one stall")
}

func TestFailoversBacklogStaysBehindLaterCallsWhileItHardlyShrinks(t *testing.T) {
	var b Backlog
	b.NoteFailover()
	b.Tick(stepTime, Flow{Added: 1000, Waiting: 1000})
	for step := range time.Duration(graceSteps - 1) {
		b.Tick((step+2)*stepTime, Flow{Added: 100, Taken: 100, Sent: 100, Waiting: 1000})
		assert.Equal(t, NewestFirst, b.Order())
	}
}
