package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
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
	if c.anyKeys {
		tip.Scope = chainpb.Spans(Union(c.Scope, c.users()))
	}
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
// It also passes on the word of those with keys that it lacks, since they outlast the chains that named them.
func (c Catalog) tipsBefore(number uint32, scope span.Set) (tips []*chainpb.Tip) {
	for i, chain := range c {
		if chain.Number < number && (i+1 == len(c) || c[i+1].Number >= number || c.endOf(chain) > c.End()) {
			tips = append(tips, chain.Tip())
		}
	}
	for _, t := range slices.Concat(namedBy(c.Links()), c.tips()) {
		if t.Chain < number && len(Minus(UsersOf(chainpb.Set(t.Scope)), scope)) > 0 {
			tips = append(tips, t)
		}
	}
	return Furthest(tips...)
}

func (c Catalog) tips() (tips []*chainpb.Tip) {
	for _, chain := range c {
		tips = append(tips, chain.Tip())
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

// ExpectEnd is Expect for a cluster that knows only when a chain's last link ends.
func (c Catalog) ExpectEnd(number uint32, end hlc.Timestamp, scope []*chainpb.Span) Catalog {
	t := &chainpb.Tip{Chain: number, Hash: []byte("unknown"), End: end, Scope: scope}
	if chain := c.Find(number); c.End() >= end || chain != nil && chain.Damage != nil {
		return c
	} else if chain != nil {
		t.Link = chain.Reach + 1
	}
	return c.Expect(t)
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
		chain.Reach, chain.ReachEnd, chain.anyKeys = t.Link, t.End, false
	}
	return c
}

// requireNamed holds the chains from a number on against what later ones say of them (B11).
func (c Catalog) requireNamed(l Layout) Catalog {
	for _, later := range slices.Clone(c) {
		for _, t := range namedBy(later.Links) {
			if t.Chain >= l.first && t.Chain < later.Number && !l.Expired(t.Chain) {
				c = c.require(t, fmt.Sprintf("chain %d follows", later.Number))
				c.Find(t.Chain).requireReach(t, later.Number)
			}
		}
	}
	return c
}

// requireReach keeps up the knowledge of links that were missing when a later chain began. The chain may be nil.
func (c *Chain) requireReach(t *chainpb.Tip, later uint32) {
	if c == nil || t.Reach <= c.Reach {
		return
	}
	id := ID{c.Number, c.Reach + 1}
	c.Damage = cmp.Or(c.Damage, damaged("chain %d follows %v, and its manifest (%s) is missing", later, id, id.ManifestName()))
	c.Reach, c.ReachEnd = t.Reach, 0
}

// widenLost allows for the keys that a chain's last link may have added, if that is lost and a later chain has begun.
func (c Catalog) widenLost() Catalog {
	for i := range max(len(c)-1, 0) {
		chain := &c[i]
		if chain.ReachEnd != 0 {
			continue
		}
		chain.anyKeys = true
		for _, t := range namedBy(c[i+1:].Links()) {
			if t.Chain == chain.Number && t.Reach >= chain.Reach {
				chain.Scope, chain.anyKeys = Union(chain.Scope, chainpb.Set(t.Scope)), false
			}
		}
	}
	return c
}

// requireNumbered is for chains that name nothing. Each took the next number, and an expired chain's marker stays.
func (c Catalog) requireNumbered(l Layout) Catalog {
	all, number := slices.Clone(c), max(l.first, 1)
	for _, later := range c {
		for ; len(later.Links) > 0 && number < later.Number; number++ {
			if !l.Expired(number) && c.Find(number) == nil {
				all = append(all, Chain{Number: number, Damage: damaged("chain %d follows chain %d, which has not expired, and its "+
					"manifests (such as %s) are missing", later.Number, number, ID{Chain: number}.ManifestName())})
			}
		}
	}
	slices.SortFunc(all, func(a, b Chain) int { return cmp.Compare(a.Number, b.Number) })
	return all
}

// Holds reports whether a trusted link has the hash, or has joined one that had it.
func (c Catalog) Holds(hash []byte) bool {
	return slices.ContainsFunc(c.Links(), func(l Link) bool { return l.has(hash) })
}
