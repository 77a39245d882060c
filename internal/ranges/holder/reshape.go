package holder

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// mergeTime is how long a merge may keep the right range frozen before it is given up.
const mergeTime = 2 * time.Second

// reshaper carries out a shaper's moves.
type reshaper struct {
	*core
	// heir is the store of the first move that waits. It loses its place unless it is tried again before heirUntil.
	heir      wire.StoreID
	heirUntil time.Duration
	shaper    shaper
	// merging says that a task is seeing to the range's merge.
	merging bool
	// placed is when an operator last asked for the lease to be here.
	placed time.Time
	// inquiry is the store whose answer a handoff waits for, until the replica has taken note.
	inquiry atomic.Uint32
	// nudged is for TakeNudge.
	nudged atomic.Bool
}

// informed returns the shaper, ready for a decision.
func (h *reshaper) informed(mono time.Duration) *shaper {
	s := &h.shaper
	s.state, s.now, s.highWater = h.state, mono, h.highWater.Summary()
	return s
}

func (h *reshaper) serve(c *Call, _ hlc.Timestamp) verdict {
	if t := c.Request.TransferLease; t.GetStore() == h.env.Store && !t.Automatic {
		h.placed = time.Now()
	}
	return h.carryOut(c, h.informed(h.env.Mono()).decide(c))
}

// report describes the range, and says which of its replicas could carry it on (R11).
func (h *reshaper) report(*Call, hlc.Timestamp) verdict {
	v := h.describe()
	v.response.Routes[0].Current = append([]wire.StoreID{h.env.Store}, h.shaper.followers.Current...)
	v.response.Routes[0].AwaitsIndex = h.outdated().GetName()
	return v
}

// CurrentFollowers returns the followers that could carry the range on (R11).
func (h *Holder) CurrentFollowers() []wire.StoreID {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	return h.reshaper.shaper.followers.Current
}

// TakeInquiry returns, once, a follower that should be asked how far it has applied the log. Otherwise it returns zero.
func (h *Holder) TakeInquiry() wire.StoreID {
	if h.reshaper.inquiry.Load() == 0 {
		return 0
	}
	return h.reshaper.inquiry.Swap(0)
}

// TakeNudge reports whether a request has waited for followers to be ready, since the last call.
func (h *Holder) TakeNudge() bool { return h.reshaper.nudged.Load() && h.reshaper.nudged.Swap(false) }

// finishReplicaChange sees to a change that nobody is asking for any more.
func (h *reshaper) finishReplicaChange(mono time.Duration) {
	h.carryOut(nil, h.informed(mono).finishReplicaChange())
}

func (h *reshaper) carryOut(c *Call, m move) verdict {
	switch {
	case m.describe:
		v := h.describe()
		v.response.Error = m.verdict.response.GetError()
		return v
	case m.confirm:
		return h.confirm(c, &wire.Response{})
	case m.handOff != 0:
		return h.handOff(m.handOff)
	case m.change != nil:
		if v := h.readyFor(c, m.change); v.stops() {
			return v
		}
		if m.begins {
			c.begun = true
		}
		return h.change(m.change)
	case m.inquire != 0:
		h.inquiry.Store(m.inquire)
		h.wake(false)
	case m.nudge:
		h.nudged.Store(true)
		h.wake(false)
	}
	return m.verdict
}

// readyFor makes a change wait for the last one, a split for the parts that it would cut in two, and a merge for
// the other range's reads to be covered.
func (h *reshaper) readyFor(c *Call, cmd *command.Command) verdict {
	if cmd.Right != nil {
		if v := h.clearCut(c, cmd.State.Range, cmd.Right.Range); v.stops() {
			return v
		}
	}
	if cmd.State.GetFrozenFor() != 0 && h.noteDue != 0 { // The merge would drop them (X10).
		return refuse(api.Errorf(api.Code_REFUSED, "range %d cannot merge while a long transaction has locks in it", h.state.Range.Id))
	}
	if cmd.Absorb != 0 {
		if v := h.adopt(cmd.Timestamp); v.stops() {
			return v
		}
		if h.env.Has != nil && !h.env.Has(protocol.SparedKeys) {
			cmd.State.Spared = nil
		}
	}
	return h.log.awaitExclusive()
}

// handOff stops serving and only then takes the high-water mark, which the last command of the lease
// raises the floor to. Earlier proposals drain by being ahead of it in the log (L7).
func (h *reshaper) handOff(to wire.StoreID) verdict {
	if v := h.log.awaitExclusive(); v.stops() {
		return v
	}
	// Moves that wait for the closing go in order. One that lost could lose again at each next holder.
	mono := h.env.Mono()
	if to != h.heir && mono < h.heirUntil {
		return waitFor(soon)
	}
	if !h.txns.Close(mono-h.shaper.began, mono) {
		h.heir, h.heirUntil = to, mono+longestWait
		return waitFor(soon)
	}
	locks := h.txns.Carried(h.env.Mono(), true)
	h.stop()
	h.propose(&proposal{command: &command.Command{Timestamp: h.highWater.Summary(), ReleaseTo: to, Locks: locks}})
	return waitFor(Wait{For: longestWait, Unserved: true})
}

// mergeTask returns the work that the range's merge needs next, unless that is being done.
func (h *reshaper) mergeTask() []Task {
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
