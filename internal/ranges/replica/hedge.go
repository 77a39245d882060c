package replica

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/holder"
)

// A follower answers a hedged read once it has applied all that a majority has in its logs, since any write that a
// client has heard of is in one of those. The rules are H1 to H6 of docs/architecture.md.

var (
	hedgeAnswered = probe.New("hedged_read_answered")
	hedgeAgreed   = probe.New("commit_learnt_without_leader")
	hedgeAged     = probe.New("hedged_read_waited_for_entry_to_age")
)

const (
	// showAfter is no shorter than the holder's PassTime, though their monotonic clocks run 2% apart (H4).
	showAfter = holder.PassTime + holder.PassTime/50
	// hedgePatience is how long a follower tries before it declines.
	hedgePatience = 100 * time.Millisecond
	// A voter that has yet to answer is asked again only after askAgain.
	askAgain = 10 * time.Millisecond
	// hedgePoll is the least time between two looks at reads that wait.
	hedgePoll = 500 * time.Microsecond
)

// Hedging is what a store's replicas share for hedged reads. It is safe for concurrent use.
type Hedging struct {
	On                 atomic.Bool
	Answered, Declined atomic.Uint64
}

// hedges is a replica's part in hedged reads.
type hedges struct {
	// term is the latest whose leader has said that it keeps H4 and H6.
	term uint64
	// received is when the log last got an entry, or later.
	received time.Duration
	// hurry says that a question or an answer waits for the next poll.
	hurry bool
	// canvass is nil unless reads wait.
	*canvass
}

// canvass is the hedged reads that wait in one configuration, and what its other voters have said for them.
type canvass struct {
	group      *consensus.Group
	generation uint64
	reads      []*hedgedRead
	// The rounds of questions are numbered at random, so that no answer to an earlier canvass or run counts.
	first, round uint64
	// Both go by serial numbers. asked has only the voters that have yet to answer.
	asked map[uint32]time.Duration
	told  map[uint32]*wire.Telling
	timed bool
}

type hedgedRead struct {
	call *holder.Call
	came time.Duration
	// round is the first that is asked after it came. Once a majority has answered that, it must see the log up to target.
	round, target uint64
	targeted      bool
	// reading says that it is at the disk. Its answer is kept until due.
	reading bool
	answer  *wire.Response
	due     time.Duration
}

// allowHedges is for a leader. Its holder is bound before any follower hears so.
func (r *Replica) allowHedges() {
	if !r.lead.hedged && r.env.Hedging.On.Load() {
		r.lead.hedged, r.hedges.term = true, r.lead.Term
		if r.holderTerm == r.lead.Term {
			r.holder.AllowHedges()
		}
	}
}

// mayTell reports whether the replica has forgotten nothing, and counts for a majority of plain voters (H1).
func (r *Replica) mayTell() bool {
	return r.group != nil && !r.removed && r.Current() && !r.Unsound() && !r.Odd() && r.desc().Settled()
}

// takeHedge begins a read, which TendHedges carries on.
func (r *Replica) takeHedge(c *holder.Call) {
	if !r.env.Hedging.On.Load() || !c.Request.Hedgeable() || !r.mayTell() || !r.env.Liveness.ClockOK() {
		r.endHedge(c, nil)
		return
	}
	if r.hedges.canvass != nil && !r.canvassStands() {
		r.declineHedges()
	}
	if r.hedges.canvass == nil {
		first := rand.Uint64() >> 1
		r.hedges.canvass = &canvass{
			group: r.group, generation: r.desc().Generation, first: first, round: first,
			asked: map[uint32]time.Duration{}, told: map[uint32]*wire.Telling{},
		}
	}
	h := r.hedges.canvass
	h.reads = append(h.reads, &hedgedRead{call: c, came: r.env.Mono(), round: h.round + 1, target: r.group.Tell(0).Needed})
}

func (r *Replica) canvassStands() bool {
	return r.mayTell() && r.hedges.group == r.group && r.hedges.generation == r.desc().Generation
}

// endHedge answers a read, or declines it if resp is nil. Its router may have no other way to hear of a new holder.
func (r *Replica) endHedge(c *holder.Call, resp *wire.Response) {
	if resp == nil {
		resp = &wire.Response{Redirect: true}
	}
	if resp.Redirect {
		r.env.Hedging.Declined.Add(1)
	} else {
		r.env.Hedging.Answered.Add(1)
		hedgeAnswered.Hit()
		resp.Hedged = true
	}
	if route := r.Route(); route.Holder != 0 {
		resp.Routes = []*wire.Route{route}
	}
	resp.Contended = true // so that it waits for no batch to fill
	c.Done(resp)
}

func (r *Replica) declineHedges() {
	if h := r.hedges.canvass; h != nil {
		r.hedges.canvass = nil
		for _, read := range h.reads {
			r.endHedge(read.call, nil)
		}
	}
}

func (r *Replica) telling() *wire.Telling {
	t := r.group.Tell(r.hedges.term)
	t.Generation = r.desc().Generation
	return t
}

// receiveTelling takes a question or an answer. One that is unfit to answer says nothing.
func (r *Replica) receiveTelling(from *wire.Replica, m *wire.RangeMessage) {
	switch t, h := m.Telling, r.hedges.canvass; {
	case r.member(from.Serial) == nil:
	case m.Kind == wire.RangeMessage_ASK && r.mayTell():
		answer := r.telling()
		answer.Round, r.hedges.hurry = t.Round, true
		r.tell(from, &wire.RangeMessage{Kind: wire.RangeMessage_TELL, Urgent: true, Telling: answer})
	case m.Kind == wire.RangeMessage_TELL && h != nil && t.Generation == h.generation && h.first < t.Round && t.Round <= h.round:
		delete(h.asked, from.Serial)
		if t.Round > h.told[from.Serial].GetRound() {
			h.told[from.Serial] = t
		}
	}
}

// TendHedges must follow Applied. It reports whether the replica should be polled again.
func (r *Replica) TendHedges() bool { return r.hedges.canvass != nil && r.tendHedges() }

func (r *Replica) tendHedges() (committed bool) {
	if !r.canvassStands() {
		r.declineHedges()
		return false
	}
	h, now, majority := r.hedges.canvass, r.env.Mono(), len(r.desc().Replicas)/2+1
	if committed = r.group.Heed(append(slices.Collect(maps.Values(h.told)), r.telling()), majority); committed {
		hedgeAgreed.Hit()
	}
	h.reads = slices.DeleteFunc(h.reads, func(read *hedgedRead) bool {
		h.aim(read, majority)
		over := r.carryOn(read, now) || now >= read.came+hedgePatience
		if over && now >= read.due {
			r.endHedge(read.call, read.answer)
			return true
		}
		return false
	})
	if len(h.reads) == 0 {
		r.hedges.canvass = nil
		return committed
	}
	if last := h.reads[len(h.reads)-1]; !last.targeted {
		r.askVoters(last.round, now)
	}
	r.lookAgain(h, now)
	return committed
}

// aim fixes a read's target at the longest log of a majority that has spoken since the read came (H1, H2).
func (h *canvass) aim(read *hedgedRead, majority int) {
	heard, target := 1, read.target
	for _, t := range h.told {
		if t.Round >= read.round {
			heard, target = heard+1, max(target, t.Needed)
		}
	}
	if !read.targeted && heard >= majority {
		read.target, read.targeted = target, true
	}
}

// askVoters begins a round, for those that have answered none from the wanted one on.
func (r *Replica) askVoters(wanted uint64, now time.Duration) {
	h := r.hedges.canvass
	h.round++
	for _, to := range r.desc().Replicas {
		at, awaited := h.asked[to.Serial]
		if to.Store != r.env.Store && h.told[to.Serial].GetRound() < wanted && (!awaited || now >= at+askAgain) {
			h.asked[to.Serial], r.hedges.hurry = now, true
			r.tell(to, &wire.RangeMessage{Kind: wire.RangeMessage_ASK, Urgent: true, Telling: &wire.Telling{Round: h.round}})
		}
	}
}

// lookAgain has the reads tended when an answer is due, or the voters may have more to tell. It does so ever more rarely for old ones.
func (r *Replica) lookAgain(h *canvass, now time.Duration) {
	if h.timed {
		return
	}
	h.timed = true
	pause := max(hedgePoll, min((now-h.reads[len(h.reads)-1].came)/4, showAfter))
	r.env.Host.Go(func(ctx context.Context) {
		pace.Sleep(ctx, pause)
		r.env.Host.Post(r, func() {
			h.timed = false
			behind := func(read *hedgedRead) bool { return read.target > r.machine.Progress.Index }
			if h == r.hedges.canvass && r.canvassStands() && slices.ContainsFunc(h.reads, behind) {
				r.askVoters(h.round+1, r.env.Mono())
			}
		})
	})
}

// carryOn makes a read once the replica has come far enough, and reports whether it is over but for its due time.
func (r *Replica) carryOn(read *hedgedRead, now time.Duration) (over bool) {
	p := r.machine.Progress
	switch {
	case read.answer != nil:
		return true
	case !read.targeted || p.Index < read.target || r.busy || read.reading:
		return false
	case p.LeaseTerm > r.hedges.term && !p.Released:
		read.keep(nil, 0) // That holder may pass its writes for any length of time.
		return true
	}
	hedge := holder.NewHedge(&r.env.Env, r.machine, &r.records, read.call.Request)
	if hedge == nil {
		read.keep(nil, 0)
		return true
	}
	due := max(r.hedges.received, r.opened) + showAfter
	if due > now {
		hedgeAged.Hit()
	}
	answer, needsDisk := hedge.Read(true)
	if needsDisk {
		r.readOffLoop(read, hedge, r.machine.State, due)
		return false
	}
	read.keep(answer, due)
	return true
}

// keep holds an answer back until it is due. Without one the read is for the holder, which its router is told at once.
func (read *hedgedRead) keep(answer *wire.Response, due time.Duration) {
	if read.answer, read.due = answer, due; answer == nil {
		read.answer, read.due = &wire.Response{Redirect: true, Hedged: true}, 0
	}
}

func (r *Replica) readOffLoop(read *hedgedRead, hedge *holder.Hedge, state *command.State, due time.Duration) {
	read.reading = true
	r.env.Host.Go(func(context.Context) {
		answer, _ := hedge.Read(false)
		r.env.Host.Post(r, func() {
			if r.machine.State != state { // Its rows may have been removed meanwhile (R3).
				answer = nil
			}
			read.keep(answer, due)
		})
	})
}
