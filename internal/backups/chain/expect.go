package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Tip returns how far a chain has come whose last link is l.
func (l Link) Tip() *chainpb.Tip {
	return &chainpb.Tip{Chain: l.Chain, Link: l.Link, Hash: l.Hash, End: l.End, Reach: l.Link, Scope: l.Scope}
}

// Tip returns how far the chain has come.
func (c Chain) Tip() *chainpb.Tip {
	tip := &chainpb.Tip{Chain: c.Number}
	if len(c.Links) > 0 {
		tip = c.Last().Tip()
	}
	tip.Reach, tip.Scope = c.Reach, chainpb.Spans(c.Scope)
	return tip
}

// Furthest returns, in order of chain, the most that some tips say of each.
func Furthest(tips ...*chainpb.Tip) (furthest []*chainpb.Tip) {
	for _, t := range slices.SortedFunc(slices.Values(tips), func(a, b *chainpb.Tip) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(b.End, a.End))
	}) {
		if last := len(furthest) - 1; last >= 0 && furthest[last].Chain == t.Chain {
			furthest[last].Reach = max(furthest[last].Reach, t.Reach)
		} else {
			furthest = append(furthest, t.CloneVT())
		}
	}
	return furthest
}

// namedBy returns what some links say of earlier chains.
func namedBy(links []Link) []*chainpb.Tip {
	var tips []*chainpb.Tip
	for _, l := range links {
		tips = append(tips, l.Earlier...)
	}
	return Furthest(tips...)
}

// tipsBefore returns what a new link of a chain names: the chain before, and any whose damage may hide the latest time.
func (c Catalog) tipsBefore(number uint32) (tips []*chainpb.Tip) {
	for i, chain := range c {
		if chain.Number < number && (i+1 == len(c) || c[i+1].Number >= number || c.endOf(chain) > c.End()) {
			tips = append(tips, chain.Tip())
		}
	}
	return tips
}

// Expect returns the catalog as it is to a cluster that knows how far some chains have come. If a link's files are
// all gone, nothing else would tell its chain from a shorter one. A chain that later ones have outlasted may have expired.
func (c Catalog) Expect(tips ...*chainpb.Tip) Catalog {
	for _, t := range tips {
		if c.Find(t.Chain) != nil || c.End() < t.End || !slices.ContainsFunc(c, func(later Chain) bool { return later.Number > t.Chain }) {
			c = c.require(t, "the cluster published")
		}
	}
	return c
}

// require records damage unless the catalog has the link that somebody knows of.
func (c Catalog) require(t *chainpb.Tip, who string) Catalog {
	i, found := slices.BinarySearchFunc(c, t.Chain, func(chain Chain, n uint32) int { return cmp.Compare(chain.Number, n) })
	if len(t.Hash) == 0 || found && c[i:i+1].Holds(t.Hash) {
		return c
	}
	if c = slices.Clone(c); !found {
		c = slices.Insert(c, i, Chain{Number: t.Chain})
	}
	chain, id := &c[i], ID{t.Chain, t.Link}
	switch {
	case !c.Has(id):
		chain.Damage = cmp.Or(chain.Damage, damaged("%s %v, and its manifest (%s) is missing", who, id, id.ManifestName()))
	case id.Link >= chain.Links[0].Link:
		chain.Damage = cmp.Or(chain.Damage, damaged("%v is not the one that %s", id, who))
	default:
		return c
	}
	if chain.Scope = Union(chain.Scope, chainpb.Set(t.Scope)); t.Link >= chain.Reach {
		chain.Reach, chain.ReachEnd = t.Link, t.End
	}
	return c
}

// requireNamed holds the chains from a number on against what later ones say of them (B11).
func (c Catalog) requireNamed(l Layout) Catalog {
	for _, later := range slices.Clone(c) {
		for _, t := range namedBy(later.Links) {
			if t.Chain >= l.first && t.Chain < later.Number && !l.Expired(t.Chain) {
				c = c.require(t, fmt.Sprintf("chain %d follows", later.Number))
			}
		}
	}
	return c
}

// requireNumbered is for chains that name nothing. Each took the next number, and an expired chain's marker stays.
func (c Catalog) requireNumbered(l Layout) (all Catalog) {
	for _, later := range c {
		if before := later.Number - 1; len(later.Links) > 0 && later.Number > max(l.first, 1) && !l.Expired(before) && c.Find(before) == nil {
			// Earlier releases did not record its keys, which may then be any.
			var scope span.Set
			for _, t := range namedBy(later.Links) {
				if t.Chain == before {
					scope = Union(scope, chainpb.Set(t.Scope))
				}
			}
			all = append(all, Chain{Number: before, Scope: scope, Damage: damaged("chain %d follows chain %d, which has not expired, and its "+
				"manifests (such as %s) are missing", later.Number, before, ID{Chain: before}.ManifestName())})
		}
		all = append(all, later)
	}
	return all
}

// Holds reports whether a trusted link has the hash, or has joined one that had it.
func (c Catalog) Holds(hash []byte) bool {
	return slices.ContainsFunc(c.Links(), func(l Link) bool { return l.has(hash) })
}
