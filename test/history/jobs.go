package history

import (
	"slices"
	"time"
)

// links returns the backups that were acknowledged.
func (c *checker) links() (links []*Op) {
	for _, op := range c.Ops {
		if op.Kind == Backup && op.Outcome == OK {
			links = append(links, op)
		}
	}
	return links
}

// expired reports whether the schedule, or an expiry that had begun by some time, was allowed to drop a timestamp.
func (c *checker) expired(at uint64, by time.Duration) bool {
	if c.Keep != 0 && at+uint64(c.Keep) < c.Start+uint64(c.sinceStart(by)+ClockBound) {
		return true
	}
	return slices.ContainsFunc(c.Ops, func(op *Op) bool { return op.Kind == Expiry && op.Call < by && at < op.ReadAt })
}

// checkLatest checks that a backup's latest time never falls back behind an acknowledged link.
func (c *checker) checkLatest() {
	links := c.links()
	for _, op := range c.Ops {
		if !op.Latest || op.Outcome != OK {
			continue
		}
		if i := slices.IndexFunc(links, func(link *Op) bool { return link.Return < op.Call && link.Timestamp > op.ReadAt }); i >= 0 {
			c.violate("P7", "latest", evidence(op, links[i]), "a backup's latest time lies before the end of an acknowledged link")
		}
	}
}

// checkHold checks that the cluster kept the history that a chain's next link needs.
func (c *checker) checkHold(op *Op) {
	if op.Kind == Backup && op.Code == NotCovered && c.goodClocks(op) {
		c.violate("P7", "hold", evidence(op), "a chain could not go on: %s", op.Message)
	}
}

// checkIDs checks that an ID commits at most one transaction, and that no cancelled job took effect.
func (c *checker) checkIDs() {
	committed := map[string]*Op{}
	for _, op := range c.Ops {
		if op.TxnID == "" || !op.changes() {
			continue
		}
		if first := committed[op.TxnID]; first != nil {
			c.violate("P4", "one-id", evidence(op, first), "two transactions committed under %q", op.TxnID)
		}
		committed[op.TxnID] = op
	}
	for _, op := range c.Ops {
		if op.Kind == Cancel && op.Outcome == OK && committed[op.TxnID] != nil {
			c.violate("P8", "cancelled", evidence(op, committed[op.TxnID]), "job %s was cancelled, and took effect", op.TxnID)
		}
	}
}
