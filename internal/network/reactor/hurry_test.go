package reactor

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestSecondRunnerJoinsSoonerOnlyDuringAHurry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New()
		r.cores = 2
		waitBehindAnother := func() time.Duration {
			defer time.Sleep(time.Minute)
			r.NewTask(Requests, func() { time.Sleep(lateAfter) }).Wake()
			time.Sleep(lateAfter / 2)
			began, waited := time.Now(), make(chan time.Duration)
			r.NewTask(Requests, func() { waited <- time.Since(began) }).Wake()
			return <-waited
		}
		r.Hurry(time.Second)
		require.Zero(t, waitBehindAnother())
		require.Equal(t, lateAfter/2, waitBehindAnother())
	})
}

func TestSecondRunnerJoinsAtOnceIfTheQueueWouldTakeLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New()
		r.cores = 2
		burst := func(tasks int, each time.Duration) time.Duration {
			defer time.Sleep(time.Minute)
			var done sync.WaitGroup
			done.Add(tasks)
			began := time.Now()
			r.NewTask(Requests, func() {
				for range tasks {
					r.NewTask(Requests, func() { time.Sleep(each); done.Done() }).Wake()
				}
			}).Wake()
			done.Wait()
			return time.Since(began)
		}
		const tasks, short, long = 16, lateAfter / 100, lateAfter / 8
		burst(4*averagedTasks, long)
		require.Equal(t, tasks*long/2, burst(tasks, long))
		burst(4*averagedTasks, short)
		require.Equal(t, tasks*short, burst(tasks, short))
	})
}

func TestRestLastsItsTimeAndRoundsGiveWayToAHurry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New()
		r.RestAs(InRounds, 2*time.Second)
		r.Hurry(time.Second)
		for _, wanted := range []Rest{Asleep, InRounds, Asleep} {
			require.Equal(t, wanted, r.resting(r.now()))
			time.Sleep(time.Second)
		}
	})
}
