package route

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestLateIsJudgedByTheMedianAnswer(t *testing.T) {
	limitAfter := func(took ...time.Duration) time.Duration {
		var l usualTime
		for i := range 1000 {
			left := time.Duration(i) * time.Second
			l.note(left, left+took[i%len(took)])
		}
		return l.limit()
	}
	const quick, far, frozen = 500 * time.Microsecond, 40 * time.Millisecond, 300 * time.Millisecond
	require.InEpsilon(t, soonestLate, limitAfter(frozen, quick, quick), 0.1)
	require.InEpsilon(t, lateFactor*far, limitAfter(far), 0.1)
}

func TestAnswersThatOneFreezeHeldUpCountAsOne(t *testing.T) {
	var l usualTime
	for i := range 100 {
		l.note(time.Duration(i)*time.Millisecond, time.Second+time.Duration(i))
	}
	require.InEpsilon(t, soonestLate, l.limit(), 0.1)
}

func TestProcessThatIsBehindLooksRarelyAtEachOfManySessions(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const many = 600
		sessions.Add(many)
		defer sessions.Add(-many)
		firstLook := func() time.Duration {
			s := unattendedSession(t, io.Discard)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.lookBy(soonestLate, 0)
			s.lateness.timer.Stop()
			return s.lateness.due
		}
		process.Admit(func(int) { time.Sleep(time.Second) })
		require.GreaterOrEqual(t, firstLook(), many*behindLookTime)
		time.Sleep(2 * time.Second)
		process.Check()
		require.Equal(t, soonestLate, firstLook())
	})
}
