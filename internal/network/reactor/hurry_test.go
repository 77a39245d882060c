package reactor

import (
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
