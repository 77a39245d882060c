package chain

import (
	"regexp"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A standby stores its rows under the primary's timestamps. So a chain that its cluster began while it was empty never
// gets them, and is incomplete from its first link after the promotion (B10). Release c0f6c2cb wrote such links.

// refuseIncomplete ends the trusted links before the i-th.
func (c *Chain) refuseIncomplete(i int) {
	c.Damage = damaged("%v lacks rows that the cluster got as a standby, since its chain was begun before that", c.Links[i].ID())
	c.Links, c.Incomplete = c.Links[:i], true
	c.Merged = slices.DeleteFunc(c.Merged, func(m *chainpb.Merged) bool { return i == 0 || m.Last > c.Last().Link })
}

// FirstAcross returns the link that takes the chain past the time at which a promoted standby's own times begin.
func (c Chain) FirstAcross(ownFrom hlc.Timestamp) (Link, bool) {
	i := slices.IndexFunc(c.Links, func(l Link) bool { return l.End >= ownFrom })
	if i < 0 || c.FullEnd() >= ownFrom {
		return Link{}, false
	}
	return c.Links[i], true
}

// EndBefore stops trusting the link that FirstAcross returns, and all after it.
func (c *Chain) EndBefore(ownFrom hlc.Timestamp) {
	if l, ok := c.FirstAcross(ownFrom); ok {
		c.refuseIncomplete(c.index(l.Link))
	}
}

// standbyEvent matches what release c0f6c2cb recorded of a standby's job: its ID, and what became of it.
var standbyEvent = regexp.MustCompile(`^standby (\d+) (started|succeeded|failed|cancelled)`)

// endBeforePromotion is EndBefore for a reader with no cluster. A link of all keys shows a promotion in two ways at once:
// the chain has the events of a standby that did not fail, and the outcomes under own IDs are known only from within the link.
func (c *Chain) endBeforePromotion() {
	standbys := map[string][]string{}
	for i, l := range c.Links {
		for _, e := range l.Events {
			if e.Kind != "job" || e.Timestamp <= c.Links[0].Start {
				continue
			}
			if m := standbyEvent.FindStringSubmatch(e.Message); m != nil {
				standbys[m[1]] = append(standbys[m[1]], m[2])
			}
		}
		if i == 0 || l.OwnIdsFrom <= l.Start {
			continue
		}
		// The job's last event may be late or lost. Its first will do, unless a restore explains the outcomes.
		restored := slices.ContainsFunc(l.Ledger, (*chainpb.Outcome).GetRestore)
		for _, seen := range standbys {
			started, succeeded := slices.Contains(seen, "started"), slices.Contains(seen, "succeeded")
			undone := slices.Contains(seen, "failed") || slices.Contains(seen, "cancelled")
			if started && (succeeded || !undone && !restored) {
				c.refuseIncomplete(i)
				return
			}
		}
	}
}
