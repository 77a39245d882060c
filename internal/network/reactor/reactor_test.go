package reactor

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func (r *Reactor) atRest() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.runners) == 0 && r.poller == nil
}

func TestTasksThatWakeEachOtherShareOneRunnerAndKeepTheirOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New()
		var order, runners []int
		var tasks []*Task
		for i := range 3 {
			tasks = append(tasks, r.NewTask(Requests, func() { order, runners = append(order, i), append(runners, len(r.runners)) }))
		}
		r.NewTask(Requests, func() {
			for _, i := range []int{2, 0, 2, 1, 0} {
				tasks[i].Wake()
			}
		}).Wake()
		synctest.Wait()
		require.Equal(t, []int{2, 0, 1}, order)
		require.Equal(t, []int{1, 1, 1}, runners)
		require.True(t, r.atRest())
	})
}

func TestNoWakeIsLostAndNoTaskRunsTwiceAtOnce(t *testing.T) {
	t.Parallel()
	const wakers, each = 4, 5000
	var asked, seen atomic.Int64
	runs := 0 // The race detector would see two at once.
	task := New().NewTask(Requests, func() {
		runs++
		seen.Store(asked.Load())
	})
	var all sync.WaitGroup
	for range wakers {
		all.Go(func() {
			for range each {
				asked.Add(1)
				task.Wake()
			}
		})
	}
	all.Wait()
	require.Eventually(t, func() bool { return seen.Load() == wakers*each }, time.Minute, time.Millisecond)
}

func TestTimerKeepsItsEarliestTimeUntilStopped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, began, ran := New(), time.Now(), make(chan time.Duration, 9)
		note := func() { ran <- time.Since(began) }
		early, stopped, late := r.NewTask(Requests, note), r.NewTask(Requests, note), r.NewTask(Requests, note)
		late.WakeAfter(time.Second)
		stopped.WakeAfter(time.Millisecond)
		for _, wait := range []time.Duration{5, 3, 4} {
			early.WakeAfter(wait * time.Millisecond)
		}
		stopped.StopTimer()
		time.Sleep(time.Minute)
		require.Equal(t, []time.Duration{3 * time.Millisecond, time.Second}, []time.Duration{<-ran, <-ran})
		require.Empty(t, ran)
	})
}

func TestTasksThatHangStopNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, released := New(), make(chan struct{})
		r.NewTask(Requests, func() { close(released) }).WakeAfter(time.Second)
		for range 300 { // more than there are cores
			r.NewTask(Requests, func() { <-released }).Wake()
		}
		<-released
		synctest.Wait()
		require.True(t, r.atRest())
	})
}
