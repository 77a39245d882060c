package chain

import (
	"cmp"
	"encoding/hex"
	"slices"
)

// Head returns the link's hash as users see it.
func (l Link) Head() string { return hex.EncodeToString(l.Hash) }

// Expect returns the catalog as it is to one who knows that a link was published. If that link's files are
// all gone, nothing else would tell its chain from a shorter one.
func (c Catalog) Expect(id ID, hash []byte) Catalog {
	if len(hash) == 0 || c.Holds(hash) || len(c) > 0 && c[len(c)-1].Number > id.Chain && c.Find(id.Chain) == nil {
		return c
	}
	c = slices.Clone(c)
	if c.Find(id.Chain) == nil {
		c = append(c, Chain{Number: id.Chain})
	}
	switch chain := c.Find(id.Chain); {
	case !c.Has(id):
		chain.Damage = cmp.Or(chain.Damage, damaged("the cluster published %v, and its manifest (%s) is missing", id, id.ManifestName()))
	case id.Link >= chain.Links[0].Link:
		chain.Damage = cmp.Or(chain.Damage, damaged("%v is not the one that the cluster published", id))
	}
	return c
}

// Holds reports whether a trusted link has the hash, or has joined one that had it.
func (c Catalog) Holds(hash []byte) bool {
	return slices.ContainsFunc(c.Links(), func(l Link) bool { return l.has(hash) })
}
