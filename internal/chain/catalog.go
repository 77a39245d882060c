package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/span"
)

// Link is a manifest that passed its checks.
type Link struct {
	*chainpb.Manifest
	Hash []byte
}

// ID returns the link's place.
func (l Link) ID() ID { return ID{l.Chain, l.Link} }

// Chain is a full backup and the links that follow it.
type Chain struct {
	Number uint32
	// Links runs from link 0 up to the first that is missing or wrong. It is empty only with Damage.
	Links []Link
	// Damage says why the chain had more links than Links, or is nil.
	Damage error
	// Merged stand in for runs of Links. They change what a restore reads, and never what it gives.
	Merged []*chainpb.Merged
	// Jobs wrote the chain's objects, those of links past the damage included.
	Jobs []uint64
}

// Last returns the newest of Links, which must not be empty.
func (c Chain) Last() Link { return c.Links[len(c.Links)-1] }

// Catalog is the chains under one URL, oldest first.
type Catalog []Chain

// Files are the contents of a link's two files. One that is surely absent is nil.
type Files struct{ Manifest, Head []byte }

// Assemble checks the files found under a URL and puts their links in order.
func Assemble(found map[ID]Files) Catalog {
	ids := slices.SortedFunc(maps.Keys(found), func(a, b ID) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.Link, b.Link))
	})
	var catalog Catalog
	for _, id := range ids {
		if len(catalog) == 0 || catalog[len(catalog)-1].Number != id.Chain {
			catalog = append(catalog, Chain{Number: id.Chain})
		}
		c := &catalog[len(catalog)-1]
		link, err := decodeLink(id, found[id])
		if err == nil {
			c.Jobs = append(c.Jobs, link.Job)
		}
		if next := (ID{c.Number, uint32(len(c.Links))}); next != id {
			id, err = next, damaged("is missing")
		}
		if c.Damage == nil {
			c.extend(found, id, link, err)
		}
	}
	return catalog
}

// extend adds the next link, which some file shows to have existed, or records why it cannot.
func (c *Chain) extend(found map[ID]Files, id ID, link Link, err error) {
	if err == nil && id.Link > 0 {
		err = link.continues(c.Last())
		// If no marker vouches for the parent, it may be the stranger of the two, as may its own parents.
		if err != nil && vouchedHash(found[c.Last().ID()]) == nil {
			c.Links = nil
		}
	}
	if err != nil {
		c.Damage = fmt.Errorf("the manifest of %v (%s) %w", id, id.ManifestName(), err)
		return
	}
	c.Links = append(c.Links, link)
}

// vouchedHash returns the hash in a link's head marker. A damaged marker only shows that the link existed.
func vouchedHash(files Files) []byte {
	var head chainpb.Head
	if Unseal(files.Head, &head) != nil {
		return nil
	}
	return head.Manifest
}

func decodeLink(id ID, files Files) (Link, error) {
	if files.Manifest == nil {
		return Link{}, damaged("is missing")
	}
	m := &chainpb.Manifest{}
	if err := Unseal(files.Manifest, m); err != nil {
		return Link{}, err
	}
	link := Link{m, Hash(files.Manifest)}
	if vouched := vouchedHash(files); link.ID() != id || vouched != nil && !bytes.Equal(vouched, link.Hash) {
		return Link{}, damaged("is not the one that was published there")
	}
	return link, Check(m)
}

// Check reports whether a manifest makes sense by itself. Writers and readers both call it.
func Check(m *chainpb.Manifest) error {
	scope, introduced := chainpb.Set(m.Scope), chainpb.Set(m.Introduced)
	switch {
	case m.Start > m.End || m.End >= hlc.Max:
		return damaged("has impossible times")
	case len(scope) == 0 || len(Minus(scope, span.Set{keys.Users})) > 0 || len(Minus(introduced, scope)) > 0:
		return damaged("has an impossible scope")
	case m.Link == 0 && (len(m.Parent) > 0 || len(Minus(scope, introduced)) > 0):
		return damaged("is not a full backup")
	case !slices.IsSortedFunc(m.Ledger, compareOutcomes):
		return damaged("has its import ledger out of order")
	}
	return nil
}

func (l Link) continues(parent Link) error {
	scope, before := chainpb.Set(l.Scope), chainpb.Set(parent.Scope)
	switch {
	case !bytes.Equal(l.Parent, parent.Hash) || l.Cluster != parent.Cluster:
		return damaged("and the one before it come from different chains")
	case l.Start != parent.End:
		return damaged("starts at %d, but the link before it ends at %d", l.Start, parent.End)
	case len(Minus(before, scope)) > 0:
		return damaged("leaves out keys that the chain holds")
	case len(Minus(Minus(scope, before), chainpb.Set(l.Introduced))) > 0:
		return damaged("adds keys to the chain without introducing them")
	}
	return nil
}

// Links returns the links that can be trusted, oldest first.
func (c Catalog) Links() []Link {
	var links []Link
	for _, chain := range c {
		links = append(links, chain.Links...)
	}
	return links
}

// Damage returns what is wrong with each chain that is cut short.
func (c Catalog) Damage() []error {
	var all []error
	for _, chain := range c {
		if chain.Damage != nil {
			all = append(all, chain.Damage)
		}
	}
	return all
}

// ByJob returns the link that a job published.
func (c Catalog) ByJob(job uint64) (Link, bool) {
	for _, link := range c.Links() {
		if link.Job == job {
			return link, true
		}
	}
	return Link{}, false
}

// Find returns the chain of a number, or nil.
func (c Catalog) Find(number uint32) *Chain {
	if i := slices.IndexFunc(c, func(chain Chain) bool { return chain.Number == number }); i >= 0 {
		return &c[i]
	}
	return nil
}

// Has reports whether a trusted link holds a place.
func (c Catalog) Has(id ID) bool {
	chain := c.Find(id.Chain)
	return chain != nil && len(chain.Links) > int(id.Link)
}
