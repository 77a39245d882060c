package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
)

type gossip struct {
	policy *wire.Policy
	news   *wire.FenceNews
}

func (g *gossip) Policy() *wire.Policy              { return g.policy }
func (g *gossip) Fences() *wire.FenceNews           { return g.news }
func (g *gossip) TellOfFences(news *wire.FenceNews) { g.news = news }

// S12.
func TestGateWaitsAfterAPause(t *testing.T) {
	g := NewGate(&gossip{})
	g.looked.Store(true)
	g.awakeUntil.Store(int64(g.clock.Now()))
	wait, refusal := g.Writable(0)
	require.NoError(t, refusal)
	require.True(t, wait)
}

// S12.
func TestGateHeedsAFenceThatAPeerHasSeenUntilThePolicyEndsIt(t *testing.T) {
	members := &gossip{policy: &wire.Policy{}}
	g, peer := NewGate(members), NewGate(members)
	g.looked.Store(true)
	refused := func() bool {
		_, refusal := g.Writable(0)
		return refusal != nil
	}
	fence, later := word(chainpb.Word_FENCE, 3), word(chainpb.Word_FENCE, 4)
	peer.see(nil, url, fence, 10)
	require.True(t, refused())

	members.policy.Stop = lifted(stopFor(nil, url, fence, 11), reasonUnfenced, 20)
	require.False(t, refused())
	peer.see(nil, url, fence, 30)
	require.False(t, refused(), "the storage still has that fence")
	later.Order++
	peer.see(nil, url, later, 40)
	require.True(t, refused())
}
