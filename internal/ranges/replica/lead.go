package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

var (
	leaseByHandoff  = probe.New("lease_after_release")
	leaseByFailover = probe.New("lease_after_failover")
	handoffFailed   = probe.New("handoff_failed")
	steppedDown     = probe.New("leader_stepped_down")
)

// A leader that cannot serve steps down after these times (L10).
const (
	handoffTime = time.Second
	startTime   = 3 * time.Second
	lapseTime   = 300 * time.Millisecond
)

const (
	// promptTime is how long followers are told of commits at once, after an entry that they act on.
	promptTime = 100 * time.Millisecond
	// Otherwise an entry tells them once clumpTime has passed, or enough entries have gathered.
	clumpTime = 500 * time.Millisecond
	// quietTime is how long they wait if no entry comes.
	quietTime = time.Second
)

// leadership is the state of one term as leader. What each entry needs comes first.
type leadership struct {
	*lease.Tenure
	stall stall
	// promptUntil ends the promptTime and clumpEnds the clumpTime. proposed is when the holder last had a command.
	promptUntil, clumpEnds, proposed time.Duration

	longCatchUp
	rationing rationing
	// nudgedUntil ends the nudgeTime.
	nudgedUntil time.Duration
	offer       offer
	calm        calm
	// deadline is when to step down unless things get better, or zero.
	deadline       time.Duration
	handingOff     bool
	claims, probes repeat
	followers      map[uint32]*follower
	// first is the index of the term's first entry, and last the last index of the log as of the previous tick.
	first, last uint64
	// idlePolls counts the ticks since that last changed which have found the group unsteady beside an absent follower.
	idlePolls int
	// excused is the time that its loop has lost, and slowestRound the longest backlog of its voters before it served.
	excused, slowestRound time.Duration
	// requests is how many the replica had served before.
	requests uint64
	// outpacedAt is the last sync that a commit was found to wait for.
	outpacedAt uint64
	// began is when the term did, and repeated when a claim or a probe last was.
	began, repeated time.Duration
	// ordered says that the last holder ordered the term, and served that it has had a holder.
	ordered, served bool
	// hedged says that it keeps the rules on which hedged reads rest. That lasts for the term, since followers go by it.
	hedged bool
	// unpermitted bounds the reads that it allowed before it needed permits. renewing says that its claims wait for one.
	unpermitted hlc.Timestamp
	renewing    bool
	// hurried says that the followers have had an urgent message since the lease record.
	hurried bool
}

type follower struct {
	// generation is that of the descriptor it has applied, and match its log's end at the last tick.
	generation, match uint64
	// applied is how far it had come when it last backed the term, or took a copy.
	applied uint64
	inquiry inquiry
	// doubtful says that it backs the term, but has yet to be vouched for.
	doubtful bool
	// hedged and permitted say that it knows the leadership to be so.
	hedged, permitted bool
	owed              owed
	lag
	// retained is when the log was last asked to keep the entries that it lacks.
	retained time.Duration
	failed   failedCopies
	// damagedUntil is when its last request for a copy in place of its rows lapses.
	damagedUntil time.Duration
	// oddUntil is when its last word that it is odd lapses.
	oddUntil time.Duration
	unsplit  unsplit
}

func (l *leadership) follower(serial uint32) *follower {
	if l.followers[serial] == nil {
		l.followers[serial] = &follower{}
	}
	return l.followers[serial]
}

// knows reports whether the follower has heard which rules a leadership keeps.
func (f *follower) knows(l *leadership) bool {
	return f.hedged == l.hedged && f.permitted == l.Permitted()
}

// noteRole catches up with a change of Raft's role.
func (r *Replica) noteRole() {
	status := r.group.Status()
	if r.lead != nil && (!status.Leads || status.Term != r.lead.Term) {
		r.resign()
	}
	if r.lead == nil && status.Leads {
		r.elected(status.Term)
	}
}

func (r *Replica) elected(term uint64) {
	id, now := lease.ID{Holder: r.env.Store, Term: term}, r.env.Mono()
	r.lead = &leadership{Tenure: lease.NewTenure(id, r.peer), began: now, deadline: now + r.stretched(startTime), promptUntil: now + promptTime, followers: map[uint32]*follower{}}
	r.lead.ordered, r.election = r.election.orderedTerm == term, election{ledTerm: term}
	r.trust.term, r.lead.Zones = term, r.env.Zones
	r.lead.hurried, r.lead.first, r.ousting.candidate = r.Urgent(), r.group.LastIndex()+1, 0
	r.lead.requests = r.traffic.requests.Load()
	r.allowHedges()
	r.requirePermits()
	if r.ballot.sealedTerm == term {
		electedUnderSeal.Hit()
		r.lead.Sealed(r.ballot.partner)
	}
	r.lead.Backed(id.Holder, r.promise(id))
	r.setHint(id)
	if r.lastHolderIsLost() {
		r.askAbout(r.machine)
		return
	}
	r.claim(now)
	// After a handoff this record is all that it takes. Otherwise it fails, and by then all earlier
	// entries have applied, so the lease to ask about is known.
	r.group.Propose(&command.Command{Acquire: &command.Acquire{Holder: id.Holder}})
}

// resign ends this replica's lease, if it has one, for good.
func (r *Replica) resign() {
	lead := r.lead
	if lead == nil {
		return
	}
	if !lead.served {
		// Its lease record may commit all the same, and the next leader would then wait out its ceilings.
		r.backing.Summarised(lead.ID, 0)
	} else if r.holderTerm == lead.Term {
		r.backing.Summarised(lead.ID, r.holder.Stop())
	}
	r.recall.end()
	r.endRationing()
	r.backing.Released(lead.ID)
	now := r.env.Mono()
	r.lead, r.election = nil, election{ledTerm: lead.Term, resigned: now, leaving: lead.handingOff && r.hint.Holder == r.env.Store}
	if r.hint.Holder == r.env.Store {
		r.hint = lease.ID{}
	} else {
		r.election.awaitSuccessor(now)
	}
	r.publish()
	if lead.Permitted() {
		r.env.Permits.Stir()
	}
}

func (r *Replica) stepDown() {
	steppedDown.Hit()
	r.resign()
	r.group.StepDown()
}

// dropHolder forgets a stopped holder. If lost is true, its open proposals will never apply.
func (r *Replica) dropHolder(lost bool) {
	if r.holder != nil {
		r.holder.Abandon(lost, r.Route())
		r.holder, r.holderTerm = nil, 0
	}
}

// claim asks each follower for what is still wanted of it, and reports whether a live one was asked.
func (r *Replica) claim(now time.Duration) (asked bool) {
	lead, due, active, sent := r.lead, now >= r.lead.claims.due, false, false
	aside, _ := r.group.Aside()
	for _, to := range r.desc().Replicas {
		prior := lead.Question(to.Store)
		if to.Store == r.env.Store || !r.inTouch(to.Store) {
			continue
		}
		if f := lead.follower(to.Serial); lead.Backs(to.Store, now) && prior.Term == 0 && f.generation >= r.desc().Generation && !f.doubtful && f.knows(lead) {
			continue
		}
		if r.awaitsSplit(to, now) {
			continue
		}
		asked, active = true, active || to.Serial != aside
		if due && (lead.claims.tries > 0 || to.Serial == aside) {
			gotTurn := r.mayRepeat(now, lead.claims)
			if !gotTurn && lead.claims.tries == 0 {
				continue // The others' first claims neither wait for this one, nor go again until it has gone.
			}
			due = gotTurn
		}
		due = due && !r.claimAwaitsPermit(to, now)
		if due {
			r.sendClaim(to, now)
			sent = true
		}
	}
	if !asked {
		lead.claims.heeded(now)
	} else if due && sent {
		lead.claims.sent(now)
	}
	// A follower that restarted, or lost a message, may have the whole log and not know it is committed.
	if active && due && r.Holder() != nil {
		r.group.Probe()
	}
	return asked
}

func (r *Replica) sendClaim(to *wire.Replica, now time.Duration) {
	lead, prior := r.lead, r.lead.Question(to.Store)
	claim := &wire.RangeMessage{Kind: wire.RangeMessage_CLAIM, Term: lead.Term, PriorHolder: prior.Holder, PriorTerm: prior.Term, Handoff: lead.ordered}
	claim.Hedged = lead.hedged
	if claim.Permits = lead.Permitted(); claim.Permits {
		claim.Ceiling = max(lead.unpermitted, r.env.Permits.With(to.Store).Asked())
	}
	if aside, _ := r.group.Aside(); to.Serial == aside {
		claim.Context = r.desc().Start
	}
	r.tell(to, r.vouchIn(claim, to, now))
}

func (r *Replica) backed(by *wire.Replica, m *wire.RangeMessage) {
	lead := r.lead
	// A store that has since said farewell may be sealed out, and must then allow no further reads (R14).
	if lead == nil || m.Term != lead.Term || r.env.Seals.Stopped(by.Store) {
		return
	}
	f := lead.follower(by.Serial)
	f.generation, f.doubtful, f.applied = m.Generation, m.Doubtful, m.Index
	f.hedged, f.permitted = m.Hedged, m.Permits
	r.group.Locate(by.Serial, m.RejectHint)
	news := lead.Backed(by.Store, m.Epoch)
	if news && !lead.served && r.env.Liveness.Peer(by.Store).Slow() {
		r.group.Supply(by.Serial, m.RejectHint)
	}
	r.noteSplit(f)
	r.noteAnswer(f)
	r.noteOdd(f, m.Odd)
	r.noteReached(by, m.Index, r.env.Mono())
	lead.Reported(by.Store, lease.Report{Lease: lease.ID{Holder: m.PriorHolder, Term: m.PriorTerm}, Ceiling: m.Ceiling, Exact: m.Exact, Doubtful: m.Doubtful})
	r.acquireAboveReports()
	if h := r.Holder(); h != nil {
		if news {
			h.SetQuorum(r.quorum())
		}
		r.tickHolder(h, r.env.Mono())
	}
}

func (r *Replica) quorum() lease.Quorum {
	if r.lead == nil {
		return lease.Quorum{}
	}
	return r.lead.Quorum(r.desc())
}

// leaseRecord acts on a lease record of this replica's own term, which left the range in state m.
func (r *Replica) leaseRecord(c *command.Command, accepted bool, m command.Machine) {
	if !accepted {
		r.askAbout(m)
		return
	}
	h, err := holder.New(&r.env.Env, m, &r.records, r.quorum(), r.wake)
	if r.env.Engine.MetDamage(err) && r.Shared() {
		r.stepDown()
		return
	} else if err != nil {
		r.env.Host.Fatal(err)
		return
	}
	if r.lead.hedged {
		h.AllowHedges()
	}
	if r.handover != nil {
		h.Inherit(r.handover)
	}
	r.holder, r.holderTerm, r.lead.deadline, r.lead.served = h, r.lead.Term, 0, true
	r.turn.end()
	if c.Acquire.PriorTerm == 0 {
		leaseByHandoff.Hit()
		r.lead.promptUntil = 0
		r.urgent.Store(false)
	} else {
		leaseByFailover.Hit()
	}
	// The last holder may not have lived to publish its last change.
	if c.Acquire.PriorTerm != 0 || r.unpublished {
		r.unpublished = false
		r.env.Host.Publish(r.desc())
	}
	r.vouch(m.Progress.Index)
	r.tickHolder(h, r.env.Mono())
	r.publish()
	if r.ballot.epochs != nil {
		// Followers that are in doubt can be vouched for now.
		r.ballot, r.lead.claims = ballot{}, repeat{}
		r.claim(r.env.Mono())
	}
}

// acquireAboveReports proposes a lease record that raises the floor over the last holder's reads (L9).
func (r *Replica) acquireAboveReports() {
	if floor, prior, ok := r.lead.Floor(r.desc()); ok {
		r.group.Propose(&command.Command{Timestamp: floor, Acquire: &command.Acquire{Holder: r.env.Store, PriorTerm: prior.Term}})
	}
}

func (r *Replica) proposeQueued(now time.Duration) {
	if r.lead == nil || r.holderTerm != r.lead.Term {
		return
	}
	if heir := r.holder.TakeInquiry(); heir != 0 {
		r.inquire(heir, now)
	}
	proposals := r.holder.Take(make([]command.Proposal, 0, 4))
	if len(proposals) == 0 {
		return
	}
	r.lead.proposed = now
	if slices.ContainsFunc(proposals, followersActOn) {
		r.lead.promptUntil = now + promptTime
	}
	announce := now >= r.lead.clumpEnds || now < r.lead.promptUntil
	if announce {
		r.lead.clumpEnds = now + clumpTime
	}
	if !r.group.ProposeAll(proposals, announce) {
		r.noteRole()
		return
	}
	if to := proposals[len(proposals)-1].Command.GetReleaseTo(); to != 0 {
		r.lead.handingOff, r.lead.deadline = true, now+handoffTime
		r.hurryIfBusy(now)
		if r.group.Transfer(r.desc().ReplicaOn(to).Serial) {
			r.noteRole()
			r.election.awaitSuccessor(now)
			r.election.successor, r.election.successorEpoch = to, r.peer(to).Grant().Epoch
			r.ousting.lookAfter(to, now)
		}
	}
}

func followersActOn(p command.Proposal) bool {
	c := p.Command
	return c != nil && (c.State != nil || c.Slow() || c.ReleaseTo != 0)
}

func (r *Replica) covers(c lease.Cover, now time.Duration) bool {
	return c.Allows(now, hlc.Add(r.env.Clock.Now(), time.Millisecond))
}

// pastDeadline reports whether a leader has had its time. One that has yet to serve has some rounds at its voters' pace.
func (r *Replica) pastDeadline(now time.Duration) bool {
	lead := r.lead
	if lead.served {
		return lead.deadline != 0 && now >= lead.deadline
	}
	lead.slowestRound = max(lead.slowestRound, r.othersBacklog())
	return lead.deadline != 0 && now >= lead.deadline+startRounds*lead.slowestRound
}

func (r *Replica) leadTick(now time.Duration) (due time.Duration) {
	lead := r.lead
	h := r.Holder()
	lead.calm.until = 0
	r.allowHedges()
	r.requirePermits()
	if h != nil && !lead.handingOff {
		lead.calm.cover = r.quorum().Support()
		if r.covers(lead.calm.cover, now) {
			lead.deadline = 0
		} else if lead.deadline == 0 {
			lead.deadline = now + lapseTime
		}
	}
	if r.pastDeadline(now) || !r.env.Liveness.ClockOK() || r.revoked.Load() >= lead.Term {
		if lead.handingOff {
			handoffFailed.Hit()
		}
		r.stepDown()
		return now
	}
	if r.machine.State.FrozenFor != 0 {
		r.auditIfLonely(now)
	}
	poll := r.paceFollowers(now)
	due = Never
	if r.claim(now) {
		due = r.nextRepeat(lead.claims)
	}
	if h != nil {
		upkeep := cmp.Or(r.tickHolder(h, now), Never)
		due = min(due, r.offerSeal(h, now))
		if due == Never && !poll {
			r.noteCalm(now)
		}
		due = min(due, upkeep)
	}
	probeDue := r.awaitFollowers(now)
	due = min(due, probeDue, r.portionDue(now))
	switch {
	case h != nil && r.cannotCommit(now):
		r.giveUp(now)
		return now
	case probeDue <= now || lead.deadline != 0 || poll:
		return now
	case !r.group.OwesCommit():
		return due
	case now < lead.proposed+quietTime:
		return min(due, lead.proposed+quietTime)
	}
	r.group.Announce()
	return now
}

// probe sends heartbeats if a live follower is stuck, and reports whether one is behind at all.
func (r *Replica) probe(now time.Duration) (behind bool) {
	lead, stuck := r.lead, false
	var lowest uint64 = 1<<64 - 1
	aside, _ := r.group.Aside()
	last := r.group.Followers(func(f consensus.Follower) {
		known := lead.follower(f.Serial)
		rationed := f.Serial == lead.rationing.serial
		if !rationed && r.inTouch(r.member(f.Serial).Store) && (f.Serial != aside || !r.recall.queued && !r.awaitsSplit(r.member(aside), now)) {
			lowest = min(lowest, f.Match)
			stuck = stuck || f.Serial != aside && f.Match == known.match && f.Match < lead.last
		}
		if !known.caughtUp && (rationed || f.Match > known.match) && f.Match < lead.last && now >= known.retained+lagTime {
			known.retained = now
			r.env.Host.Retain(raftlog.Want{Group: r.id, Above: f.Match})
		}
		if f.Match > known.match {
			lead.stall.gained = now
		}
		known.match = f.Match
	})
	if lowest >= lead.last && !r.recall.offered && lead.claims.tries == 0 {
		r.recall.end()
	}
	lead.stall.note(r.group.Status().Commit, lead.last, now)
	lead.last = last
	if !stuck {
		lead.probes.heeded(now)
	} else if now >= lead.probes.due {
		if gotTurn := r.mayRepeat(now, lead.probes); gotTurn {
			lead.probes.sent(now)
			r.group.ProbeLaggards()
		}
	}
	return lowest < last
}

// tickHolder tells the holder how its followers are doing, with a tick.
func (r *Replica) tickHolder(h *holder.Holder, now time.Duration) (due time.Duration) {
	d, last := r.desc(), r.group.LastIndex()
	followers := holder.Followers{Generation: d.Generation}
	r.group.Followers(func(f consensus.Follower) {
		store, known := r.member(f.Serial).Store, r.lead.follower(f.Serial)
		if !r.inTouch(store) {
			known.lag = lag{}
			return
		}
		followers.Live = append(followers.Live, store)
		if now < known.damagedUntil {
			followers.Damaged = append(followers.Damaged, store)
		}
		if (r.copies[f.Serial] == copyUnderWay || now < known.damagedUntil) && r.member(f.Serial).Role != wire.Replica_LEARNER {
			followers.Copying = append(followers.Copying, store)
		}
		if now < known.oddUntil {
			followers.Odd = append(followers.Odd, store)
		}
		if known.failed.persistent() {
			followers.Failing = append(followers.Failing, store)
		}
		known.note(f.Match, last, now)
		// A follower backs its leader anew after each restart, and says then whether it is vouched for.
		if !r.lead.Backs(store, now) || known.doubtful {
			return
		}
		r.noteReached(r.member(f.Serial), f.Match, now)
		if r.unproven(known) {
			followers.Unproven = append(followers.Unproven, store)
			if known.inquiry.failed {
				followers.Backlogged = append(followers.Backlogged, store)
			}
		}
		if known.caughtUp {
			followers.Current = append(followers.Current, store)
		}
		if f.Streaming && f.Match >= max(r.lead.last, r.lead.first) && !r.env.CatchUps.busy(store, now) && known.generation >= d.Generation {
			followers.Ready = append(followers.Ready, store)
		}
	})
	r.lead.calm.followers = followers
	return r.runUpkeep(h, now)
}

// runUpkeep gives the holder a tick, and starts its background tasks.
func (r *Replica) runUpkeep(h *holder.Holder, now time.Duration) (due time.Duration) {
	followers := r.lead.calm.followers
	tasks, due := h.Tick(followers)
	if len(followers.Damaged) > 0 || len(followers.Odd) > 0 {
		due = now // An idle range would never learn that they are mended.
	}
	for _, task := range tasks {
		r.env.Host.Go(func(ctx context.Context) { task(ctx, r.env.Host.Ask) })
	}
	return due
}
