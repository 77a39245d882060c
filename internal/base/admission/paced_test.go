package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// fleetModel is a node as a fleet showed it. Its commits take 4 ms while it is idle, and 18 once they go in rounds. Its host makes
// one in five of its timers late. The senders offer 70% of what it can do, and never fail a call.
func fleetModel() *model {
	m := newModel(32, 4*time.Millisecond)
	m.stage = Paced
	m.run(2*time.Second, 1)
	m.delay = 18 * time.Millisecond
	m.timerLate = func() time.Duration {
		if m.rand.IntN(5) == 0 {
			return 12 * time.Millisecond
		}
		return 0
	}
	m.run(10*time.Second, 7)
	return m
}

func TestCommitsThatGoInRoundsAreNoLoad(t *testing.T) {
	assert.Less(t, fleetModel().regulator.load, loadedFrom)
}

// Cold data doubled the commits' time, whatever the credit.
func TestSlowerCommitsAndALateTimerHoldNoCallBack(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Millisecond, 36 * time.Millisecond, 80 * time.Millisecond} {
		m := fleetModel()
		m.delay = delay
		assert.Equal(t, delay, m.run(20*time.Second, 7).longest)
	}
}

func TestBacklogDrainsThoughCommitsAreSlowerAndTheTimerLate(t *testing.T) {
	// What the node has to spare works it off in 10 s. Past their target, commits are still on trial now and then.
	for delay, within := range map[time.Duration]time.Duration{36 * time.Millisecond: 11 * time.Second, 80 * time.Millisecond: 40 * time.Second} {
		m := fleetModel()
		m.delay = delay
		for i := range 30_000 {
			m.call(m.senders[i%len(m.senders)], Paced)
		}
		m.run(within, 7)
		assert.Zero(t, m.run(time.Second, 7).mostWaiting, delay)
	}
}

func TestLoadThatCreepsUpIsStillCut(t *testing.T) {
	m := newModel(32, 4*time.Millisecond)
	m.stage = Paced
	m.run(2*time.Second, 6)
	for range 600 { // 1% too much
		m.run(90*time.Millisecond, capacity)
		m.run(10*time.Millisecond, capacity+1)
	}
	assert.Less(t, len(m.queue), 100*capacity, "a tenth of a second of work")
}
