package holder

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var (
	mergeFinished = probe.New("merge_finished")
	mergeAborted  = probe.New("merge_aborted")
)

// mergeTime is how long a merge may keep the right range frozen before it is given up.
const mergeTime = 2 * time.Second

// mergeStep takes a merge one step on. The left range decides it, and its intent is replicated, so any of
// its holders can finish it or give it up. The right range never thaws unless told to (L8).
func (h *Holder) mergeStep(c *Call, _ hlc.Timestamp) verdict {
	req := c.Request.MergeStep
	if req.Right == nil {
		return refuse(api.Errorf(api.Code_INVALID, "a merge must name the range on the right"))
	}
	intent := h.state.Merge
	current := intent != nil && intent.Right.Id == req.Right.Id && intent.Right.Generation == req.Right.Generation
	switch {
	case req.Step == wire.MergeStep_FREEZE:
		return h.freeze(req)
	case req.Step == wire.MergeStep_THAW:
		return h.thaw(c, req.Right)
	case h.state.FrozenFor != 0:
		return waitFor(Wait{For: longestWait, Unserved: true})
	case req.Step == wire.MergeStep_BEGIN:
		return h.beginMerge(c)
	case req.Step == wire.MergeStep_FINISH && current && !intent.Aborted:
		return h.finishMerge(req)
	case req.Step == wire.MergeStep_ABORT && current && !intent.Aborted:
		mergeAborted.Hit()
		state := h.state.CloneVT()
		state.Merge.Aborted = true
		return h.change(&command.Command{State: state})
	case req.Step == wire.MergeStep_END && current && intent.Aborted:
		return h.change(&command.Command{State: h.nextGeneration(func(s *command.State) { s.Merge = nil })})
	}
	return h.describe()
}

func (h *Holder) beginMerge(c *Call) verdict {
	d, right := h.state.Range, c.Request.MergeStep.Right
	switch {
	case h.state.Merge != nil:
		return waitFor(soon)
	case d.Span().Contains(right.Start):
		return h.describe()
	case c.begun:
		return refuse(api.Errorf(api.Code_REFUSED, "the merge of ranges %d and %d was given up: one of them changed, has an undecided import, or has a replica that lags", d.Id, right.Id))
	case !bytes.Equal(d.End, right.Start) || d.Start[0] != right.Start[0]:
		return refuse(api.Errorf(api.Code_REFUSED, "range %d cannot merge with range %d, which is not next to it", d.Id, right.Id))
	case !sameVoters(d, right):
		return refuse(api.Errorf(api.Code_REFUSED, "ranges %d and %d cannot merge until their replicas are on the same nodes", d.Id, right.Id))
	}
	if v := h.awaitExclusive(); v.stops() {
		return v
	}
	c.begun = true
	return h.change(&command.Command{State: h.nextGeneration(func(s *command.State) { s.Merge = &command.Merge{Right: right.CloneVT()} })})
}

func sameVoters(a, b *wire.Descriptor) bool {
	return len(a.Replicas) == len(b.Replicas) && !slices.ContainsFunc(a.Replicas, func(r *wire.Replica) bool {
		other := b.ReplicaOn(r.Store)
		return other == nil || other.Role != wire.Replica_VOTER || r.Role != wire.Replica_VOTER
	})
}

// allReady reports whether every replica has applied the present descriptor.
func (h *Holder) allReady() bool {
	return !slices.ContainsFunc(h.state.Range.Replicas, func(r *wire.Replica) bool { return !h.ready(r.Store) })
}

// awaitReplicas makes a step wait until all replicas are ready. It refuses the step as soon as one falls
// silent, since the right range may be frozen meanwhile.
func (h *Holder) awaitReplicas() verdict {
	for _, r := range h.state.Range.Replicas {
		if r.Store != h.env.Store && !h.env.Heard(r.Store) {
			return refuse(api.Errorf(api.Code_REFUSED, "range %d cannot merge while node %d is silent", h.state.Range.Id, wire.NodeOf(r.Store)))
		}
	}
	h.wake(false)
	return waitFor(soon)
}

// stage says where this range stands in a merge that was planned for right: before its freeze, or in it.
func (h *Holder) stage(right *wire.Descriptor) (before, frozen bool) {
	d := h.state.Range
	if d.Id != right.Id || h.state.Merge != nil {
		return false, false
	}
	if h.state.FrozenFor != 0 {
		return false, d.Generation == right.Generation+1
	}
	return d.Generation == right.Generation, false
}

func (h *Holder) freeze(req *wire.MergeStep) verdict {
	before, frozen := h.stage(req.Right)
	switch {
	case frozen && h.allReady():
		return respond(&wire.Response{Timestamp: h.highWater.Summary(), Block: command.Encode(h.state)})
	case before && h.allReady() && h.state.Range.Settled() && req.LeftGeneration != 0:
		return h.change(&command.Command{Flush: true, State: h.nextGeneration(func(s *command.State) { s.FrozenFor = req.LeftGeneration })})
	case before || frozen:
		return h.awaitReplicas()
	}
	return refuse(api.Errorf(api.Code_REFUSED, "range %d has changed since the merge was planned", req.Right.Id))
}

func (h *Holder) thaw(c *Call, right *wire.Descriptor) verdict {
	if before, frozen := h.stage(right); !before && !frozen {
		return h.confirm(c, &wire.Response{})
	}
	return h.change(&command.Command{State: h.nextGeneration(func(s *command.State) { s.FrozenFor = 0 })})
}

// finishMerge takes over the right range's keys, and raises the floor over its reads (L8).
func (h *Holder) finishMerge(req *wire.MergeStep) verdict {
	right := &command.State{}
	if err := right.UnmarshalVT(req.State); err != nil {
		return refuse(err)
	}
	if right.FrozenFor != h.state.Range.Generation || !sameVoters(h.state.Range, right.Range) || !h.state.CanAbsorb(right) {
		return refuse(api.Errorf(api.Code_REFUSED, "range %d cannot take over range %d as it is", h.state.Range.Id, right.Range.Id))
	}
	if !h.allReady() {
		return h.awaitReplicas()
	}
	if v := h.adopt(req.Summary); v.stops() {
		return v
	}
	mergeFinished.Hit()
	return h.change(&command.Command{Timestamp: req.Summary, Absorb: right.Range.Id, State: h.state.Absorb(right)})
}

// mergeTask returns the work that the range's merge needs next, unless that is being done.
func (h *Holder) mergeTask() []Task {
	left, intent := h.state.Range, h.state.Merge
	if intent == nil || h.merging {
		return nil
	}
	h.merging = true
	return []Task{func(ctx context.Context, ask Ask) {
		driveMerge(ctx, ask, left, intent)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.merging = false
	}}
}

func driveMerge(ctx context.Context, ask Ask, left *wire.Descriptor, intent *command.Merge) {
	send := func(key []byte, step *wire.MergeStep) (*wire.Response, error) {
		ctx, cancel := context.WithTimeout(ctx, mergeTime)
		defer cancel()
		step.Right = intent.Right
		return ask(ctx, &wire.Request{Key: key, MergeStep: step})
	}
	if intent.Aborted {
		if _, err := send(left.End, &wire.MergeStep{Step: wire.MergeStep_THAW}); err == nil {
			_, _ = send(left.Start, &wire.MergeStep{Step: wire.MergeStep_END})
		}
		return
	}
	frozen, err := send(left.End, &wire.MergeStep{Step: wire.MergeStep_FREEZE, LeftGeneration: left.Generation})
	if err == nil {
		_, err = send(left.Start, &wire.MergeStep{Step: wire.MergeStep_FINISH, State: frozen.Block, Summary: frozen.Timestamp})
	}
	if err != nil {
		_, _ = send(left.Start, &wire.MergeStep{Step: wire.MergeStep_ABORT})
	}
}
