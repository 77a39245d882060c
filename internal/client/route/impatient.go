package route

import (
	"context"
	"time"
)

const (
	// An impatient call looks for its holder for handBackAfter, and a second more for each slowLinkBytes that it must send.
	handBackAfter = 5 * time.Second
	slowLinkBytes = 256 << 10
)

type impatientKey struct{}

// Impatient returns a context for a node's calls on behalf of a client that can ask another node. Such a call fails once it has
// reached no holder for some seconds, since the fault may lie with this node's links. It still waits its turn at a holder.
func Impatient(ctx context.Context) context.Context {
	return context.WithValue(ctx, impatientKey{}, true)
}

// searchedLong is asked after each pass that has brought no answer.
func (c *call) searchedLong(ctx context.Context) bool {
	if c.queued || c.refused || c.router.node == nil || ctx.Value(impatientKey{}) == nil {
		c.lostSince = 0
		return false
	}
	now := c.router.mono()
	if c.lostSince == 0 {
		c.lostSince = now
	}
	return now-c.lostSince > handBackAfter+time.Duration(c.req.SizeVT()/slowLinkBytes)*time.Second
}
