package holder

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var (
	mergeFinished = probe.New("merge_finished")
	mergeAborted  = probe.New("merge_aborted")
)

// mergeStep takes a merge one step on. The left range decides it, and its intent is replicated, so any of
// its holders can finish it or give it up. The right range never thaws unless told to (L8).
func (s *shaper) mergeStep(c *Call) move {
	req := c.Request.MergeStep
	if req.Right == nil {
		return move{verdict: refuse(api.Errorf(api.Code_INVALID, "a merge must name the range on the right"))}
	}
	intent := s.state.Merge
	current := intent != nil && intent.Right.Id == req.Right.Id && intent.Right.Generation == req.Right.Generation
	switch {
	case req.Step == wire.MergeStep_FREEZE:
		return s.freeze(req)
	case req.Step == wire.MergeStep_THAW:
		return s.thaw(req.Right)
	case s.state.FrozenFor != 0:
		return move{verdict: waitFor(Wait{For: longestWait, Unserved: true})}
	case req.Step == wire.MergeStep_BEGIN:
		return s.beginMerge(c)
	case req.Step == wire.MergeStep_FINISH && current && !intent.Aborted:
		return s.finishMerge(req)
	case req.Step == wire.MergeStep_ABORT && current && !intent.Aborted:
		mergeAborted.Hit()
		state := s.state.CloneVT()
		state.Merge.Aborted = true
		return move{change: &command.Command{State: state}}
	case req.Step == wire.MergeStep_END && current && intent.Aborted:
		return move{change: &command.Command{State: s.nextGeneration(func(next *command.State) { next.Merge = nil })}}
	}
	return move{describe: true}
}

func (s *shaper) beginMerge(c *Call) move {
	d, right := s.state.Range, c.Request.MergeStep.Right
	switch {
	case s.state.Merge != nil:
		return move{verdict: waitFor(soon)}
	case d.Span().Contains(right.Start):
		return move{describe: true}
	case c.begun:
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "the merge of ranges %d and %d was given up: one of them changed, has an undecided import or a long transaction, or has a replica that lags, or together they remember too many imports", d.Id, right.Id))}
	case !bytes.Equal(d.End, right.Start) || d.Start[0] != right.Start[0]:
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d cannot merge with range %d, which is not next to it", d.Id, right.Id))}
	case !sameVoters(d, right):
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "ranges %d and %d cannot merge until their replicas are on the same nodes", d.Id, right.Id))}
	case s.oddIn(right):
		return s.refuseOddMerge(right)
	case s.importing():
		return s.refuseBesideImport()
	}
	return move{begins: true, change: &command.Command{State: s.nextGeneration(func(next *command.State) { next.Merge = &command.Merge{Right: right.CloneVT()} })}}
}

// oddIn reports whether this store's replica of another range is odd. A merge would have it serve those rows (R12).
func (s *shaper) oddIn(right *wire.Descriptor) bool { return s.odd != nil && s.odd(right.Span()) }

func (s *shaper) refuseOddMerge(right *wire.Descriptor) move {
	return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d cannot take over range %d while node %d has the lease: its replica differs from the others",
		s.state.Range.Id, right.Id, wire.NodeOf(s.self)))}
}

// importing reports whether an import would fail a merge at its last step, after the right range had been frozen in vain.
func (s *shaper) importing() bool {
	return slices.ContainsFunc(s.state.Imports, (*command.Import).Undecided)
}

func (s *shaper) refuseBesideImport() move {
	return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d cannot merge while it has an undecided import", s.state.Range.Id))}
}

func sameVoters(a, b *wire.Descriptor) bool {
	return len(a.Replicas) == len(b.Replicas) && !slices.ContainsFunc(a.Replicas, func(r *wire.Replica) bool {
		other := b.ReplicaOn(r.Store)
		return other == nil || other.Role != wire.Replica_VOTER || r.Role != wire.Replica_VOTER
	})
}

// allReady reports whether every replica has applied the present descriptor.
func (s *shaper) allReady() bool {
	return !slices.ContainsFunc(s.state.Range.Replicas, func(r *wire.Replica) bool { return !s.ready(r.Store) })
}

// awaitReplicas makes a step wait until all replicas are ready. It refuses the step as soon as one falls
// silent, since the right range may be frozen meanwhile.
func (s *shaper) awaitReplicas() move {
	for _, r := range s.state.Range.Replicas {
		if r.Store != s.self && !s.heard(r.Store) {
			return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d cannot merge while node %d is silent", s.state.Range.Id, wire.NodeOf(r.Store)))}
		}
	}
	return move{verdict: waitFor(soon), nudge: true}
}

// stage says where this range stands in a merge that was planned for right: before its freeze, or in it.
func (s *shaper) stage(right *wire.Descriptor) (before, frozen bool) {
	d := s.state.Range
	if d.Id != right.Id || s.state.Merge != nil {
		return false, false
	}
	if s.state.FrozenFor != 0 {
		return false, d.Generation == right.Generation+1
	}
	return d.Generation == right.Generation, false
}

func (s *shaper) freeze(req *wire.MergeStep) move {
	before, frozen := s.stage(req.Right)
	switch {
	case frozen && s.allReady():
		return move{verdict: respond(&wire.Response{Timestamp: s.highWater, Block: command.Encode(s.state)})}
	case before && s.importing():
		return s.refuseBesideImport()
	case before && s.allReady() && s.state.Range.Settled() && req.LeftGeneration != 0:
		return move{change: &command.Command{Flush: true, State: s.nextGeneration(func(next *command.State) { next.FrozenFor = req.LeftGeneration })}}
	case before || frozen:
		return s.awaitReplicas()
	}
	return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d has changed since the merge was planned", req.Right.Id))}
}

func (s *shaper) thaw(right *wire.Descriptor) move {
	if before, frozen := s.stage(right); !before && !frozen {
		return move{confirm: true}
	}
	return move{change: &command.Command{State: s.nextGeneration(func(next *command.State) { next.FrozenFor = 0 })}}
}

// finishMerge takes over the right range's keys, and raises the floor over its reads (L8).
func (s *shaper) finishMerge(req *wire.MergeStep) move {
	right := &command.State{}
	if err := right.UnmarshalVT(req.State); err != nil {
		return move{verdict: refuse(err)}
	}
	fits := s.state.SizeVT()+len(req.State) <= command.MaxStateBytes
	if !fits || right.FrozenFor != s.state.Range.Generation || !sameVoters(s.state.Range, right.Range) || !s.state.CanAbsorb(right) {
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d cannot take over range %d as it is", s.state.Range.Id, right.Range.Id))}
	}
	if s.oddIn(right.Range) {
		return s.refuseOddMerge(right.Range) // The lease or the finding has come since the merge began.
	}
	if !s.allReady() {
		return s.awaitReplicas()
	}
	mergeFinished.Hit()
	return move{change: &command.Command{Timestamp: req.Summary, Absorb: right.Range.Id, State: s.state.Absorb(right)}}
}
