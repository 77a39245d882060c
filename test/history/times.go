package history

import (
	"cmp"
	"slices"
)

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
	var links []*Op
	for _, op := range c.Ops {
		if op.Kind == Backup && op.Outcome == OK {
			links = append(links, op)
		}
	}
	for _, op := range c.Ops {
		if op.Code != NotCovered || op.Kind != Restore && op.Kind != Archive {
			continue
		}
		at := op.ReadAt
		if op.Source != nil {
			at = op.Source.AsOf
		}
		for _, link := range links {
			if link.Return < op.Call && link.ReadAt < at && at <= link.Timestamp {
				c.violate("P7", "coverage", evidence(op, link), "a backup no longer covers %d: %s", at, op.Message)
				break
			}
		}
	}
}
