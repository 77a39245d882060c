package holder

import (
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var fateUnknown = probe.New("commit_fate_unknown")

// A range takes no new write while this much is on its way through the log.
const (
	maxWaiting      = 32 << 10
	maxWaitingBytes = 32 << 20
)

// keepTime is how long a proposal that nobody waits for may be kept back for the range's next one. Most of an
// entry's cost is its exchange of messages, which it then shares.
const keepTime = 100 * time.Millisecond

// proposal is a command on its way through the log.
type proposal struct {
	command *command.Command
	size    int
	// intent is the one that the command adds to the range or, for a part, takes out.
	intent *txn.Intent
	// call, if set, gets response when the command applies.
	call     *Call
	response *wire.Response
	// idle says that nobody waits for it, so it may be kept back.
	idle bool
	end  chan struct{}
}

// ended returns a channel that is closed once the proposal has applied or is given up.
func (p *proposal) ended() <-chan struct{} {
	if p.end == nil {
		p.end = make(chan struct{})
	}
	return p.end
}

// pipeline holds the proposals that have not applied yet, in log order.
type pipeline struct {
	sequence uint64
	waiting  []*proposal
	bytes    int
	// taken is how many of them the replica has.
	taken int
	// due says that it has been asked to take the others. If not, they are kept back until keptUntil.
	due       bool
	keptUntil time.Duration
	// obsolete names records that the next suitable command removes.
	obsolete []*command.Record
	// exclusive changes the range's state or works in bulk. There is one such at a time, so each is
	// made from the applied state.
	exclusive *proposal
	// bulks counts the proposals that worked in bulk.
	bulks uint64
	// pause is the exclusive proposal, if nothing may be served until it applies (L8).
	pause *proposal
}

func (h *Holder) propose(p *proposal) verdict {
	log := &h.log
	log.sequence++
	p.command.Sequence = log.sequence
	if len(log.obsolete) > 0 && (p.intent != nil || p.command.ReleaseTo != 0) {
		for _, name := range log.obsolete {
			if h.state.Range.Span().Contains(name.Key) {
				p.command.Records = append(p.command.Records, name)
			}
		}
		log.obsolete = nil
	}
	p.size = p.command.SizeVT()
	h.highWater.Record(p.command.Timestamp)
	h.written = max(h.written, p.command.Timestamp)
	if p.command.AddsVersions() {
		h.newest = max(h.newest, p.command.Timestamp)
	}
	log.waiting, log.bytes = append(log.waiting, p), log.bytes+p.size
	// Other requests wait for a contended key's write and a pause.
	switch {
	case h.txns.Locks.Contended() || log.pause != nil:
		h.hurry()
	case !p.idle:
		h.flush()
	case len(log.waiting) == log.taken+1:
		log.keptUntil = h.env.Mono() + keepTime
	}
	if p.call == nil {
		return waitFor(Until(p.ended()))
	}
	return verdict{proposed: true}
}

// flush has the replica take all proposals at its next poll.
func (h *Holder) flush() {
	if log := &h.log; !log.due && len(log.waiting) > log.taken {
		log.due = true
		h.wake(false)
	}
}

// hurry has it take them at once.
func (h *Holder) hurry() {
	h.log.due = true
	h.wake(true)
}

// confirm answers a call once all earlier commands have applied under this lease. Unlike the lease's own
// checks, that proves the holder's state to be current even if its clocks have stood still.
func (h *Holder) confirm(c *Call, response *wire.Response) verdict {
	return h.propose(&proposal{command: &command.Command{}, call: c, response: response})
}

// room makes a write wait while the pipeline is full.
func (h *Holder) room() verdict {
	if len(h.log.waiting) >= maxWaiting || h.log.bytes >= maxWaitingBytes {
		return waitFor(Until(h.log.waiting[0].ended()))
	}
	return verdict{}
}

// awaitExclusive makes a request wait until it may propose something exclusive.
func (h *Holder) awaitExclusive() verdict {
	if h.log.exclusive != nil {
		return waitFor(Until(h.log.exclusive.ended()))
	}
	return verdict{}
}

// change stops serving, and proposes a new state with the floor raised to the high-water mark. The
// request is tried again once that has applied, and should then find nothing left to do.
func (h *Holder) change(c *command.Command) verdict {
	if v := h.awaitExclusive(); v.stops() {
		return v
	}
	c.Timestamp = max(c.Timestamp, h.highWater.Summary())
	c.State.Born = max(c.State.Born, h.births.Latest())
	if c.Right != nil {
		c.Right.Born = c.State.Born
	}
	p := &proposal{command: c}
	h.log.exclusive, h.log.pause = p, p
	return h.propose(p)
}

// nextGeneration returns an edited copy of the state, with a new descriptor.
func (h *Holder) nextGeneration(edit func(*command.State)) *command.State {
	state := h.state.CloneVT()
	state.Range.Generation++
	edit(state)
	return state
}

// Take returns the commands that were proposed since it last gave any, unless all are being kept back.
func (h *Holder) Take() []*command.Command {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.log.due {
		return nil
	}
	commands := make([]*command.Command, 0, len(h.log.waiting)-h.log.taken)
	for _, p := range h.log.waiting[h.log.taken:] {
		commands = append(commands, p.command)
	}
	h.log.taken, h.log.due = len(h.log.waiting), false
	return commands
}

// Applied tells the holder that its next command's effects can now be read. If that command changed
// the range's state, quorum gives the backers under the new descriptor.
func (h *Holder) Applied(quorum func() lease.Quorum) (err error) {
	h.mu.Lock()
	log := &h.log
	if len(log.waiting) == 0 {
		h.mu.Unlock()
		return nil
	}
	p := log.waiting[0]
	log.waiting[0] = nil
	log.waiting, log.taken, log.bytes = log.waiting[1:], log.taken-1, log.bytes-p.size
	if p == log.exclusive {
		log.exclusive, log.pause = nil, nil
	}
	if in := p.intent; in != nil {
		if in.Durable = true; in.Part == nil || !p.command.Fresh {
			h.txns.Intents.Delete(in)
		}
	}
	if state := p.command.State; state != nil {
		if p.command.Absorb != 0 && !h.stopped {
			if err = h.loadParts(span.Span{Start: h.state.Range.End, End: state.Range.End}); err != nil {
				h.stop()
			}
		}
		if !state.Range.Span().Equal(h.state.Range.Span()) {
			h.txns.Queue.Clear()
		}
		h.state, h.quorum, h.cover = state, quorum(), lease.Cover{}
		h.births.AddAll(state.Born)
		h.version.Add(1)
		h.txns.Intents.Remove(func(in *txn.Intent) bool { return in.Part != nil && !in.Within(state.Range.Span()) })
	}
	if p.end != nil {
		close(p.end)
	}
	h.mu.Unlock()
	if p.call != nil {
		p.call.Done(p.response)
	}
	return err
}

// Waiting reports whether any proposal's fate is still open.
func (h *Holder) Waiting() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.log.waiting) > 0
}

// Abandon answers the calls whose commands a stopped holder has not seen apply. If lost is true they
// are known never to apply.
func (h *Holder) Abandon(lost bool, route *wire.Route) {
	h.mu.Lock()
	log := h.log
	h.log = pipeline{}
	for _, p := range log.waiting {
		if p.end != nil {
			close(p.end)
		}
	}
	h.mu.Unlock()
	for i, p := range log.waiting {
		switch {
		case p.call == nil:
		case p.call.Request.Commit != nil && !lost && i < log.taken:
			fateUnknown.Hit()
			p.call.fail(api.Errorf(api.Code_OUTCOME_UNKNOWN, "range %d lost its holder during the commit", route.Range.Id))
		default:
			p.call.answer(&wire.Response{Redirect: true, Routes: []*wire.Route{route}})
		}
	}
}
