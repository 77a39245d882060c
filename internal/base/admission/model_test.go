package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const capacity = 10

// model is senders and one node, a millisecond at a time. The node serves capacity calls in each, in order of
// arrival, and answers after delay more.
type model struct {
	rand            *rand.Rand
	now             time.Duration
	delay           time.Duration
	regulator       regulator
	meter           meter
	busiest         int
	senders         []*sender
	queue, answered []*call
	// again makes each caller call again as soon as it has its answer.
	again bool
	back  []*sender // a failed caller comes back at the next tick
	count tally
	// stage is that of the calls that run makes.
	stage Stage
	// The regulator's timer was set at began, and runs late. timerLate, if set, says how late it runs each time.
	began, late time.Duration
	timerLate   func() time.Duration
	// held, if set, is asked in each millisecond whether the node's answers wait, as for followers that do not run.
	held func() bool
	// worked counts the calls that have been served since the timer was set.
	worked int
}

type sender struct {
	*Window[*call]
	Backlog
}

type call struct {
	from                *sender
	made, sent, answers time.Duration
	entered             uint32
}

func (*call) Gone() bool { return false }

type tally struct {
	served, timely, failed, mostWaiting int
	longest                             time.Duration
}

func newModel(senders int, delay time.Duration) *model {
	m := &model{rand: rand.New(rand.NewPCG(1, 2)), delay: delay, regulator: newRegulator(1024)}
	m.regulator.addSenders(senders)
	m.regulator.idle = func() float64 { return 1 - float64(m.worked)/float64(capacity*(m.now-m.began)/time.Millisecond) }
	for range senders {
		m.senders = append(m.senders, &sender{Window: NewWindow[*call](m.regulator.credits()[Writes], func() time.Duration { return m.now })})
	}
	return m
}

func (m *model) call(from *sender, stage Stage) {
	c := &call{from: from, made: m.now}
	switch from.Offer(c, 1, stage) {
	case Send:
		m.send(c)
	case Shed:
		m.fail(c)
	}
}

func (m *model) fail(c *call) {
	m.count.failed++
	if m.again {
		m.back = append(m.back, c.from)
	}
}

func (m *model) send(c *call) {
	c.sent, m.queue, m.busiest = m.now, append(m.queue, c), max(m.busiest, c.from.InFlight())
	c.entered = m.meter.enter()
}

// run makes perMilli calls in each millisecond, each from any sender, and returns what came of that time.
func (m *model) run(d time.Duration, perMilli int) tally {
	m.count = tally{}
	for range d / time.Millisecond {
		m.now += time.Millisecond
		for range perMilli {
			m.call(m.senders[m.rand.IntN(len(m.senders))], m.stage)
		}
		for range min(capacity, len(m.queue)) {
			m.worked++
			m.queue[0].answers = m.now + m.delay
			m.answered, m.queue = append(m.answered, m.queue[0]), m.queue[1:]
		}
		if m.held == nil || !m.held() {
			m.answer()
		}
		m.tick()
	}
	return m.count
}

func (m *model) answer() {
	var back []*sender
	for ; len(m.answered) > 0 && m.answered[0].answers <= m.now; m.answered = m.answered[1:] {
		c := m.answered[0]
		back = append(back, c.from)
		m.meter.leave(c.entered)
		m.meter.add(m.now - c.sent)
		c.from.Release(1)
		c.from.Grant(m.regulator.credits()[Writes])
		m.count.served, m.count.longest = m.count.served+1, max(m.count.longest, m.now-c.made)
		if m.now-c.made <= 50*time.Millisecond {
			m.count.timely++
		}
	}
	for _, s := range m.senders {
		for c, ok := s.Next(); ok; c, ok = s.Next() {
			m.send(c)
		}
	}
	for _, s := range back {
		if m.again {
			m.call(s, Fresh)
		}
	}
}

func (m *model) tick() {
	if passed := m.now - m.began; passed >= period+m.late {
		m.regulator.endPeriod(passed, [queues]sample{Commits: m.meter.take()}, Weights{Writes: int32(m.busiest)})
		if m.busiest, m.worked, m.began = 0, 0, m.now; m.timerLate != nil {
			m.late = m.timerLate()
		}
	}
	if m.now%(100*time.Millisecond) != 0 {
		return
	}
	waiting := 0
	for _, s := range m.senders {
		shed, flow := s.Window.Tick(s.Order())
		s.Backlog.Tick(m.now, flow)
		waiting += flow.Waiting
		for _, c := range shed {
			m.fail(c)
		}
	}
	m.count.mostWaiting = max(m.count.mostWaiting, waiting)
	back := m.back
	m.back = nil
	for _, s := range back {
		m.call(s, Fresh)
	}
}

func TestThreeTimesTheLoadIsServedInTimeAndLeavesNoTrace(t *testing.T) {
	for _, senders := range []int{1, 10, 200} {
		m := newModel(senders, 4*time.Millisecond)
		before := m.run(2*time.Second, 6)
		assert.Equal(t, before.served, before.timely, senders)
		m.run(4*time.Second, 30)
		during := m.run(10*time.Second, 30)
		assert.Greater(t, during.timely, 85_000, senders)
		assert.Less(t, during.mostWaiting, 1000, senders)
		m.run(time.Second, 6)
		after := m.run(2*time.Second, 6)
		assert.Zero(t, after.failed, senders)
		assert.InDelta(t, 12_000, after.timely, 100, senders)
	}
}

func TestCallersThatWaitForTheirAnswersOnlySlowDown(t *testing.T) {
	for _, senders := range []int{1, 16} {
		m := newModel(senders, 4*time.Millisecond)
		m.again = true
		failed := m.run(time.Millisecond, 20_000).failed + m.run(20*time.Second, 0).failed
		settled := m.run(10*time.Second, 0)
		assert.Zero(t, failed+settled.failed)
		assert.Greater(t, settled.served, 95_000)
		assert.Less(t, settled.longest, 2500*time.Millisecond, "20,000 callers take 2 s in turn")
	}
}

func TestCallersThatComeStraightBackDoNotKeepSheddingGoing(t *testing.T) {
	m := newModel(1, 4*time.Millisecond)
	m.again = true
	require.NotZero(t, m.run(4*time.Second, 2).failed, "a number of callers that keeps growing is overload")
	m.run(35*time.Second, 0)
	require.Zero(t, m.run(10*time.Second, 0).failed)
}

func TestBacklogOfAnOutageFailsNoCallAndDelaysNoLaterOne(t *testing.T) {
	m := newModel(20, 4*time.Millisecond)
	const backlog = 60_000
	for i := range backlog {
		m.call(m.senders[i%len(m.senders)], Retried)
	}
	failed := m.run(2*time.Second, 6).failed
	later := m.run(5*time.Second, 6)
	assert.Greater(t, later.timely, 30_000*9/10)
	assert.Greater(t, later.mostWaiting, backlog/2)
	assert.Zero(t, failed+later.failed+m.run(10*time.Second, 6).failed)
	assert.Zero(t, m.run(time.Second, 6).mostWaiting)
}

func TestSlownessThatIsNoQueueCostsNoThroughputForLong(t *testing.T) {
	m := newModel(10, 2*time.Millisecond)
	m.run(2*time.Second, 6)
	m.delay = 80 * time.Millisecond
	m.run(5*time.Second, 6)
	slow := m.run(5*time.Second, 6)
	assert.Zero(t, slow.failed)
	assert.GreaterOrEqual(t, slow.served, 29_900)
}

func TestBegunWorkGoesFirstAndIsNeverShed(t *testing.T) {
	var now time.Duration
	w := NewWindow[*call](OneCall, func() time.Duration { return now })
	fresh, begun := &call{}, &call{}
	require.Equal(t, Send, w.Offer(&call{}, 1, Fresh))
	require.Equal(t, Wait, w.Offer(fresh, 1, Fresh))
	for w.InFlight() < overdraft+overdraftCalls {
		require.Equal(t, Send, w.Offer(&call{}, 1, Begun))
	}
	require.Equal(t, Wait, w.Offer(begun, 1, Begun))
	require.Equal(t, Send, w.Offer(&call{}, 1, Urgent))

	now += standingAfter
	shed, _ := w.Tick(Shedding)
	require.Len(t, shed, 1)
	require.Same(t, fresh, shed[0])
	require.Equal(t, Shed, w.Offer(&call{}, 1, Fresh))
	w.Release(2)
	next, _ := w.Next()
	require.Same(t, begun, next)
}

func TestTypicalTimeIsTheGeometricMean(t *testing.T) {
	var m meter
	for _, took := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond} {
		m.add(took)
	}
	require.InEpsilon(t, float64(10*time.Millisecond), float64(m.take().typical), 0.05)
}
