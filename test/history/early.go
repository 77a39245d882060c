package history

import "slices"

// discardedEarly reports whether an Op is a run that read early, and of which nothing left its call. Any
// other run is held to the committed history, so one that saw a failed attempt can neither commit nor return.
func (o *Op) discardedEarly() bool { return o.Early && o.Outcome != OK }

// checkEarly checks that a discarded run saw one key, as a commit left it or as an attempt that was really
// made would have, and that no newer commit had been acknowledged before the run's call began.
func (c *checker) checkEarly(op *Op) {
	sights := c.model.sights(op)
	if len(op.Reads) != 1 || !op.Reads[0].single() {
		c.violate("P2", "early", evidence(op), "a run read on without knowing that its first read had committed")
		return
	}
	for _, s := range sights {
		acked := s.acked(op.Call)
		committed := s.matches(s.newest(acked)) ||
			slices.ContainsFunc(s.timeline[acked:], func(v version) bool { return s.matches(v) && v.op.Call < op.Return })
		attempted := slices.ContainsFunc(c.model.failed[Row{Key: s.Key, Value: s.Value, Absent: s.Absent}],
			func(attempt *Op) bool { return attempt.Call < op.Return })
		if !committed && !attempted {
			c.violate("P2", "early", evidence(op), "%q was %v, which is neither a current version nor a failed attempt's", s.Key, s)
		}
	}
}
