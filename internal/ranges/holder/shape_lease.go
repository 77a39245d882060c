package holder

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// backlogPatience is how long a lease move waits for a store with a backlog, if another could take the lease.
const backlogPatience = 500 * time.Millisecond

func (s *shaper) transferLease(c *Call) move {
	req := c.Request.TransferLease
	to, condition := req.Store, s.conditionOf(req.Store)
	standing, why := condition.Standing()
	refusal := func(why string) verdict {
		return refuse(api.Errorf(api.Code_REFUSED, "node %d cannot take range %d: %s", wire.NodeOf(to), s.state.Range.Id, why))
	}
	switch patient := s.now < c.Began+backlogPatience; {
	case to == s.self:
		return move{describe: true}
	case !condition.Leaving && !slices.Contains(s.followers.Live, to):
		return move{verdict: refusal("it is not in touch with the holder")}
	case condition.Odd && req.Automatic && patient: // A move that takes as long as for a backlog turns a drain to the other replica.
		return move{verdict: waitFor(Wait{For: longestWait})}
	case standing == lease.Unfit:
		return move{verdict: refusal(why)}
	case !req.Automatic && s.repairing() && !s.oddIn(s.state.Range): // An odd holder sends no copy, so only its heir can repair.
		return s.yieldToRepair(c)
	case standing == lease.Fit || s.heir(lease.Fit) == 0:
		return s.handOff(to)
	case patient:
		return move{inquire: to, verdict: waitFor(Wait{For: 10 * time.Millisecond})}
	}
	return move{inquire: to, verdict: refusal(why)}
}

// conditionOf returns what the leader knows of a follower.
func (s *shaper) conditionOf(store wire.StoreID) lease.Condition {
	r := s.state.Range.ReplicaOn(store)
	return lease.Condition{
		Leaving:    r == nil || r.Role == wire.Replica_LEARNER || r.Role == wire.Replica_OUTGOING,
		Odd:        slices.Contains(s.followers.Odd, store),
		Damaged:    slices.Contains(s.followers.Damaged, store),
		WrongClock: s.wrongClock(store),
		Backlogged: slices.Contains(s.followers.Backlogged, store) || s.burdened != nil && s.burdened(store, s.now),
	}
}

// wrongClock goes by this store's own comparisons, since gossip takes seconds. Without a third clock, either may be the wrong one.
func (s *shaper) wrongClock(store wire.StoreID) bool {
	if s.disagreeing == nil {
		return false
	}
	off := s.disagreeing()
	return slices.Contains(off, store) && slices.ContainsFunc(s.followers.Live, func(other wire.StoreID) bool { return !slices.Contains(off, other) })
}

// heir returns a ready follower that has at least some standing, or zero.
func (s *shaper) heir(least lease.Standing) wire.StoreID {
	for _, r := range s.state.Range.Replicas {
		if standing, _ := s.conditionOf(r.Store).Standing(); standing >= least && r.Store != s.self && s.ready(r.Store) {
			return r.Store
		}
	}
	return 0
}

// handOff waits until a store could serve at once, since nobody does from the handoff until then.
func (s *shaper) handOff(to wire.StoreID) move {
	if slices.Contains(s.followers.Unproven, to) {
		return move{verdict: waitFor(soon), inquire: to}
	}
	if !s.ready(to) {
		return move{verdict: waitFor(soon), nudge: true}
	}
	// A store that has just died still looks ready, and a handoff to it leaves the range unserved for a while.
	if !s.heard(to) {
		return move{verdict: waitFor(Wait{For: longestWait})}
	}
	return move{handOff: to}
}
