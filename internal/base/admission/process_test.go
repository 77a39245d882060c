package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProcessThatIsBehindKeepsNewCallsInTheirWindows(t *testing.T) {
	var p Process
	w := NewWindow[*call](MaxCredit, func() time.Duration { return 0 })
	w.Within(&p)
	require.Equal(t, Send, w.Offer(&call{}, 1, Fresh))
	require.False(t, w.Ask())

	p.note(time.Now().Add(-behindFrom))
	for range 3 {
		require.Equal(t, Wait, w.Offer(&call{}, 1, Fresh))
	}
	require.Equal(t, Send, w.Offer(&call{}, 1, Begun))
	require.True(t, w.Ask())
	require.False(t, w.Ask(), "once is enough")
	w.Admitted(2)
	for _, want := range []bool{true, true, false} {
		_, ok := w.Next()
		require.Equal(t, want, ok)
	}

	// A window that sheds has no queue, but must still ask, or it would fail every call.
	require.True(t, w.Ask())
	w.Admitted(1)
	w.Next()
	require.Zero(t, w.Waiting())
	require.True(t, w.Ask())

	p.behindAt.Add(-int64(2 * behindFor))
	p.note(time.Now())
	require.Equal(t, Send, w.Offer(&call{}, 1, Fresh))
}

func TestAdmittedCallsKeepTheRunQueueShort(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const calls, steps = 5000, 4
	var p Process
	var all sync.WaitGroup
	var running, most atomic.Int64
	for left := calls; left > 0; {
		p.Admit(func(admitted int) {
			for range min(admitted, left) {
				left--
				most.Store(max(most.Load(), running.Add(1)))
				all.Go(func() {
					defer running.Add(-1)
					for range steps {
						runtime.Gosched()
					}
				})
			}
		})
	}
	all.Wait()
	assert.Less(t, most.Load(), int64(calls/5))
}

func TestLongLapsAdmitMoreCallsButCannotFeedThemselves(t *testing.T) {
	assert.Equal(t, 2*callsPerLap, lapCalls(0, 2))
	assert.Equal(t, 20*callsPerLap, lapCalls(100*shortLap, 2))
}

func TestSenderThatIsTooFarBehindToSendOrTickShedsInTime(t *testing.T) {
	order := func(flow Flow) Order {
		var b Backlog
		for now := time.Duration(0); now <= steps*stepTime; now += stepTime {
			b.Tick(now, flow)
		}
		return b.Order()
	}
	assert.Equal(t, Shedding, order(Flow{Added: 50, HeldBack: true}))
	assert.Equal(t, NewestFirst, order(Flow{Added: 50}), "its node is away")
}

func TestProcessThatShedsParksOnlyAFewCalls(t *testing.T) {
	var now time.Duration
	w, behind := NewWindow[numberedCall](MaxCredit, func() time.Duration { return now }), new(Process)
	behind.behind.Store(true)
	w.Within(behind)
	burst := func() int {
		for range 10_000 {
			w.Offer(0, 1, Fresh)
		}
		return w.Waiting()
	}
	assert.Equal(t, 10_000, burst(), "a burst alone fails no call")
	now += standingAfter
	w.Tick(Shedding)
	assert.Equal(t, maxWhileShedding, burst())
}

type leavingCall struct{ gone *bool }

func (c leavingCall) Gone() bool { return *c.gone }

// The backlog neither grows nor shrinks, but only because the oldest calls run out as fast as new ones come.
func TestProcessDropsABacklogWhoseCallsRunOut(t *testing.T) {
	order := func(left bool, credit Credit) Order {
		var b Backlog
		w, behind := NewWindow[leavingCall](credit, func() time.Duration { return 0 }), new(Process)
		behind.behind.Store(true)
		w.Within(behind)
		w.Try(1, Urgent)
		gone := new(bool)
		for range 2 * largeBacklog {
			w.Offer(leavingCall{gone}, 1, Fresh)
		}
		w.Offer(leavingCall{new(bool)}, 1, Fresh)
		*gone = left
		w.Next()
		_, flow := w.Tick(b.Order())
		assert.True(t, w.Ask())
		_, more := w.Tick(b.Order())
		b.Tick(stepTime, flow.Plus(more))
		return b.Order()
	}
	assert.Equal(t, Shedding, order(true, MaxCredit))
	assert.Equal(t, NewestFirst, order(false, MaxCredit))
	assert.Equal(t, NewestFirst, order(true, OneCall), "it is the node that they wait for")
}

func TestFailoverExcusesNoBacklogThatSwampsItsProcess(t *testing.T) {
	crowd := crowdPerCore * runtime.GOMAXPROCS(0)
	order := func(waiting int, heldBack bool) Order {
		var b Backlog
		b.NoteFailover()
		for now := time.Duration(0); now <= steps*stepTime; now += stepTime {
			b.Tick(now, Flow{Added: 10_000, Sent: 100, Waiting: waiting, HeldBack: heldBack})
		}
		return b.Order()
	}
	assert.Equal(t, Shedding, order(crowd+1, true))
	assert.Equal(t, NewestFirst, order(crowd, true))
	assert.Equal(t, NewestFirst, order(crowd+1, false), "the process keeps up")
}
