package model

func (s *state) reader() *voter {
	for i := range s.voters {
		if s.voters[i].reads {
			return &s.voters[i]
		}
	}
	return nil
}

func (s *state) endRead() {
	s.target, s.owed = 0, 0
	for i := range s.voters {
		v := &s.voters[i]
		v.reads, v.told, v.agreed = false, false, 0
	}
}

// age ends the time in which an office's reads may pass its write.
func (w *world) age(s *state, v *voter, o officeID) bool {
	s.offices[o].passes = false
	return v.owns == o
}

func (w *world) beginRead(s *state, v *voter, o officeID) bool {
	if s.reader() != nil {
		return false
	}
	v.reads, s.owed = true, s.shown
	return w.tell(s, v, o)
}

// tell has a voter say where its log ends. It may do so again, with more to agree on.
func (w *world) tell(s *state, v *voter, _ officeID) bool {
	if s.reader() == nil || (v.inDoubt || v.log.n < v.since) && w.has(onlySure) {
		return false
	}
	if !v.told {
		v.told, s.target = true, max(s.target, v.log.toLastWrite().n)
	}
	durable := v.log
	if v.owns != 0 && durable.last().office() == v.owns && v.ties[v.owns].acked < durable.n {
		durable = durable.upTo(durable.n - 1)
	}
	if s.lastTerm(durable) == v.term {
		v.agreed = durable.last()
	}
	return true
}

// agree commits what a majority has told of, without the leader's word. A leader goes only by acknowledgements, since its vouching rests on that.
func (w *world) agree(s *state, v *voter, _ officeID) bool {
	for n := v.log.n; v.reads && v.owns == 0 && n > v.committed; n-- {
		e := v.log.entries[n-1]
		if w.majority(s, func(v *voter) bool { return v.agreed.office() == e.office() && v.agreed >= e }) {
			s.commit(v, n)
			return true
		}
	}
	return false
}

// learn takes another voter's word that entries are committed.
func (w *world) learn(s *state, from *voter, _ officeID) bool {
	v := s.reader()
	if v == nil || v.owns != 0 || !v.log.beginsWith(from.log.upTo(from.committed)) {
		return false
	}
	s.commit(v, from.committed)
	return true
}

func (w *world) answer(s *state, v *voter, _ officeID) bool {
	if !v.reads || v.committed < s.target || w.has(askMajority) && !w.majority(s, func(v *voter) bool { return v.told }) {
		return false
	}
	seen := v.log.upTo(v.committed).toLastWrite()
	if s.offices[seen.last().office()].passes && w.has(showOnlyAged) {
		return false
	}
	if seen.n < s.owed {
		s.broken = staleRead
	}
	s.shown = max(s.shown, seen.n)
	s.endRead()
	return true
}
