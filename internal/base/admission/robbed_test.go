package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// robbedModel is a node with a backlog, whose answers are held up half of the time, in spells of some mean length.
func robbedModel(spell time.Duration) *model {
	const share = 0.5
	m := newModel(16, 4*time.Millisecond)
	m.stage = Paced
	m.run(2*time.Second, 6)
	lasting := func(mean float64) time.Duration { return time.Duration(m.rand.ExpFloat64() * mean) }
	var begins, ends time.Duration
	m.held = func() bool {
		if m.now >= ends {
			begins = m.now + lasting(float64(spell)*(1-share)/share)
			ends = begins + lasting(float64(spell))
		}
		return m.now >= begins
	}
	m.timerLate = func() time.Duration {
		if m.rand.Float64() < share/2 {
			return lasting(float64(spell))
		}
		return 0
	}
	m.delay = 10 * time.Millisecond
	for i := range 400_000 {
		m.call(m.senders[i%len(m.senders)], Paced)
	}
	return m
}

// The spells only delay answers, so the node could serve all that it ever can.
func TestBacklogIsServedQuicklyThoughAnswersComeInSpells(t *testing.T) {
	for _, spell := range []time.Duration{60 * time.Millisecond, 120 * time.Millisecond} {
		m := robbedModel(spell)
		m.run(5*time.Second, 0)
		assert.Greater(t, m.run(30*time.Second, 0).served, 30_000*capacity*7/10, spell)
	}
}

func TestCutAfterAStallStartsFromTheCreditThatWasInUse(t *testing.T) {
	r := newRegulator(100)
	r.endPeriod(period, [queues]sample{Commits: {served: 100, pending: 100, typical: 10 * time.Millisecond}}, Weights{Writes: 100})
	r.endPeriod(period, [queues]sample{Commits: {served: 5, pending: 100, typical: 300 * time.Millisecond}}, Weights{})
	assert.InDelta(t, 85, r.lanes[Writes].calls, 10)
}
