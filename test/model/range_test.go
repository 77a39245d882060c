package model

import "slices"

// rule is one that a search can leave out.
type rule string

const (
	askMajority   rule = "a hedged read asks a majority"
	onlySure      rule = "a replica in doubt takes no part in a hedged read"
	showOnlyAged  rule = "no follower shows a write that its holder may pass"
	vouchCaughtUp rule = "a holder vouches only for a replica that has all that it has sent and not committed"

	waitOutPermit    rule = "a follower revokes only once its permit has run out"
	listRevocations  rule = "a permit lists what has been revoked"
	permitCeiling    rule = "reads and early votes stay under the permits' ceiling"
	vouchByPermit    rule = "a holder vouches only under permits"
	vouchWithCeiling rule = "a replica that is vouched for takes on its holder's ceiling"

	dropOldVotes rule = "a vote counts only while its voter cannot have restarted"
	doubtByZone  rule = "all doubtful voters of a zone may be old together"
)

// world is the rules and the bounds of one search.
type world struct {
	scene
	without rule
}

func (w *world) has(r rule) bool { return w.without != r }

func (w *world) majority(s *state, in func(*voter) bool) bool {
	count := 0
	for i := range w.zones {
		count += int(bit(in(&s.voters[i])))
	}
	return 2*count > len(w.zones)
}

// decisive reports whether some voters share with every majority one that has forgotten nothing.
func (w *world) decisive(s *state, of func(*voter) weight) bool {
	var heard, old int
	var doubted [maxVoters]int
	for i := range w.zones {
		v := &s.voters[i]
		heard += int(bit(of(v) != silent))
		doubted[v.zone] += int(bit(of(v) == doubtful))
	}
	old = max(min(doubted[0], 1), slices.Max(doubted[1:]))
	if !w.has(doubtByZone) {
		old = min(old, 1)
	}
	return 2*(heard-old) > len(w.zones)
}

// covered reports whether an office's owner believes that it has the lease.
func (w *world) covered(s *state, o officeID, needsPermits bool) bool {
	return s.offices[o].phase == serving &&
		w.majority(s, func(v *voter) bool { return v.ties[o].supported && (v.ties[o].permitted || !needsPermits) })
}

// unbind ends a voter's backing as early as the rules allow. With permits, its long promise goes on, since that is for the whole store.
func (w *world) unbind(v *voter) {
	switch t := &v.ties[v.backs]; {
	case !w.permits:
		t.supported, t.permitted = false, false
	case w.has(waitOutPermit):
		t.permitted = false
	}
	v.backs = 0
}

// resign ends whatever office a voter has, and forgets what only that needed.
func (s *state) resign(v *voter) {
	if v.owns == 0 {
		return
	}
	s.offices[v.owns].phase, s.offices[v.owns].passes = over, false
	for i := range s.voters {
		s.voters[i].ties[v.owns] = tie{}
	}
	v.owns = 0
}

func (s *state) enterTerm(v *voter, term uint8) {
	s.resign(v)
	if term > v.term {
		v.term, v.voted = term, 0
	}
}

func (s *state) owner(o officeID) *voter {
	for i := range s.voters {
		if s.voters[i].owns == o {
			return &s.voters[i]
		}
	}
	return nil
}

func (s *state) lastTerm(l log) uint8 { return s.offices[l.last().office()].term }

func (s *state) commit(v *voter, n uint8) {
	v.committed = max(v.committed, n)
	if prefix := v.log.upTo(n); prefix.beginsWith(s.chosen) {
		s.chosen = prefix
	} else if !s.chosen.beginsWith(prefix) {
		s.broken = lostWrite
	}
}

func (w *world) campaign(s *state, v *voter, o officeID) bool {
	if s.offices[o].phase != vacant || o > 1 && s.offices[o-1].phase == vacant {
		return false
	}
	s.enterTerm(v, v.term+1)
	s.offices[o], v.owns = office{term: v.term, phase: campaigning}, o
	w.castVote(v, o)
	return true
}

func (w *world) castVote(v *voter, o officeID) {
	w.unbind(v)
	v.voted, v.chose, v.ties[o].vote = o, o, v.weight()
}

func (w *world) vote(s *state, v *voter, o officeID) bool {
	term := s.offices[o].term
	if s.offices[o].phase != campaigning || v.ties[o].predates || v.term > term || v.term == term && v.voted != 0 {
		return false
	}
	theirs := s.owner(o).log
	if a, b := s.lastTerm(theirs), s.lastTerm(v.log); a < b || a == b && theirs.n < v.log.n {
		return false
	}
	s.enterTerm(v, term)
	w.castVote(v, o)
	return true
}

func (w *world) win(s *state, v *voter, o officeID) bool {
	if v.owns != o || s.offices[o].phase != campaigning || !w.decisive(s, func(v *voter) weight { return v.ties[o].vote }) {
		return false
	}
	for i := range s.voters {
		s.voters[i].ties[o].vote, s.voters[i].ties[o].predates = silent, false
	}
	s.offices[o].phase = leading
	v.log.add(leaseRecord(o))
	return w.back(s, v, o)
}

// follows reports whether a voter takes entries from an office, and backs it.
func (s *state) follows(v *voter, o officeID) bool {
	phase := s.offices[o].phase
	return (phase == leading || phase == serving) && v.term <= s.offices[o].term && (!v.inDoubt || v.chose == o)
}

// receive gives a follower its leader's log, whose acknowledgement is then lost.
func (w *world) receive(s *state, v *voter, o officeID) bool {
	if !s.follows(v, o) || v.owns == o {
		return false
	}
	s.copyLog(v, o)
	return true
}

func (s *state) copyLog(v *voter, o officeID) {
	leader := s.owner(o)
	if !leader.log.beginsWith(v.log.upTo(v.committed)) {
		s.broken = lostWrite
	}
	s.enterTerm(v, leader.term)
	v.log = leader.log
}

// acknowledge is also the leader's own sync, which may come after it has sent the entries on.
func (w *world) acknowledge(s *state, v *voter, o officeID) bool {
	if !s.follows(v, o) || v.owns != o && !w.receive(s, v, o) {
		return false
	}
	v.ties[o].acked = v.log.n
	return true
}

func (w *world) back(s *state, v *voter, o officeID) bool {
	if !s.follows(v, o) || v.term != s.offices[o].term || v.backs == o {
		return false
	}
	w.unbind(v)
	v.backs, v.ties[o].supported, v.ties[o].permitted = o, true, true
	if w.ceilings && s.offices[o].phase == leading && !v.grantedHigh {
		v.ties[o].reportedLow = v.weight()
	}
	return true
}

// renew is a permit that a store gives while its long promise lasts. It has the higher ceiling.
func (w *world) renew(s *state, v *voter, o officeID) bool {
	t := &v.ties[o]
	if !t.supported || v.backs != o && w.has(listRevocations) {
		return false
	}
	t.permitted = true
	if w.ceilings && o == 1 {
		t.high, v.grantedHigh = true, v.grantedHigh || v.backs == o
	}
	return s.offices[o].phase == serving
}

func (w *world) advance(s *state, v *voter, o officeID) bool {
	if v.owns != o || s.offices[o].phase == campaigning {
		return false
	}
	for n := v.log.n; n > v.committed && v.log.entries[n-1].office() == o; n-- {
		if w.majority(s, func(v *voter) bool { return v.ties[o].acked >= n }) {
			s.commit(v, n)
			s.shown, s.offices[o].passes = max(s.shown, v.log.upTo(n).toLastWrite().n), false
			return true
		}
	}
	return false
}

// acquire starts a lease, with the lowest floor that the reports allow.
func (w *world) acquire(s *state, v *voter, o officeID) bool {
	if v.owns != o || s.offices[o].phase != leading || v.committed < v.log.n {
		return false
	}
	s.offices[o].phase = serving
	s.wroteLow = s.wroteLow || w.decisive(s, func(v *voter) weight { return v.ties[o].reportedLow })
	for i := range s.voters {
		s.voters[i].ties[o].reportedLow = silent
	}
	v.inDoubt = false
	return w.covered(s, o, true)
}

func (w *world) propose(s *state, v *voter, o officeID) bool {
	if v.owns != o || s.offices[o].phase != serving || v.log.last() == write(o) {
		return false
	}
	v.log.add(write(o))
	s.offices[o].passes = w.hedges
	return true
}

func (w *world) vouch(s *state, v *voter, o officeID) bool {
	if !v.inDoubt || !w.covered(s, o, w.has(vouchByPermit)) || v.term > s.offices[o].term {
		return false
	}
	if !v.log.beginsWith(s.owner(o).log.upTo(v.ties[o].acked)) {
		return false // The disk is found to be old.
	}
	s.enterTerm(v, s.offices[o].term)
	if w.has(vouchCaughtUp) && s.owner(o).committed < s.owner(o).log.n {
		s.copyLog(v, o)
	}
	if w.hedges {
		v.since = s.owner(o).log.n
	}
	v.grantedHigh = v.grantedHigh || w.ceilings && w.has(vouchWithCeiling)
	v.inDoubt = false
	return true
}

// restart includes the wait in which the voter's promises run out.
func (w *world) restart(s *state, v *voter, _ officeID) bool {
	if s.restarts == w.restarts {
		return false
	}
	if o := v.owns; o != 0 && v.log.last().office() == o && v.ties[o].acked < v.log.n && v.committed < v.log.n {
		v.log = v.log.upTo(v.log.n - 1)
	}
	s.resign(v)
	for o := range v.ties {
		t := &v.ties[o]
		t.supported, t.permitted, t.predates = false, false, s.offices[o].phase == campaigning
		if w.has(dropOldVotes) {
			t.vote = silent
		}
	}
	if v.reads {
		s.endRead()
	}
	// It has only its stored bound to report, which is above every permit's ceiling.
	v.inDoubt, v.chose, v.backs, v.grantedHigh = true, 0, 0, w.ceilings
	s.restarts++
	return true
}

// putBack is a restart from a copy that was made as the history began. Any later copy has forgotten less.
func (w *world) putBack(s *state, v *voter, o officeID) bool {
	if !v.fragile || !w.restart(s, v, o) {
		return false
	}
	v.fragile, v.term, v.voted, v.log, v.committed, v.grantedHigh = false, 1, 1, log{}, 0, false
	return true
}

// judge makes every read that a holder would serve now.
func (w *world) judge(s *state) {
	for o := officeID(1); o <= w.offices; o++ {
		if !w.covered(s, o, true) {
			continue
		}
		holder := s.owner(o)
		if answers := holder.committed == holder.log.n || s.offices[o].passes; answers && holder.committed < s.shown {
			s.broken = staleRead
		}
	}
	if w.ceilings && w.covered(s, 1, true) && (!w.has(permitCeiling) || w.majority(s, func(v *voter) bool { return v.ties[1].high })) {
		s.readHigh = true
	}
	if s.readHigh && s.wroteLow {
		s.broken = writeBeneathRead
	}
}
