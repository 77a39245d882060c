package route

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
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

// Amid a handoff a client asks the range's other replicas too. One that was frozen kept the call for 0.4 s (bug 3021).
func TestClientLeavesAFollowerThatAnswersNoPing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const holder, follower = 1, 2
		s := unattendedSession(t, io.Discard)
		s.sender.asked.Store(1) // No ping is sent.
		r, route := s.link.router, &wire.Route{Holder: holder, Range: &wire.Descriptor{Id: 1, Generation: 1, Start: []byte("a"), End: []byte("b"),
			Replicas: []*wire.Replica{{Store: holder, Serial: 1}, {Store: follower, Serial: 2}}}}
		r.Learn(route)
		w := r.newWaiter(t.Context(), &wire.Request{Commit: &wire.Commit{}}, 0, admission.Urgent)
		w.to, w.weight = destination{route: route, store: follower}, admission.Weights{}
		s.mu.Lock()
		s.sent.add(w)
		s.lookBy(s.watchForLate(w, r.mono()), r.mono())
		s.mu.Unlock()
		for range 10 {
			time.Sleep(5 * time.Millisecond)
			s.claim(nil, nil, nil, r.mono())
		}
		require.Equal(t, 1, s.unanswered(), "a follower that speaks may keep a call during an election")
		time.Sleep(150 * time.Millisecond)
		require.Zero(t, s.unanswered())
		<-w.ended
		require.True(t, w.reply.sent, "the commit is in doubt")
	})
}
