package history

import (
	"cmp"
	"slices"
	"time"
)

// ClockBound is how far a good clock may be from a true one.
const ClockBound = 250 * time.Millisecond

// forgotten returns the latest timestamp that may have passed out of the kept history by the end of an Op.
func (c *checker) forgotten(op *Op) uint64 {
	if c.History == 0 {
		return 0
	}
	until := c.sinceStart(op.Return - c.History) // A leap makes nothing older (T4).
	for _, p := range c.BadClocks {
		if p.From <= op.Return {
			until = max(until, c.sinceStart(min(p.To, op.Return)))
		}
	}
	return c.Start + uint64(max(until+ClockBound, 0))
}

// checkHistory checks that a read is not refused for a time of the record that is past, and still to be kept.
func (c *checker) checkHistory(op *Op) {
	kept := op.ReadAt > max(c.forgotten(op), c.Start+uint64(ClockBound)) && op.ReadAt <= c.Start+uint64(op.Call)
	if op.Kind == Txn && op.Code == NotCovered && kept && c.goodClocks(op) {
		c.violate("P3", "history", evidence(op), "a time that is still to be kept was refused: %s", op.Message)
	}
}

// checkTimes checks that `now` and each backup's end are at or above every commit acknowledged before
// they were asked for. That is promised only while clocks are good.
func (c *checker) checkTimes() {
	var commits, times []*Op
	for _, op := range c.Ops {
		switch {
		case op.Outcome != OK || !c.goodClocks(op):
		case op.changes():
			commits = append(commits, op)
		case op.Kind == Now || op.Kind == Backup:
			times = append(times, op)
		}
	}
	slices.SortFunc(commits, func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	slices.SortFunc(times, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	highest := &Op{}
	for _, op := range times {
		for ; len(commits) > 0 && commits[0].Return < op.Call; commits = commits[1:] {
			if commits[0].Timestamp > highest.Timestamp {
				highest = commits[0]
			}
		}
		if op.Timestamp < highest.Timestamp {
			c.violate("P5", "now", evidence(op, highest), "a time lies below a commit that was acknowledged before")
		}
	}
}

// checkCoverage checks that a time which an acknowledged link covers is never called uncovered.
func (c *checker) checkCoverage() {
	links := c.links()
	for _, op := range c.Ops {
		if op.Code != NotCovered || op.Kind != Restore && op.Kind != Archive {
			continue
		}
		at := op.ReadAt
		if op.Source != nil {
			at = op.Source.AsOf
		}
		if c.expired(at, op.Return) {
			continue
		}
		for _, link := range links {
			if link.Return < op.Call && link.ReadAt < at && at <= link.Timestamp {
				c.violate("P7", "coverage", evidence(op, link), "a backup no longer covers %d: %s", at, op.Message)
				break
			}
		}
	}
}
