package admission

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

const stepCalls = 30_000

// crowded is the i-th step of a program that is behind, and starts a goroutine for each call.
func crowded(i int) processStep {
	return processStep{processCounts{calls: stepCalls, created: stepCalls}, true, 20_000 + 3000*i, 10_000 + 3000*i}
}

// serving is a process that has long kept up with half of that.
func serving() *swamp {
	var s swamp
	for range 20 {
		s.step(processStep{processCounts: processCounts{calls: stepCalls / 2, created: stepCalls / 2}})
	}
	return &s
}

func TestOnlyALoadThatNothingBoundsSwampsAProcess(t *testing.T) {
	const never = 100
	stepsUntilSwamped := func(s *swamp, change func(i int, step *processStep)) (steps int) {
		for ; steps < never && !s.swamped; steps++ {
			step := crowded(steps)
			change(steps, &step)
			s.step(step)
		}
		return steps
	}
	same := func(int, *processStep) {}
	assert.Equal(t, swampSteps, stepsUntilSwamped(serving(), same))
	assert.Equal(t, swampSteps, stepsUntilSwamped(serving(), func(i int, s *processStep) { *s = crowded(20 - i) }), "a pause's backlog goes too slowly")
	assert.Equal(t, largestBurst/stepCalls+1, stepsUntilSwamped(new(swamp), same), "a burst")
	for name, change := range map[string]func(int, *processStep){
		"workers":           func(_ int, s *processStep) { s.created = 10 },
		"a semaphore":       func(i int, s *processStep) { s.goroutines, s.runnable = 50_000+i%7, 40_000 },
		"its own slow work": func(_ int, s *processStep) { s.runnable = 1000 },
		"it catches up":     func(i int, s *processStep) { s.behind = i%swampSteps != 0 },
	} {
		assert.Equal(t, never, stepsUntilSwamped(serving(), change), name)
	}
}

func TestProcessIsSwampedOnlyWhileThatHelps(t *testing.T) {
	stays := func(counts processCounts) bool {
		s := swamp{swamped: true}
		s.step(processStep{processCounts: counts})
		return s.swamped
	}
	assert.True(t, stays(processCounts{calls: 900, created: 900, failed: 300}))
	assert.False(t, stays(processCounts{calls: 900, created: 900, failed: 30}))
	assert.False(t, stays(processCounts{calls: 900, created: 9, failed: 800}), "callers come straight back")
	assert.False(t, stays(processCounts{}))

	s := swamp{swamped: true}
	s.step(processStep{behind: true})
	assert.True(t, s.swamped, "a collection has held everything up")
}

func TestSwampedProcessIsStrictOnlyIfThatShortensItsLaps(t *testing.T) {
	s := swamp{swamped: true}
	step := processStep{processCounts: processCounts{calls: 900, created: 900, failed: 800}, behind: true}
	for range strictSteps {
		require.Equal(t, strict, s.allowance())
		s.step(step)
	}
	require.Equal(t, lenient, s.allowance())
	step.behind = false
	for range 2 * strictSteps {
		s.step(step)
		require.Equal(t, strict, s.allowance())
	}
}

func TestSwampedProcessFailsOnlyTheEndOfALongLap(t *testing.T) {
	var p Door
	p.lapBegan.Store(new(time.Now().Add(-time.Minute)))
	require.True(t, p.Admit(), "it is only behind")
	p.swamped.Store(true)
	p.due.Store(1)
	require.True(t, p.Admit())
	require.False(t, p.Admit())
	p.endLap()
	require.True(t, p.Admit())
}

func TestStarterKeepsTheRunQueueShort(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := NewStarter()
	var all sync.WaitGroup
	var unstarted atomic.Int64
	for range 5000 {
		all.Add(1)
		require.LessOrEqual(t, unstarted.Add(1), int64(2*startsPerLap))
		require.True(t, s.Go(t.Context(), func(ctx context.Context) {
			defer all.Done()
			unstarted.Add(-1)
			assert.True(t, IsPaced(ctx))
		}))
	}
	all.Wait()
}

func TestStarterHasCallersTakeTurnsOnlyAtItsLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := NewStarter()
		s.turn <- struct{}{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.True(t, s.Go(ctx, func(context.Context) {}))
		s.unstarted.Add(s.limit)
		require.False(t, s.Go(ctx, func(context.Context) { t.Error("it has run") }))
		require.Empty(t, s.running)
	})
}

func TestStarterLeavesNoneOfManyCallersWaiting(t *testing.T) {
	const callers, each = 16, 500
	s := NewStarter()
	s.limit = 2
	var all sync.WaitGroup
	all.Add(callers * each)
	for range callers {
		all.Go(func() {
			for range each {
				assert.True(t, s.Go(t.Context(), func(context.Context) { all.Done() }))
				assert.LessOrEqual(t, s.unstarted.Load(), s.limit+callers)
			}
		})
	}
	all.Wait()
}

func TestFullStarterWaitsForAPlaceOrItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, finish := NewStarter(), make(chan struct{})
		defer close(finish)
		s.running = make(chan struct{}, 3)
		start := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return s.Go(ctx, func(context.Context) {
				<-finish
				runtime.Goexit()
			})
		}
		require.Equal(t, []bool{true, true, true, false}, []bool{start(), start(), start(), start()})
		time.AfterFunc(time.Second/2, func() { finish <- struct{}{} })
		require.Equal(t, []bool{true, false}, []bool{start(), start()})
	})
}
