package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/holder"
)

// A follower answers a hedged read once it has applied all that a majority has in its logs, since any write that a
// client has heard of is in one of those. The rules are H1 to H6 of the package's comment.

var (
	hedgeAnswered   = probe.New("hedged_read_answered")
	hedgeAgreed     = probe.New("commit_learnt_without_leader")
	hedgeMetBacklog = probe.New("hedged_read_met_backlog")
	hedgeAged       = probe.New("hedged_read_waited_for_entry_to_age")
)

const (
	// showAfter is no shorter than the holder's PassTime, though their monotonic clocks run 2% apart (H4).
	showAfter = holder.PassTime + holder.PassTime/50
	// hedgePatience is how long a follower tries before it declines.
	hedgePatience = 100 * time.Millisecond
	// It declines sooner if it lacks an entry, which a silent holder may have sent only to others. Then only an election helps.
	behindPatience = 15 * time.Millisecond
	// A voter that has yet to answer is asked again only after askAgain, its backlog and its pace.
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
	// received is when the log last got an entry or the replica was opened, or later.
	received time.Duration
	// No write at or below aged is young (L6). It follows the latest mark in a quiet range, and an earlier one in a busy range.
	aged            hlc.Timestamp
	latest, earlier mark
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
	voters       []voter
	// timer has the reads tended at due, unless that is zero.
	timer *time.Timer
	due   time.Duration
	// Most canvasses have one read, among three voters.
	fewVoters [2]voter
	fewReads  [1]*hedgedRead
}

// voter is another replica of a canvass.
type voter struct {
	*wire.Replica
	// asked is when it was, or zero if it has answered since.
	asked time.Duration
	told  *wire.Telling
}

type hedgedRead struct {
	call *holder.Call
	// It is declined from until on.
	came, until time.Duration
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

// offerHedge declines a read while the store's loops are late. It costs them as much as a write, and its answer would be no
// sooner than the election that it holds up (A4). It may be called on any goroutine.
func (r *Replica) offerHedge(c *holder.Call) {
	if r.env.Permits.Backlog(r.env.Store) > 0 {
		hedgeMetBacklog.Hit()
		r.endHedge(c, nil)
		return
	}
	r.env.Host.Post(r, func() { r.takeHedge(c) })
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
		r.hedges.canvass = r.newCanvass()
	}
	h, now := r.hedges.canvass, r.env.Mono()
	h.reads = append(h.reads, &hedgedRead{call: c, came: now, until: now + hedgePatience, round: h.round + 1, target: r.group.Tell(0).Needed})
}

func (r *Replica) newCanvass() *canvass {
	first := rand.Uint64() >> 1
	h := &canvass{group: r.group, generation: r.desc().Generation, first: first, round: first}
	h.voters, h.reads = h.fewVoters[:0], h.fewReads[:0]
	for _, other := range r.desc().Replicas {
		if other.Store != r.env.Store {
			h.voters = append(h.voters, voter{Replica: other})
		}
	}
	return h
}

func (r *Replica) endCanvass() {
	if timer := r.hedges.timer; timer != nil {
		timer.Stop()
	}
	r.hedges.canvass = nil
}

func (r *Replica) canvassStands() bool {
	return r.mayTell() && r.hedges.group == r.group && r.hedges.generation == r.desc().Generation
}

// endHedge answers a read, or declines it if resp is nil. Its router may have no other way to hear of a new holder.
// It may be called on any goroutine.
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
		r.endCanvass()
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
		for i := range h.voters {
			if v := &h.voters[i]; v.Serial == from.Serial && t.Round > v.told.GetRound() {
				v.asked, v.told = 0, t
			}
		}
	}
}

// TendHedges must follow Applied. It reports whether the replica should be polled again.
func (r *Replica) TendHedges() bool {
	if h := &r.hedges; !r.busy {
		h.age(h.received)
		h.latest = mark{r.machine.Progress.Floor, h.received}
	}
	return r.hedges.canvass != nil && r.tendHedges()
}

func (r *Replica) tendHedges() (committed bool) {
	if !r.canvassStands() {
		r.declineHedges()
		return false
	}
	h, now, majority := r.hedges.canvass, r.env.Mono(), len(r.desc().Replicas)/2+1
	if committed = r.heedVoters(h, majority); committed {
		hedgeAgreed.Hit()
	}
	h.reads = slices.DeleteFunc(h.reads, func(read *hedgedRead) bool {
		h.aim(read, majority, r.machine.Progress.Index, now)
		over := r.carryOn(read, now) || now >= read.until
		if over && now >= read.due {
			r.endHedge(read.call, read.answer)
			return true
		}
		return false
	})
	if len(h.reads) == 0 {
		r.endCanvass()
		return committed
	}
	if last := h.reads[len(h.reads)-1]; !last.targeted {
		r.askVoters(last.round, now)
	}
	r.lookAgain(h, now)
	return committed
}

// heedVoters reports whether the tellings show more to be committed.
func (r *Replica) heedVoters(h *canvass, majority int) bool {
	if r.machine.Progress.Index == r.group.LastIndex() {
		return false
	}
	tellings := append(make([]*wire.Telling, 0, 3), r.telling())
	for _, v := range h.voters {
		if v.told != nil {
			tellings = append(tellings, v.told)
		}
	}
	return r.group.Heed(tellings, majority)
}

// aim fixes a read's target at the longest log of a majority that has spoken since the read came (H1, H2).
func (h *canvass) aim(read *hedgedRead, majority int, applied uint64, now time.Duration) {
	heard, target := 1, read.target
	for _, v := range h.voters {
		if t := v.told; t.GetRound() >= read.round {
			heard, target = heard+1, max(target, t.Needed)
		}
	}
	if !read.targeted && heard >= majority {
		if read.target, read.targeted = target, true; target > applied {
			read.until = min(read.until, now+behindPatience+2*(now-read.came))
		}
	}
}

// askVoters begins a round, for those that have answered none from the wanted one on.
func (r *Replica) askVoters(wanted uint64, now time.Duration) {
	h := r.hedges.canvass
	h.round++
	for i := range h.voters {
		v := &h.voters[i]
		patience := askAgain + r.env.Permits.Backlog(v.Store) + r.env.Liveness.Peer(v.Store).Pace()
		if v.told.GetRound() < wanted && (v.asked == 0 || now >= v.asked+patience) {
			v.asked, r.hedges.hurry = now, true
			r.tell(v.Replica, &wire.RangeMessage{Kind: wire.RangeMessage_ASK, Urgent: true, Telling: &wire.Telling{Round: h.round}})
		}
	}
}

// lookAgain has the reads tended when an answer is due, or the voters may have more to tell. It does so ever more rarely for old ones.
func (r *Replica) lookAgain(h *canvass, now time.Duration) {
	due := now + askAgain
	for _, read := range h.reads {
		if read.answer != nil {
			due = min(due, read.due)
		} else if r.isBehind(read) {
			due = min(due, now+(now-read.came)/4)
		}
	}
	if due = max(due, now+hedgePoll); h.due != 0 && h.due <= due {
		return
	}
	if h.due = due; h.timer != nil {
		h.timer.Reset(due - now)
		return
	}
	h.timer = time.AfterFunc(due-now, func() {
		r.env.Host.Post(r, func() {
			if h.due = 0; h == r.hedges.canvass && r.canvassStands() && slices.ContainsFunc(h.reads, r.isBehind) {
				r.askVoters(h.round+1, r.env.Mono())
			}
		})
	})
}

func (r *Replica) isBehind(read *hedgedRead) bool {
	return read.targeted && read.target > r.machine.Progress.Index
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
		read.keep(nil, youth{}) // That holder may pass its writes for any length of time.
		return true
	}
	hedge := holder.NewHedge(&r.env.Env, r.machine, &r.records, read.call.Request)
	if hedge == nil {
		read.keep(nil, youth{})
		return true
	}
	young := r.youth(now)
	answer, needsDisk := hedge.Read(true)
	if needsDisk {
		r.readOffLoop(read, hedge, r.machine.State, young)
		return false
	}
	read.keep(answer, young)
	if read.due > now {
		hedgeAged.Hit()
	}
	return true
}

// keep holds an answer back if it may show a young write. A scan does not say which deletions it has met.
// Without an answer the read is for the holder, which its router is told at once.
func (read *hedgedRead) keep(answer *wire.Response, young youth) {
	switch read.answer = answer; {
	case answer == nil:
		read.answer = &wire.Response{Redirect: true, Hedged: true}
	case read.call.Request.Get == nil || len(answer.Rows) > 0 && answer.Rows[0].Timestamp > young.above:
		read.due = young.until
	}
}

func (r *Replica) readOffLoop(read *hedgedRead, hedge *holder.Hedge, state *command.State, young youth) {
	read.reading = true
	r.env.Host.Go(func(context.Context) {
		answer, _ := hedge.Read(false)
		r.env.Host.Post(r, func() {
			if r.machine.State != state { // Its rows may have been removed meanwhile (R3).
				answer = nil
			}
			read.keep(answer, young)
		})
	})
}
