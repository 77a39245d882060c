package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Link is a manifest that passed its checks.
type Link struct {
	*chainpb.Manifest
	Hash []byte
}

// ID returns the link's place.
func (l Link) ID() ID { return ID{l.Chain, l.Link} }

// IsBase reports whether an expiry has put l in the place of the link of its number and all before it.
func (l Link) IsBase() bool { return len(l.Replaces) > 0 }

// Name returns the name of l's manifest.
func (l Link) Name() string {
	if l.IsBase() {
		return l.ID().BaseName()
	}
	return l.ID().ManifestName()
}

// Chain is a full backup and the links that follow it.
type Chain struct {
	Number uint32
	// Links runs from link 0, or from the base, up to the first that is missing or wrong. It is empty
	// only with Damage.
	Links []Link
	// Damage says why the chain had more links than Links, or is nil.
	Damage error
	// Merged stand in for runs of Links. They change what a restore reads, and never what it gives.
	Merged []*chainpb.Merged
	// Jobs wrote the chain's objects, those of links past the damage included.
	Jobs []uint64
	// Replaced is the writers of what the base has replaced, as far as its manifests are still there.
	Replaced []string
}

// Last returns the newest of Links, which must not be empty.
func (c Chain) Last() Link { return c.Links[len(c.Links)-1] }

// held returns the part of a run that has links of its own. One from link 0 starts at the base.
func (c Chain) held(run Run) Run { return Run{max(run.First, c.Links[0].Link), run.Last} }

// In returns the links of a run.
func (c Chain) In(run Run) []Link {
	first := c.Links[0].Link
	return c.Links[c.held(run).First-first : run.Last+1-first]
}

func (c Chain) link(number uint32) Link { return c.Links[number-c.Links[0].Link] }

// Catalog is the chains under one URL, oldest first.
type Catalog []Chain

// Files are the contents of the files with a link's number. One that is surely absent is nil.
type Files struct{ Manifest, Head, Base []byte }

// Assemble checks the files found under a URL and puts their links in order.
func Assemble(found map[ID]Files) Catalog {
	ids := slices.SortedFunc(maps.Keys(found), func(a, b ID) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.Link, b.Link))
	})
	firsts := map[uint32]uint32{}
	for _, id := range ids {
		if found[id].Base != nil {
			firsts[id.Chain] = id.Link
		}
	}
	var catalog Catalog
	for _, id := range ids {
		if len(catalog) == 0 || catalog[len(catalog)-1].Number != id.Chain {
			catalog = append(catalog, Chain{Number: id.Chain})
		}
		c, files, first := &catalog[len(catalog)-1], found[id], firsts[id.Chain]
		if id.Link < first {
			c.noteReplaced(files.Manifest, files.Base)
			continue
		} else if files.Base != nil {
			c.noteReplaced(files.Manifest)
		}
		link, err := decodeLink(id, files)
		if err == nil {
			c.Jobs = append(c.Jobs, link.Job)
		}
		if next := (ID{c.Number, first + uint32(len(c.Links))}); next != id {
			id, err = next, damaged("is missing")
		}
		if c.Damage == nil {
			c.extend(found, id, link, err)
		}
	}
	return catalog
}

func (c *Chain) noteReplaced(manifests ...[]byte) {
	for _, file := range manifests {
		var m chainpb.Manifest
		if Unseal(file, &m) == nil {
			c.Jobs, c.Replaced = append(c.Jobs, m.Job), append(c.Replaced, m.Writers...)
		}
	}
}

// extend adds the next link, which some file shows to have existed, or records why it cannot.
func (c *Chain) extend(found map[ID]Files, id ID, link Link, err error) {
	if err == nil && len(c.Links) > 0 {
		err = link.continues(c.Last())
		// If no marker vouches for the parent, it may be the stranger of the two, as may its own parents.
		if err != nil && vouchedHash(found[c.Last().ID()]) == nil {
			c.Links = nil
		}
	}
	if err != nil {
		name := id.ManifestName()
		if found[id].Base != nil {
			name = id.BaseName()
		}
		c.Damage = fmt.Errorf("the manifest of %v (%s) %w", id, name, err)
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
	file, isBase := files.Manifest, files.Base != nil
	if isBase {
		file = files.Base
	}
	if file == nil {
		return Link{}, damaged("is missing")
	}
	m := &chainpb.Manifest{}
	if err := Unseal(file, m); err != nil {
		return Link{}, err
	}
	link := Link{m, Hash(file)}
	if isBase {
		link.Hash = m.Replaces
	}
	if vouched := vouchedHash(files); link.ID() != id || link.IsBase() != isBase || vouched != nil && !bytes.Equal(vouched, link.Hash) {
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
	case len(scope) == 0 || len(Minus(scope, span.Set{keys.BackedUp})) > 0 || len(Minus(introduced, scope)) > 0:
		return damaged("has an impossible scope")
	case (m.Link == 0 || len(m.Replaces) > 0) && (len(m.Parent) > 0 || len(Minus(scope, introduced)) > 0):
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

// ByJob returns the link that a backup published.
func (c Catalog) ByJob(job uint64) (Link, bool) {
	for _, link := range c.Links() {
		if link.Job == job && !link.IsBase() {
			return link, true
		}
	}
	return Link{}, false
}

// Uses reports whether a link's manifest is still one that readers go by.
func (c Catalog) Uses(link Link) bool {
	return slices.ContainsFunc(c.Links(), func(l Link) bool { return l.Name() == link.Name() })
}

// Find returns the chain of a number, or nil.
func (c Catalog) Find(number uint32) *Chain {
	if i := slices.IndexFunc(c, func(chain Chain) bool { return chain.Number == number }); i >= 0 {
		return &c[i]
	}
	return nil
}

// Has reports whether a trusted link holds a place, or has expired from it.
func (c Catalog) Has(id ID) bool {
	chain := c.Find(id.Chain)
	return chain != nil && len(chain.Links) > 0 && id.Link <= chain.Last().Link
}
