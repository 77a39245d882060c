package history

import (
	"slices"
	"strings"
)

// sight is what a read said of one key.
type sight struct {
	Row
	timeline
}

func (s sight) matches(v version) bool {
	return v.meets(s.Row) && (s.Absent || s.Timestamp == 0 || s.Timestamp == v.at)
}

func (s sight) String() string {
	return version{at: s.Timestamp, value: s.Value, live: !s.Absent}.String()
}

// sights spells out an Op's reads: each row, and the absence of each other key in their spans that
// anyone ever wrote.
func (m *model) sights(op *Op) (all []sight) {
	for _, read := range op.Reads {
		rows := slices.SortedFunc(slices.Values(read.Rows), func(a, b Row) int { return strings.Compare(a.Key, b.Key) })
		for _, row := range rows {
			all = append(all, sight{row, m.timelines[row.Key]})
		}
		for _, key := range m.in(read.Span) {
			for len(rows) > 0 && rows[0].Key < key {
				rows = rows[1:]
			}
			if len(rows) == 0 || rows[0].Key != key {
				all = append(all, sight{Row{Key: key, Absent: true}, m.timelines[key]})
			}
		}
	}
	return all
}

func (c *checker) checkReads(op *Op) {
	if op.Kind == Versions {
		c.checkVersions(op)
		return
	}
	if op.discardedEarly() {
		c.checkEarly(op)
		return
	}
	c.checkConditions(op)
	c.checkFingerprint(op)
	for _, read := range op.Reads {
		c.checkOrder(op, read)
	}
	sights := c.model.sights(op)
	if !c.checkCommitted(op, sights) {
		return
	}
	if op.ReadAt != 0 {
		c.checkAt(op, sights, op.ReadAt)
	}
	if op.changes() {
		c.checkAt(op, sights, op.Timestamp)
	} else if op.ReadAt == 0 {
		c.checkAt(op, sights, earliest(op, sights, 0))
	}
	if c.mustBeFresh(op) {
		c.checkFresh(op, sights)
	}
}

func (c *checker) mustBeFresh(op *Op) bool { return op.Fresh && (!op.NeedsClocks || c.goodClocks(op)) }

// checkOrder checks that a scan gave each row once, in order, and none from outside its span.
func (c *checker) checkOrder(op *Op, read Read) {
	for i, row := range read.Rows {
		misplaced := i > 0 && (row.Key == read.Rows[i-1].Key || (row.Key < read.Rows[i-1].Key) != read.Reverse)
		if misplaced || !read.Contains(row.Key) {
			c.violate("P4", "scan-order", evidence(op), "row %d of %q, %q, is repeated or out of place", i, read.Span, row.Key)
			return
		}
	}
}

// checkCommitted checks that no row comes from a write that was said to have applied nothing.
func (c *checker) checkCommitted(op *Op, sights []sight) bool {
	for _, s := range sights {
		if refused := c.model.refused[s.Value]; refused != nil {
			c.violate(promiseOf(refused, "P4"), "not-applied", evidence(op, refused), "%q was %v, which never committed", s.Key, s)
			return false
		}
	}
	return true
}

// checkAt checks that an Op saw the state at a timestamp, and that no write sent after it had ended
// went at or below that timestamp, even one that changes no answer.
func (c *checker) checkAt(op *Op, sights []sight, at uint64) {
	for _, s := range sights {
		want := s.seenBy(op, at)
		if late := want.lastCalled; late != nil && late.Call > op.Return {
			c.violate("P3", "write-under-read", evidence(op, late), "%q was read at %d, and then written at %d", s.Key, at, late.Timestamp)
			return
		}
		if !s.matches(want) {
			c.violate(promiseOf(op, promiseOf(want.op, "P2")), "replay", evidence(op, want.op), "%q at %d was %v, and must be %v", s.Key, at, s, want)
			return
		}
	}
}

// earliest returns the first timestamp, no lower than from, at which all the sights might hold.
func earliest(op *Op, sights []sight, from uint64) uint64 {
	for moved := true; moved; {
		moved = false
		for _, s := range sights {
			if s.matches(s.seenBy(op, from)) {
				continue
			}
			for _, v := range s.timeline[s.upTo(from):] {
				if s.matches(v) && v.op.Call < op.Return {
					from, moved = v.at, true
					break
				}
			}
		}
	}
	return from
}

// checkFresh checks that an Op saw a state that includes every commit acknowledged before it began.
func (c *checker) checkFresh(op *Op, sights []sight) {
	newest := newestAcked(op, sights)
	if s, want, found := firstMismatch(op, sights, earliest(op, sights, newest.at)); found {
		c.violate("P5", "fresh", evidence(op, want.op, newest.op), "%q was %v; after the commits acknowledged before, it is %v", s.Key, s, want)
	}
}

// newestAcked returns the newest version of the sights' keys that was acknowledged before an Op began.
func newestAcked(op *Op, sights []sight) (newest version) {
	for _, s := range sights {
		if v := s.newest(s.acked(op.Call)); v.at > newest.at {
			newest = v
		}
	}
	return newest
}

// firstMismatch finds a sight that does not hold at a timestamp, and the version that does.
func firstMismatch(op *Op, sights []sight, at uint64) (_ sight, want version, found bool) {
	for _, s := range sights {
		if want := s.seenBy(op, at); !s.matches(want) {
			return s, want, true
		}
	}
	return sight{}, version{}, false
}

// checkConditions checks that a commit's conditions held, and that a refusal had a reason.
func (c *checker) checkConditions(op *Op) {
	mayFail := false
	for _, condition := range op.Conditions {
		if v := c.model.timelines[condition.Key].seenBy(op, op.Timestamp); op.changes() && !v.meets(condition) {
			c.violate("P2", "condition", evidence(op, v.op), "%q was %v, against the condition %+v", condition.Key, v, condition)
		}
		mayFail = mayFail || c.mayFail(op, condition)
	}
	if op.Code == ConditionFailed && !mayFail {
		c.violate("P2", "condition", evidence(op), "the conditions %+v held all the while", op.Conditions)
	}
}

// mayFail reports whether a condition may have been false at some time during an Op.
func (c *checker) mayFail(op *Op, condition Row) bool {
	t := c.model.timelines[condition.Key]
	n := t.acked(op.Call)
	return !t.newest(n).meets(condition) ||
		slices.ContainsFunc(t[n:], func(v version) bool { return v.op.Call < op.Return && !v.meets(condition) })
}

func (c *checker) checkFingerprint(op *Op) {
	if op.Sum == nil || op.Kind == Restore {
		return
	}
	var sum fingerprint
	for _, key := range c.model.in(op.Sum.Span) {
		if v := c.model.timelines[key].seenBy(op, op.ReadAt); v.live {
			sum.add(key, v.value)
		}
	}
	c.checkSum(op, sum)
}

// checkVersions checks that a key's history has each commit once, and nothing else. It may leave out
// the deletion of a key that was absent and what no read within the kept history could see.
func (c *checker) checkVersions(op *Op) {
	for _, read := range op.Reads {
		t, rows, forgotten := c.model.timelines[read.From], read.Rows, max(c.forgotten(op), op.Expired)
		for n := t.upTo(op.ReadAt); n > 0; n-- {
			v := t[n-1]
			switch {
			case len(rows) > 0 && rows[0].Timestamp == v.at && v.meets(rows[0]):
				c.checkWriter(op, rows[0], v)
				rows = rows[1:]
			case len(rows) > 0 && rows[0].Timestamp >= v.at:
				n = 0
			case n < len(t) && t[n].at <= forgotten, !v.live && v.at <= forgotten:
			case v.live || t.newest(n-1).live:
				c.violate(promiseOf(v.op, "P1"), "versions", evidence(op, v.op), "%q has lost its version at %d", read.From, v.at)
				return
			}
		}
		if len(rows) > 0 {
			refused := c.model.refused[rows[0].Value]
			c.violate(promiseOf(refused, "P4"), "versions", evidence(op, refused), "no commit wrote the version %+v", rows[0])
		}
	}
}
