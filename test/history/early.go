package history

import "slices"

// discardedEarly reports whether an Op is a run that read early, and of which nothing left its call. Any
// other run is held to the committed history, so one that saw a failed attempt can neither commit nor return.
func (o *Op) discardedEarly() bool { return o.Early && o.Outcome != OK }

// checkEarly checks that a discarded run saw one key, as a commit left it or as an attempt that was really
// made would have, and that no newer commit had been acknowledged before the run's call began. Only a replay may have
// seen other keys too.
func (c *checker) checkEarly(op *Op) {
	sights := c.model.sights(op)
	if len(op.Reads) != 1 || !op.Reads[0].single() {
		if !op.Replay {
			c.violate("P2", "early", evidence(op), "a run read on without knowing that its first read had committed")
		} else if !c.sawOneState(op, sights) {
			c.violate("P2", "early", evidence(op), "a run saw %+v, which neither the commits nor a chain of attempts would give", op.Reads)
		}
		return
	}
	for _, s := range sights {
		if !c.currentOrAttempted(op, s) {
			c.violate("P2", "early", evidence(op), "%q was %v, which is neither a current version nor a failed attempt's", s.Key, s)
		}
	}
}

func (s sight) state() Row { return Row{Key: s.Key, Value: s.Value, Absent: s.Absent} }

func (s sight) current(op *Op) bool {
	acked := s.acked(op.Call)
	return s.matches(s.newest(acked)) ||
		slices.ContainsFunc(s.timeline[acked:], func(v version) bool { return s.matches(v) && v.op.Call < op.Return })
}

func (c *checker) currentOrAttempted(op *Op, s sight) bool {
	return s.current(op) || slices.ContainsFunc(c.model.failed[s.state()], func(attempt *Op) bool { return attempt.Call < op.Return })
}

// sawOneState reports whether a replay saw a fresh committed state, or what a chain of attempts on one key makes of one.
func (c *checker) sawOneState(op *Op, sights []sight) bool {
	stale := func(s sight) bool { return (!op.NeedsClocks || c.goodClocks(op)) && !s.current(op) }
	if together(op, sights) && !slices.ContainsFunc(sights, stale) {
		return true
	}
	return slices.ContainsFunc(sights, func(early sight) bool {
		others := slices.DeleteFunc(slices.Clone(sights), func(s sight) bool { return s.Row == early.Row })
		return early.Timestamp == 0 && c.currentOrAttempted(op, early) && !slices.ContainsFunc(others, stale) && c.follows(op, early, others, false)
	})
}

// follows reports whether an early sight comes from attempts that built on each other, such that all their other reads held
// together with the given ones, and none wrote what a later one read. pastDeletion says that a later one saw the key absent.
func (c *checker) follows(op *Op, early sight, others []sight, pastDeletion bool) bool {
	if !together(op, others) {
		return false
	}
	if together(op, append(slices.Clip(others), early)) {
		return true
	}
	if early.Absent && pastDeletion { // Deletions cannot be told apart, so a shorter chain gives whatever this one could.
		return false
	}
	writers := slices.Clone(c.model.failed[early.state()])
	for _, v := range early.timeline {
		if early.matches(v) {
			writers = append(writers, v.op)
		}
	}
	return slices.ContainsFunc(writers, func(writer *Op) bool {
		if writer.Call >= op.Return || slices.ContainsFunc(writer.Writes, func(w Write) bool {
			return slices.ContainsFunc(others, func(s sight) bool { return s.Key == w.Key })
		}) {
			return false
		}
		reads := c.model.sights(writer)
		i := slices.IndexFunc(reads, func(s sight) bool { return s.Key == early.Key })
		all := slices.Clip(others)
		for _, s := range reads {
			// Once a failover has lost the writer, a wrong clock can put a later write beneath its reads.
			if s.Key != early.Key && c.goodClocks(op) && together(op, []sight{s}) {
				all = append(all, s)
			}
		}
		if i < 0 { // A blind write begins its chain.
			return together(op, all)
		}
		return c.follows(op, reads[i], all, pastDeletion || early.Absent)
	})
}

// together reports whether the commits gave all the sights at one timestamp.
func together(op *Op, sights []sight) bool {
	at := earliest(op, sights, 0)
	return !slices.ContainsFunc(sights, func(s sight) bool { return !s.matches(s.seenBy(op, at)) })
}
