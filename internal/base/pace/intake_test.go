package pace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// readFor reads a connection for some time. next is given when the last call arrived, and returns when the next one will.
func readFor(in *Intake, total time.Duration, each int, next func(last time.Time) time.Time) (calls, reads int) {
	for due, end := time.Now(), time.Now().Add(total); due.Before(end); reads++ {
		in.Wait()
		time.Sleep(time.Until(due))
		for ; !due.After(time.Now()); due = next(due) {
			in.Count(each)
			calls += each
		}
	}
	return calls, reads
}

func independent(perSecond float64) func(time.Time) time.Time {
	random := rand.New(rand.NewPCG(1, 2))
	return func(last time.Time) time.Time {
		return last.Add(1 + time.Duration(random.ExpFloat64()/perSecond*float64(time.Second)))
	}
}

const roundTrip = 500 * time.Microsecond

func afterTheAnswer(time.Time) time.Time { return time.Now().Add(roundTrip) }

func TestIntakeGathersIndependentCallsOnlyIfTheyAreMany(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var in Intake
		calls, reads := readFor(&in, 5*time.Second, 1, independent(2000))
		require.Equal(t, calls, reads)
		calls, reads = readFor(&in, 5*time.Second, 1, independent(30_000))
		require.Greater(t, calls, 15*reads)
		calls, reads = readFor(&in, 20*time.Second, 1, independent(500))
		require.InEpsilon(t, calls, reads, 0.02)
	})
}

func TestIntakeDoesNotSlowCallersThatWaitForEachAnswer(t *testing.T) {
	for _, callers := range []int{1, 4, 64, 1000} {
		bubble.Test(t, func(t *testing.T) {
			const total = 10 * time.Second
			calls, _ := readFor(new(Intake), total, callers, afterTheAnswer)
			require.InEpsilon(t, callers*int(total/roundTrip), calls, 0.03, callers)
		})
	}
}

func TestIntakeLeavesNoGapBeforeACallThatOthersWaitFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var in Intake
		readFor(&in, time.Second, 1, independent(100_000))
		gap := func() time.Duration {
			began := time.Now()
			in.Count(200)
			in.Wait()
			return time.Since(began)
		}
		gap()
		time.AfterFunc(intakeGap/4, in.Await)
		require.Equal(t, intakeGap/4, gap())
		require.Zero(t, gap())
		in.Arrived()
		require.Equal(t, intakeGap*3/4, gap())

		in.Await()
		time.Sleep(intakeGap)
		require.Equal(t, intakeGap, gap(), "a slow sender is not waited for")
	})
}
