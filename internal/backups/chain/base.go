package chain

import (
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Trimmable returns the place for a base that keeps every time from before on, in the oldest sound chain
// in which it would replace two links or more. Unless firstBefore is zero, the chain's first link must end before that.
func (c Catalog) Trimmable(before, firstBefore hlc.Timestamp) (ID, bool) {
	for _, chain := range c {
		if chain.Damage != nil || firstBefore != 0 && chain.Links[0].End >= firstBefore {
			continue
		}
		for _, l := range slices.Backward(chain.Links[1:]) {
			if l.End <= before {
				return l.ID(), true
			}
		}
	}
	return ID{}, false
}

// DraftBase returns the manifest of the base at a link, without its blocks, and the plan that gives those.
func (c Chain) DraftBase(number uint32) (*chainpb.Manifest, *chainpb.Plan) {
	l, replaced := c.link(number), c.In(Run{0, number})
	// It keeps all that the link says of its end, and drops what that says of its period and its files.
	m := l.CloneVT()
	m.Start, m.Introduced, m.Ledger, m.Earlier, m.Replaces, m.FullEnd = l.End, m.Scope, StatusesOf(replaced), namedBy(replaced), l.Hash, c.FullEnd()
	m.Parent, m.Reason, m.RunEnds, m.Events = nil, "", nil, nil
	// An earlier chain may have times in these periods, and cannot know of them.
	m.Reverted = revertedOf(replaced)
	m.Job, m.Root, m.Bytes, m.Writers, m.First, m.Joined, m.Made, m.Signature = 0, nil, 0, nil, 0, nil, 0, nil
	return m, c.plan(Run{0, number}, l.End, chainpb.Set(l.Scope))
}

// Rebased returns the chain as it will be once it has a base.
func (c Chain) Rebased(base *chainpb.Manifest) Chain {
	next, number := c, base.Link
	next.Links = append([]Link{{base, base.Replaces}}, c.Links[c.index(number)+1:]...)
	next.Merged, next.Replaced, next.Superseded = nil, slices.Clone(c.Replaced), maps.Clone(c.Superseded)
	next.Flaws = maps.Clone(c.Flaws)
	delete(next.Flaws, number)
	for f, writers := range c.Superseded {
		if next.Replaces(f.Name()) {
			next.Replaced = append(next.Replaced, writers...)
			delete(next.Superseded, f)
		}
	}
	for _, l := range c.In(Run{0, number}) {
		next.Replaced = append(next.Replaced, l.Writers...)
	}
	for _, m := range c.Merged {
		if next.replacesRun(Run{m.First, m.Last}) {
			next.Replaced = append(next.Replaced, m.Writers...)
		} else {
			next.Merged = append(next.Merged, m)
		}
	}
	return next
}

// NextBase returns the first place at which a base would replace some of the chain's links.
func (c Chain) NextBase() ID {
	if first := c.Links[0]; first.IsBase() {
		return ID{c.Number, first.Link + 1}
	}
	return ID{c.Number, 0}
}

// Replaces reports whether the chain's base makes a file unneeded. The head marker of the base's own
// place stays, so that the loss of a base that no link follows is seen.
func (c Chain) Replaces(name string) bool {
	f, ok := ParseName(name)
	if !ok || f.Chain != c.Number || len(c.Links) == 0 || !c.Links[0].IsBase() {
		return false
	}
	switch base := c.Links[0].Link; f.Prefix {
	case MergedPrefix:
		return c.replacesRun(f.Run)
	case LinksPrefix, JoinedPrefix:
		return f.Last <= base
	default:
		return f.Prefix != ExpiredPrefix && f.Last < base
	}
}

// replacesRun spares a merged link of the whole chain that ends later, since that rests on no other.
func (c Chain) replacesRun(run Run) bool {
	base := c.Links[0]
	return base.IsBase() && (run.Last <= base.Link || 0 < run.First && run.First <= base.Link)
}

// Settles reports whether a merged link, joined link or base that arrived under a name would make no difference.
func (c Chain) Settles(name string) bool {
	f, _ := ParseName(name)
	_, joinedOver := c.JoinedOver(f)
	last, found := c.over(f.Last)
	_, superseded := c.Superseded[f]
	return c.Replaces(name) || joinedOver || superseded || found && last.Name() == name ||
		slices.ContainsFunc(c.Merged, func(m *chainpb.Merged) bool { return MergedName(m) == name })
}
