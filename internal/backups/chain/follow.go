package chain

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Follower is how far a standby has come.
type Follower struct {
	// It has every version of Scope up to At.
	At    hlc.Timestamp
	Scope span.Set
	// Cluster and Key are those of its first link.
	Cluster string
	Key     []byte
	// Reached is the latest link that it may have versions of, with all keys that those may have.
	Reached *chainpb.Tip
}

// touched returns the keys that the follower may have versions of. A link that lacks some would show half of another (S2).
func (f Follower) touched() span.Set { return Union(f.Scope, chainpb.Set(f.Reached.Scope)) }

// Stretch is what takes a standby from one time to a later one.
type Stretch struct {
	// Plan has every version after Since, up to its time. If Since is zero, it is the state at that time instead.
	Since hlc.Timestamp
	Plan  *chainpb.Plan
	// Introduced, unless it is nil, is the state just after Since of the keys for which the standby's own does not count.
	Introduced *chainpb.Plan
	// Link covers the plan's time.
	Link Link
	// Reverted is the periods without a state that the chain names up to there.
	Reverted []*chainpb.Reverted
}

// FirstStretch returns the latest state, of all chains' keys.
func (c Catalog) FirstStretch() (*Stretch, error) {
	plan, err := c.Plan(Latest, nil)
	if err != nil {
		return nil, err
	}
	return Part(c).stateAt(plan.AsOf, chainpb.Set(plan.Spans))
}

// stateAt returns the state at a time, from a link that has some keys.
func (p Part) stateAt(asOf hlc.Timestamp, want span.Set) (*Stretch, error) {
	if _, err := p.PlanAt(asOf, want); err != nil {
		return nil, err
	}
	chain, number, _ := Catalog(p).covering(asOf, want) // It has a plan.
	link := chain.link(number)
	return &Stretch{Plan: chain.plan(Run{0, number}, asOf, chainpb.Set(link.Scope)), Link: link}, checkFollowable(link)
}

func checkFollowable(l Link) error {
	if l.Format == 0 {
		return api.Errorf(api.Code_REFUSED, "%v comes from an earlier release: upgrade the primary, and let it make another backup", l.ID())
	}
	return nil
}

// NextStretch returns what a follower needs next, from at most so many links. It returns nil at the end of the backup, and
// fails where that cannot be followed (S7).
func (c Catalog) NextStretch(f Follower, maxLinks int) (*Stretch, error) {
	if f.Reached == nil {
		return c.FirstStretch()
	}
	if next, err := Part(c).Continue(f, maxLinks); next != nil || err != nil {
		return next, err
	}
	return nil, c.whyNothingAfter(f)
}

// Exhausted reports whether a follower has all that these chains hold, and they still have what it has read.
func (p Part) Exhausted(f Follower) bool { return Catalog(p).whyNothingAfter(f) == nil }

// Continue returns what a follower that has begun can get next from these chains, or nil.
func (p Part) Continue(f Follower, maxLinks int) (*Stretch, error) {
	c := Catalog(p)
	if f.At == 0 {
		if !p.Holds(f.Reached.Hash) {
			return nil, damaged("the backup no longer has the link that the standby was loading")
		}
		// The state of another time would lack the deletions in between.
		return p.stateAt(f.Reached.End, chainpb.Set(f.Reached.Scope))
	}
	chain, links := c.after(f)
	if len(links) == 0 {
		return nil, nil
	}
	if err := c.checkNext(f, links[0]); err != nil {
		return nil, err
	}
	n := 1
	for n < min(len(links), maxLinks) && len(links[n].Introduced) == 0 && len(links[0].Introduced) == 0 && c.checkNext(f, links[n]) == nil {
		n++
	}
	links = links[:n]
	s := &Stretch{Since: f.At, Plan: chain.Versions(links...)}
	anew := Union(chainpb.Set(links[0].Introduced), Minus(chainpb.Set(links[0].Scope), f.Scope))
	// A restore of all keys ends the earlier outcomes under own IDs, though the chain gets their deletions only later (X6).
	for _, o := range s.Plan.Ledger {
		if o.OwnIds && o.Committed == f.At+1 && Overlaps(chainpb.Set(links[0].Scope), keys.Txns) {
			anew = Union(anew, span.Set{keys.Txns})
		} else if o.OwnIds && o.Committed > f.At+1 {
			s.Plan.AsOf = min(s.Plan.AsOf, o.Committed-1)
		}
	}
	if len(anew) > 0 {
		s.Introduced = chain.plan(Run{0, links[0].Link}, f.At+1, anew)
	}
	s.Link = links[slices.IndexFunc(links, func(l Link) bool { return l.End >= s.Plan.AsOf })]
	for _, l := range chain.In(Run{0, s.Link.Link}) {
		s.Reverted = append(s.Reverted, l.Reverted...)
	}
	for _, period := range s.Link.Reverted {
		if err := checkOutside(period, s.Plan.AsOf); err != nil && !period.BeforeFill {
			return nil, err // The standby would show that time as its present.
		}
	}
	return s, nil
}

// after returns the links that go on from a follower's time with all its keys. While two chains do, it takes the one whose next
// link is lighter, so that a standby seldom reads a later full backup. A link with a flaw comes last.
func (c Catalog) after(f Follower) (found Chain, links []Link) {
	for _, chains := range []Catalog{c.sound(), c} {
		for _, chain := range chains {
			held := chain.holding(f.touched())
			i := slices.IndexFunc(held, func(l Link) bool { return l.Start <= f.At && f.At < l.End })
			if i >= 0 && (links == nil || chainpb.Weight(held[i].Root) <= chainpb.Weight(links[0].Root)) {
				found, links = chain, held[i:]
			}
		}
		if links != nil {
			break
		}
	}
	return found, links
}

// checkNext fails unless a link is the sequel of all that a follower has.
func (c Catalog) checkNext(f Follower, l Link) error {
	switch {
	case l.Cluster != f.Cluster || len(f.Key) > 0 && !bytes.Equal(l.Key, f.Key):
		return api.Errorf(api.Code_DAMAGED, "%v is not from the cluster that this standby has followed", l.ID())
	// A later chain has proved that it shares the history of those that it meets (B10).
	case l.Chain <= f.Reached.Chain && !c.Holds(f.Reached.Hash):
		return errLinkGone(f)
	case c.CheckPosition(f.At, l.End, 0) != nil:
		return api.Errorf(api.Code_NOT_COVERED, "the primary has lost writes after %s, as when it is recovered, so its later states do not follow from this one", describeTime(f.At))
	}
	return checkFollowable(l)
}

// whyNothingAfter returns nil only if the follower is at the backup's end.
func (c Catalog) whyNothingAfter(f Follower) error {
	if damage := c.CutShort(); damage != nil {
		return damage
	}
	if c.End() <= f.At {
		if !c.Holds(f.Reached.Hash) {
			return errLinkGone(f)
		}
		// A narrow chain may have got a link while a wider one's full backup was made.
		for _, chain := range c {
			if len(chain.Links) > 0 && len(Minus(UsersOf(chainpb.Set(chain.Last().Scope)), f.Scope)) > 0 {
				return api.Errorf(api.Code_NOT_COVERED, "chain %d has keys that this standby lacks, and ends before the applied time: it needs another link", chain.Number)
			}
		}
		return nil
	}
	problem := "the backup does not go on from " + describeTime(f.At) + " with " + Describe(f.touched())
	for _, l := range c.Links() {
		if l.Reason != "" && l.End > f.At {
			problem += ", because " + l.Reason
			break
		}
	}
	return c.refusal(api.Code_NOT_COVERED, f.touched(), problem)
}

func errLinkGone(f Follower) error {
	return api.Errorf(api.Code_DAMAGED, "the backup no longer has %v, which this standby has read", ID{f.Reached.Chain, f.Reached.Link})
}
