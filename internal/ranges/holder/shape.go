package holder

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// Followers is what the leader knows of the range's other replicas.
type Followers struct {
	// Live stores exchange support with this one.
	Live []wire.StoreID
	// Current ones also back the lease, and get each entry within moments.
	Current []wire.StoreID
	// Ready ones back the lease, have the log up to the last tick, and have applied the descriptor of the
	// given generation.
	Ready      []wire.StoreID
	Generation uint64
	// Unproven ones have yet to say that they have applied the log's heavy entries. Those that are Backlogged were asked, and had not.
	Unproven, Backlogged []wire.StoreID
	// Failing ones keep failing to take a copy of the range.
	Failing []wire.StoreID
	// Copying voters are being sent one, and may apply nothing until they have it.
	Copying []wire.StoreID
	// Damaged ones have asked for it, and could not serve.
	Damaged []wire.StoreID
	// Odd ones have rows that a majority has agreed against.
	Odd []wire.StoreID
}

// shaper decides the steps of splits, merges, lease moves and changes of replicas. It does no I/O.
type shaper struct {
	self wire.StoreID
	// heard reports whether another store has answered a heartbeat lately.
	heard func(wire.StoreID) bool
	// burdened is Env.Burdened.
	burdened func(wire.StoreID, time.Duration) bool
	// disagreeing is Env.Disagreeing.
	disagreeing func() []wire.StoreID
	// odd is Env.Odd.
	odd func(span.Span) bool
	// shuns is Env.Shuns.
	shuns func(wire.StoreID, *wire.Descriptor) bool

	// These are set before each decision.
	state     *command.State
	now       time.Duration
	highWater hlc.Timestamp
	followers Followers

	// began is when the lease did.
	began time.Duration
	// wanted is when a request last asked for the replica change that is under way.
	wanted time.Duration
	// keepUntil is when a learner is dropped, unless a request asks for it first.
	keepUntil time.Duration
	// dropping is the last generation whose learner was to be dropped, and droppingSince when that was first tried.
	dropping      uint64
	droppingSince time.Duration
}

func newShaper(self wire.StoreID, heard func(wire.StoreID) bool, now time.Duration) shaper {
	return shaper{self: self, heard: heard, began: now, wanted: now, keepUntil: now + heirPatience}
}

// move is a shaper's decision. The zero move is to do nothing.
type move struct {
	// verdict is the request's, if nothing below is set. With nudge, the followers should be asked how they are.
	verdict verdict
	nudge   bool
	// describe answers with the range's route and any refusal, and confirm answers through the log.
	describe, confirm bool
	// change has a new state. If it begins what the request asks for, that is noted once it is proposed.
	change *command.Command
	begins bool
	// handOff is the store that is to have the lease.
	handOff wire.StoreID
	// inquire is one that should be asked how far it has applied the log.
	inquire wire.StoreID
}

func (s *shaper) decide(c *Call) move {
	switch req := c.Request; {
	case req.Split != nil:
		return s.split(c)
	case req.TransferLease != nil:
		return s.transferLease(c)
	case req.ChangeReplicas != nil:
		return s.changeReplicas(c)
	default:
		return s.mergeStep(c)
	}
}

func (s *shaper) ready(store wire.StoreID) bool {
	return store == s.self || s.followers.Generation == s.state.Range.Generation && slices.Contains(s.followers.Ready, store)
}

// nextGeneration returns an edited copy of the state, with a new descriptor.
func (s *shaper) nextGeneration(edit func(*command.State)) *command.State {
	state := s.state.CloneVT()
	state.Range.Generation++
	edit(state)
	return state
}

// split hands the keys from the request's on to a new range, whose floor is the high-water mark (L8).
func (s *shaper) split(c *Call) move {
	key, req, d := c.Request.Key, c.Request.Split, s.state.Range
	if bytes.Equal(key, d.Start) && (d.Pinned || !req.Pinned) {
		return move{describe: true}
	}
	if d.Joint() || s.state.Merge != nil {
		return move{verdict: waitFor(soon)}
	}
	if bytes.Equal(key, d.Start) {
		return s.reconfigure(func(d *wire.Descriptor) { d.Pinned = true })
	}
	if req.Range < keys.FirstFreeRangeID {
		return move{verdict: refuse(api.Errorf(api.Code_INVALID, "range %d cannot be split into range %d", d.Id, req.Range))}
	}
	if req.Generation < s.state.Merged {
		return move{describe: true, verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d has merged since the split was planned", d.Id))}
	}
	applies := func(store wire.StoreID) bool {
		return store == s.self || slices.Contains(s.followers.Live, store) && !slices.Contains(s.followers.Copying, store)
	}
	// The split would commit, but the new range would have no majority.
	if len(s.followers.Copying) > 0 && !lease.Majority(d, applies) {
		return move{verdict: waitFor(soon)}
	}
	left, right := s.state.Split(key, req.Range, req.Pinned)
	return move{change: &command.Command{State: left, Right: right}}
}
