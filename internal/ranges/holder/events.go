package holder

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// This file has what the replica tells and asks its holder.

// upkeepTime is how often a holder looks at transactions under way that are in nobody's way.
const upkeepTime = 200 * time.Millisecond

// Ask sends a request to whichever store serves it.
type Ask func(context.Context, *wire.Request) (*wire.Response, error)

// Task is work with other ranges, to be run in the background. If it fails, a later Tick returns it again.
type Task func(context.Context, Ask)

// Tick does the holder's upkeep, and returns the monotonic time of the next that it needs, or zero.
func (h *Holder) Tick(followers Followers) (tasks []Task, due time.Duration) {
	c := &h.core
	now, mono := c.env.Clock.Now(), c.env.Mono()
	defer c.resumeWoken()
	c.mu.Lock()
	defer c.mu.Unlock()
	h.reshaper.shaper.followers = followers
	if c.stopped {
		return nil, mono
	}
	unrecorded := c.recordLoss()
	if c.pause == nil && now >= c.start && !c.state.Range.Settled() && c.covered(mono, c.highWater.Next(now)) {
		h.reshaper.finishReplicaChange(mono)
	}
	if c.noteDue != 0 {
		c.noteLocks(mono)
	}
	if mono >= c.log.keptUntil {
		c.flush()
	}
	c.txns.Queue.Sweep(mono)
	switch due = c.log.nextTick(mono); {
	case unrecorded || !c.txns.Room.Empty() || !c.state.Range.Settled() || c.state.Merge != nil || c.frozen:
		due = mono
	case due == 0 && (!c.txns.Queue.Empty() || !c.txns.Intents.Empty() || c.noteDue != 0):
		due = mono + upkeepTime
	}
	return append(h.committer.finishParts(mono), h.reshaper.mergeTask()...), due
}

// Take appends the commands that were proposed since it last gave any, unless all are being kept back.
func (h *Holder) Take(taken []command.Proposal) []command.Proposal {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	return h.core.log.take(taken)
}

// Applied tells the holder that its next command's effects can now be read. If that command changed
// the range's state, quorum gives the backers under the new descriptor.
func (h *Holder) Applied(quorum func() lease.Quorum) (err error) {
	c := &h.core
	c.mu.Lock()
	p := c.log.pop()
	if p == nil {
		c.mu.Unlock()
		return nil
	}
	prefetch.Struct(p.intent)
	if p == c.pause {
		c.pause = nil
	}
	if in := p.intent; in != nil {
		if in.Durable = true; !p.stays {
			c.txns.Intents.Delete(in)
		}
	} else if p.command.State != nil {
		err = h.changed(p.command, quorum())
	}
	c.mu.Unlock()
	if p.call != nil {
		p.answer()
	}
	c.resumeWoken()
	return err
}

// changed acts on a new state.
func (h *Holder) changed(cmd *command.Command, quorum lease.Quorum) (err error) {
	c, old, bounds := &h.core, h.core.state.Range.Span(), cmd.State.Range.Span()
	if cmd.Absorb != 0 && !c.stopped {
		if err = h.committer.loadParts(span.Span{Start: old.End, End: bounds.End}); err != nil {
			c.stop()
		}
	}
	if len(cmd.Records) > 0 && !c.stopped {
		if err = h.committer.replaceDivided(cmd); err != nil {
			c.stop()
		}
	}
	if !bounds.Equal(old) {
		if moved := c.txns.Reshape(bounds, c.env.Mono()); cmd.Right != nil {
			h.moved = moved
		}
	}
	c.open(cmd.State, quorum)
	c.births.AddAll(cmd.State.Born)
	c.version.Add(1)
	c.watches.endAll()
	c.txns.Intents.Remove(func(in *txn.Intent) bool { return in.Part != nil && !in.Within(bounds) })
	return err
}

// Bequeath returns, once, the locks on the keys that the last split has moved, or nil.
func (h *Holder) Bequeath() (moved *txn.Handover) {
	moved, h.moved = h.moved, nil
	return moved
}

// Inherit gives a holder that has served nothing yet the locks of the last one, or of the range that its own split off from.
func (h *Holder) Inherit(moved *txn.Handover) {
	mono := h.core.env.Mono()
	h.core.txns.Inherit(moved, mono)
	if moved.Outlasting() != nil { // The replicas keep these until a note replaces them.
		h.core.noteDue = mono
	}
}

// SetQuorum tells the holder of new backers.
func (h *Holder) SetQuorum(q lease.Quorum) {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	h.core.backers = q
}

// RequirePermits is SetQuorum for the first that needs permits. It returns a bound on the reads that were served or protected without.
func (h *Holder) RequirePermits(q lease.Quorum) hlc.Timestamp {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	h.core.backers, h.core.cover = q, lease.Cover{}
	return h.core.summary()
}

// AwaitPermit returns the zero Wait unless the lease lacks a permit, which it then asks for.
func (h *Holder) AwaitPermit() Wait {
	c := &h.core
	now, mono := c.env.Clock.Now(), c.env.Mono()
	c.mu.Lock()
	defer c.mu.Unlock()
	if ts := c.highWater.Next(now); !c.stopped && !c.covered(mono, ts) {
		if wait := c.awaitCover(mono, ts); wait.ForPermit {
			return wait
		}
	}
	return Wait{}
}

// Stop ends serving for good, and returns a bound on the reads that the lease has served or protected.
func (h *Holder) Stop() hlc.Timestamp {
	c := &h.core
	defer c.resumeWoken()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stop()
	return c.summary()
}

// Waiting reports whether any proposal's fate is still open.
func (h *Holder) Waiting() bool {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	return h.core.log.first != nil
}

// WaitingBytes returns the size of those proposals.
func (h *Holder) WaitingBytes() int {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	return h.core.log.bytes
}

// Abandon answers the calls whose commands a stopped holder has not seen apply. If lost is true they
// are known never to apply.
func (h *Holder) Abandon(lost bool, route *wire.Route) {
	h.core.mu.Lock()
	unanswered := h.core.log.abandon(lost, route)
	h.core.pause = nil
	h.core.mu.Unlock()
	for _, p := range unanswered {
		p.answer()
	}
}
