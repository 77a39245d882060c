package rules

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

type entry struct {
	term    uint64
	command *command.Command
}

// store has one replica of a range with one key. Its consensus is Raft with whole logs as messages.
type store struct {
	*cluster
	id          wire.StoreID
	peers       []*support
	incarnation int
	down        bool
	// skew is added to the wall clock. The monotonic one has stood still for lost, and does so now if frozen.
	skew, lost, frozenAt time.Duration
	frozen               bool

	// These are durable.
	term uint64
	vote wire.StoreID
	log  []entry

	settled time.Duration
	machine command.Machine
	// newest is the timestamp of the key's newest version.
	newest  hlc.Timestamp
	backing lease.Backing
	votes   map[wire.StoreID]bool
	lead    *leader
	led     lease.ID
}

type leader struct {
	*lease.Tenure
	match map[wire.StoreID]int
	// serving is set from the lease record until a handoff.
	serving, served bool
	start           hlc.Timestamp
	highWater       lease.HighWater
	intents         txn.Table
	sequence        uint64
}

func (s *store) mono() time.Duration {
	if s.frozen {
		return s.frozenAt - s.lost
	}
	return s.now - s.lost
}

func (s *store) clock() hlc.Timestamp { return hlc.Timestamp(time.Hour + s.now + s.skew) }

func (s *store) peer(id wire.StoreID) lease.Peer { return s.peers[id-1] }

// boot forgets all that is not durable. The log then applies again from its start.
func (s *store) boot() {
	s.incarnation++
	s.down, s.lead, s.votes, s.settled = false, nil, nil, s.mono()+liveness.Period
	s.machine, s.newest = command.NewMachine(&command.State{Range: s.desc}, 0), 0
	s.backing, s.led = lease.NewBacking(s.peer), lease.ID{}
	for _, p := range s.peers {
		p.end()
		p.grant = liveness.Grant{}
	}
}

func (s *store) applied() int { return int(s.machine.Progress.Index) - 1 }

func (s *store) mayVote() bool {
	_, bound := s.backing.Bound()
	return !bound && s.lead == nil && s.mono() >= s.settled
}

func (s *store) lastTerm() uint64 {
	if len(s.log) == 0 {
		return 0
	}
	return s.log[len(s.log)-1].term
}

// see follows a later term, and reports whether the given one is current.
func (s *store) see(term uint64) bool {
	if term > s.term {
		s.resign()
		s.term, s.vote, s.votes = term, 0, nil
	}
	return term == s.term
}

func (s *store) resign() {
	lead := s.lead
	if lead == nil {
		return
	}
	if s.lead = nil; lead.served {
		s.backing.Summarised(lead.ID, lead.highWater.Summary())
	} else {
		s.backing.Summarised(lead.ID, 0)
	}
	s.backing.Released(lead.ID)
	s.led = lead.ID
	s.release()
}

// release is repeated until the store backs a successor (L10).
func (s *store) release() {
	led, summary := s.led, s.backing.Summary()
	s.broadcast(func(to *store) {
		to.backing.Released(led)
		to.backing.Summarised(summary.Lease, summary.Ceiling)
	})
}

func (s *store) campaign(ordered bool) {
	s.see(s.term + 1)
	s.vote, s.votes = s.id, map[wire.StoreID]bool{s.id: true}
	term, lastTerm, length := s.term, s.lastTerm(), len(s.log)
	s.broadcast(func(to *store) {
		if ordered {
			to.backing.Superseded(term)
		} else if !to.mayVote() {
			return
		}
		if !to.see(term) || to.vote != 0 || lastTerm < to.lastTerm() || lastTerm == to.lastTerm() && length < len(to.log) {
			return
		}
		to.vote = s.id
		to.send(s, func() { s.gotVote(to.id, term) })
	})
}

func (s *store) gotVote(from wire.StoreID, term uint64) {
	if s.term != term || s.votes == nil {
		return
	}
	if s.votes[from] = true; !lease.Majority(s.desc, func(id wire.StoreID) bool { return s.votes[id] }) {
		return
	}
	id := lease.ID{Holder: s.id, Term: term}
	s.note("elected", id)
	s.votes, s.lead = nil, &leader{Tenure: lease.NewTenure(id, s.peer), match: map[wire.StoreID]int{}}
	s.lead.Backed(s.id, s.backing.Back(id))
	s.propose(&command.Command{Acquire: &command.Acquire{Holder: s.id}})
}

func (s *store) propose(c *command.Command) {
	s.log = append(slices.Clip(s.log), entry{s.term, c})
	s.replicate()
}

// replicate sends the log, with a claim for backing, and sometimes a snapshot.
func (s *store) replicate() {
	lead, log, commit := s.lead, s.log, s.applied()
	progress, newest := s.machine.Progress.CloneVT(), s.newest
	for _, to := range s.stores {
		prior := lead.Question(to.id)
		s.send(to, func() {
			if !to.see(lead.Term) {
				term := to.term
				to.send(s, func() { s.see(term) })
				return
			}
			if to.votes = nil; to.lastTerm() != lead.Term || len(to.log) < len(log) {
				to.log = log
			}
			if commit > to.applied()+1 && s.oneIn(2) {
				s.note("snapshot", to.id, commit)
				to.machine.Progress, to.newest = progress.CloneVT(), newest
				to.backing.Superseded(max(progress.LeaseTerm, 1))
			}
			to.apply(commit)
			var report lease.Report
			epoch := to.backing.Back(lead.ID)
			if epoch != 0 && prior.Term != 0 {
				report = to.backing.Report(prior)
			}
			to.send(s, func() { s.answered(lead, to.id, len(log), epoch, report) })
		})
	}
}

func (s *store) answered(lead *leader, from wire.StoreID, length int, epoch uint64, report lease.Report) {
	if s.lead != lead {
		return
	}
	if lead.match[from] = max(lead.match[from], length); epoch != 0 {
		lead.Backed(from, epoch)
		lead.Reported(from, report)
		s.acquire()
	}
	if lease.Majority(s.desc, func(id wire.StoreID) bool { return id == s.id || lead.match[id] >= length }) {
		s.apply(length)
	}
}

func (s *store) acquire() {
	if floor, prior, ok := s.lead.Floor(s.desc); ok {
		s.propose(&command.Command{Timestamp: floor, Acquire: &command.Acquire{Holder: s.id, PriorTerm: prior.Term}})
	}
}

func (s *store) apply(commit int) {
	for s.applied() < commit {
		e := s.log[s.applied()]
		accepted := s.machine.Apply(s.machine.Progress.Index+1, e.term, e.command)
		own := s.lead != nil && s.lead.Term == e.term
		if accepted && len(e.command.Writes) > 0 {
			s.newest = e.command.Timestamp
		}
		s.agree(s.machine.Progress, s.newest)
		switch {
		case e.command.Acquire != nil:
			s.leaseRecord(e, accepted, own)
		case own:
			s.check(accepted, "store %d's own command was rejected", s.id)
			s.lead.intents.Remove(func(in *txn.Intent) bool { return in.Timestamp <= s.newest })
			s.acknowledged = max(s.acknowledged, s.newest)
		}
	}
}

func (s *store) leaseRecord(e entry, accepted, own bool) {
	p := s.machine.Progress
	if accepted {
		s.backing.Superseded(e.term)
	}
	switch {
	case own && accepted:
		s.lead.serving, s.lead.served, s.lead.start, s.lead.highWater = true, true, p.Floor, lease.HighWaterFrom(p.Floor)
		s.note(map[bool]string{true: "lease after release", false: "lease after failover"}[e.command.Acquire.PriorTerm == 0], s.id, p.Floor)
	case own:
		prior := lease.ID{Holder: p.Holder, Term: p.LeaseTerm}
		s.lead.Ask(prior)
		s.lead.Reported(s.id, s.backing.Report(prior))
		s.acquire()
	}
}

// serves does not wait for the clock to pass the floor, as a holder does: safety must not need that.
func (s *store) serves() bool {
	lead := s.lead
	return lead != nil && lead.serving && lead.Quorum(s.desc).Cover().Allows(s.mono(), lead.highWater.Next(s.clock()))
}

func (s *store) read() {
	at := s.lead.highWater.Present(s.clock())
	if in := s.lead.intents.Writer(keys.Users.Start, nil, hlc.Max); in != nil {
		at = in.Timestamp - 1
	}
	s.lead.highWater.Record(at)
	s.served(s.id, at, s.newest)
}

func (s *store) write() {
	lead := s.lead
	ts, writes := lead.highWater.Next(s.clock()), []*command.Version{{Key: keys.Users.Start}}
	lead.highWater.Record(ts)
	lead.intents.Add(&txn.Intent{Timestamp: ts, Writes: writes})
	lead.sequence++
	s.propose(&command.Command{Sequence: lead.sequence, Timestamp: ts, Fresh: true, Writes: writes})
}

// handOff sends its order first, so the target may well campaign without the release in its log.
func (s *store) handOff(to *store) {
	lead := s.lead
	lead.serving = false
	s.send(to, func() {
		if to.term == lead.Term {
			to.backing.Superseded(lead.Term + 1)
			to.campaign(true)
		}
	})
	if s.oneIn(4) {
		s.cut(s, s.upTo(2*time.Second))
	}
	s.propose(&command.Command{Sequence: lead.sequence + 1, Timestamp: lead.highWater.Summary(), ReleaseTo: to.id})
}
