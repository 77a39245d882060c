package route

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// A node that one client cannot reach keeps its leases, and looks to that client like one that is behind with its requests.
// The client tells them apart by asking it the same through another node, where the question waits among requests too.

var probeBypassed = probe.New("node_answered_only_through_another")

const (
	// That is tried once a ping has gone unanswered for bypassAfter.
	bypassAfter = 80 * time.Millisecond
	// The answer must come within bypassTime.
	bypassTime = bypassAfter / 4
)

// tryBypass takes the node for silent at once if it answers promptly for a range of its own, but only through another node.
func (s *session) tryBypass(ctx context.Context, route *wire.Route) {
	r, holder := s.link.router, s.link.store
	pinged := s.beginBypass()
	if pinged == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, bypassTime)
	defer cancel()
	c := r.newInquiry(route, holder)
	var resp *wire.Response
	if f := c.bystander(); f != 0 {
		resp = c.take(ctx, hop{store: f, forward: true})
	}
	s.stream.Socket.Poll()
	s.mu.Lock()
	defer s.mu.Unlock()
	if resp != nil && !resp.Redirect && resp.Error == nil && s.lateness.pinged == pinged && !r.leaseLeft(route, holder) {
		probeBypassed.Hit()
		s.heard.Store(false)
		s.quiet = max(s.quiet, s.lag+silentTicks)
		s.giveUp()
	}
}

// beginBypass returns when the unanswered ping was sent, or zero if no try is due. Each waits as long as all before it.
func (s *session) beginBypass() (pinged time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l, now := &s.lateness, s.link.router.mono()
	if s.link.router.node != nil || l.pinged == 0 || now < max(l.pinged+bypassAfter, s.inquiries.bypassAgain) || s.trickle.goesOn(now) {
		return 0
	}
	s.inquiries.bypassAgain = now + min(now-l.pinged, silentTicks*tickEvery)
	return l.pinged
}

// bystander returns a replica's store that has not been asked and is within reach, or zero.
func (c *call) bystander() wire.StoreID {
	for _, replica := range c.route.Range.Replicas {
		if c.mayAsk(replica.Store, c.router.reachable) {
			return replica.Store
		}
	}
	return 0
}
