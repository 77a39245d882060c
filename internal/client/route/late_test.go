package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
