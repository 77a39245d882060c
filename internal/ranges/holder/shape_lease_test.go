package holder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Every condition of store 2, by every way that a holder hands off, with and without a fit store 3.
func TestWhoIsHandedALease(t *testing.T) {
	two := []wire.StoreID{2}
	transfer := func(automatic bool) func(*scenario) move {
		return func(s *scenario) move {
			return s.decide(&Call{Request: &wire.Request{TransferLease: &wire.TransferLease{Store: 2, Automatic: automatic}}})
		}
	}
	for condition, c := range map[string]struct {
		set              func(*scenario)
		besideFit, alone bool
	}{
		"fit":        {func(*scenario) {}, true, true},
		"backlogged": {func(s *scenario) { s.followers.Backlogged = two }, false, true},
		"odd":        {func(s *scenario) { s.followers.Odd = two }, false, false},
		"damaged":    {func(s *scenario) { s.followers.Damaged = two }, false, false},
		"a learner":  {func(s *scenario) { s.state.Range.ReplicaOn(2).Role = wire.Replica_LEARNER }, false, false},
		"outgoing":   {func(s *scenario) { s.state.Range.ReplicaOn(2).Role = wire.Replica_OUTGOING }, false, false},
	} {
		for way, handOff := range map[string]func(*scenario) move{
			"an order":          transfer(false),
			"a balancer's move": transfer(true),
			"the holder's leaving": func(s *scenario) move {
				s.state.Range.ReplicaOn(1).Role = wire.Replica_OUTGOING
				return s.finishReplicaChange()
			},
		} {
			for _, alone := range []bool{false, true} {
				s := newScenario(t, &command.State{Range: &wire.Descriptor{Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}})
				want := c.besideFit
				if alone {
					want = c.alone
					s.caughtUp(2)
				}
				s.now = backlogPatience
				c.set(s)
				require.Equal(t, want, handOff(s).handOff == 2, "%s, by %s, alone: %t", condition, way, alone)
			}
		}
	}
}
