package route

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// A pause that passed for distance would slow the next failover, at each hop.
func TestUnusedLinkSoonForgetsAPause(t *testing.T) {
	s := unattendedSession(t, io.Discard)
	s.unused, s.quiet = unusedTicks+1, 25
	s.sender.asked.Store(1) // The test takes the pings itself.
	s.heard.Store(true)
	s.tick(1)
	require.Equal(t, mostLag, s.lag)
	for range 20 {
		s.heard.Store(s.ping.Swap(false))
		s.tick(1)
	}
	require.Zero(t, s.lag)
}

// Amid a handoff a coordinator asks the range's other replicas too, and one may just have been cut off (bug 2731).
func TestNodeLeavesAFollowerThatItsStoreFindsSilent(t *testing.T) {
	const holder, follower = 1, 2
	s := unattendedSession(t, io.Discard)
	s.link.store = follower
	s.sender.asked.Store(1) // No ping is sent.
	r, silent := s.link.router, false
	r.HeedSilence(func(store wire.StoreID) bool { return silent && store == follower })
	w := r.newWaiter(t.Context(), &wire.Request{Commit: &wire.Commit{}}, 0, admission.Urgent)
	w.to, w.weight = destination{route: &wire.Route{Holder: holder}, store: follower}, admission.Weights{}
	s.sent.add(w)
	s.tick(1)
	require.Equal(t, 1, s.unanswered(), "a follower may keep a call during an election")
	silent = true
	s.tick(1)
	require.Zero(t, s.unanswered())
	<-w.ended
	require.True(t, w.reply.sent, "the commit is in doubt")
}
