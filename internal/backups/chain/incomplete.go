package chain

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// A standby stores its rows under the primary's timestamps. So a chain that its cluster began while it was empty never
// gets them, and is incomplete from its first link after the promotion (B10). Release c0f6c2cb wrote such links.

// refuseIncomplete ends the trusted links before the i-th.
func (c *Chain) refuseIncomplete(i int) {
	c.endAt(i, damaged("%v lacks rows that the cluster got as a standby, since its chain was begun before that", c.Links[i].ID()))
}

func (c *Chain) endAt(i int, why error) {
	c.Links, c.Damage, c.Incomplete = c.Links[:i], why, true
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

// EndAtPromotion is for a reader without the backup's cluster. It cuts short each chain that may go on across a promotion, and
// returns the first one's reason. A later release's link says when that was, if ever. Failing that, a sound chain may look just
// like one that lacks rows, so both are refused unless the reader knows that the cluster was never a standby.
func (c Catalog) EndAtPromotion(neverStandby bool) (why error) {
	var newest Link
	for _, l := range c.Links() {
		if l.OwnFrom != nil && l.End > newest.GetEnd() {
			newest = l
		}
	}
	for i := range c {
		chain, links := &c[i], len(c[i].Links)
		switch {
		case links == 0:
		case newest.GetCluster() == chain.Last().Cluster:
			chain.EndBefore(newest.GetOwnFrom())
		case !neverStandby:
			chain.endIfInDoubt()
		}
		if len(chain.Links) < links {
			why = cmp.Or(why, chain.Damage)
		}
	}
	return why
}

// endIfInDoubt keeps the links that are whole even if release c0f6c2cb took the chain across a promotion.
func (c *Chain) endIfInDoubt() {
	first, last := c.Links[0], c.Last()
	hasOwnIDs := Overlaps(chainpb.Set(last.Scope), keys.Txns)
	switch {
	// Earlier releases had no standbys. Later ones take no chain across, and only they sign markers or give some keys their own IDs.
	case last.Format == 0, last.MarkersSignedFrom != 0, hasOwnIDs && !last.hasAllKeys():
		return
	// A promoted cluster knows the outcomes under own IDs only from its promotion on.
	case hasOwnIDs && last.OwnIdsFrom <= c.FullEnd():
		return
	// A cluster with rows cannot become a standby, and the events in links of all keys show whether one did.
	case !first.IsBase() && (len(first.Root) > 0 || first.hasAllKeys() || len(c.Links) == 1):
		return
	}
	sound := 1
	if first.IsBase() {
		sound = 0
	}
	c.endAt(sound, api.Errorf(api.Code_REFUSED, "%v comes from release c0f6c2cb, and lacks rows if its cluster became a standby after the chain was begun. "+
		"If that cluster was never a standby, add never_standby=true to the URL's options. If it still runs, one more backup from it settles this", c.Links[sound].ID()))
}

func (l Link) hasAllKeys() bool { return len(chainpb.Set(l.Scope).Gaps(keys.Users)) == 0 }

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
