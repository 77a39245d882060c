package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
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
	switch {
	case l.IsBase():
		return l.ID().BaseName()
	case l.IsJoined():
		return File{JoinedPrefix, l.Chain, l.Run()}.Name()
	default:
		return l.ID().ManifestName()
	}
}

// Chain is a full backup and the links that follow it.
type Chain struct {
	Number uint32
	// Links runs from link 0, or from the base, up to the first that is missing or wrong. It is empty
	// only with Damage. A joined link has the number of the last that it stands for.
	Links []Link
	// Damage says why the chain had more links than Links, or is nil.
	Damage error
	// Incomplete says that the damage is a link which never had all its rows, so that nothing can be put back.
	Incomplete bool
	// Flaws are the notes of damage to the objects of Links, by link.
	Flaws map[uint32]*chainpb.Flaw
	// Reach is the number of the last link that is known to have existed, even past the damage. ReachEnd is that
	// link's end, or zero if that is not known, and Scope is the keys of all such links, as far as they are known.
	Reach    uint32
	ReachEnd hlc.Timestamp
	Scope    span.Set
	// Merged stand in for runs of Links. They change what a restore reads, and never what it gives.
	Merged []*chainpb.Merged
	// MergedDamage is what notes say of the objects of those. It costs no time, since readers then go back to Links.
	MergedDamage []error
	// Jobs wrote the chain's objects, those of links past the damage included.
	Jobs []uint64
	// Replaced is the writers of what the base has replaced, as far as its manifests are still there.
	Replaced []string
	// Superseded is the same for joined links, by the replaced manifest.
	Superseded map[File][]string

	// anyKeys says that its last link is lost, and that nothing names that link's keys.
	anyKeys bool
}

// Last returns the newest of Links, which must not be empty.
func (c Chain) Last() Link { return c.Links[len(c.Links)-1] }

// held returns the part of a run that has links of its own. One from link 0 starts at the base.
func (c Chain) held(run Run) Run { return Run{max(run.First, c.Links[0].Link), run.Last} }

// index returns where in Links the link of a number is, or the one that has joined it.
func (c Chain) index(number uint32) int {
	i, _ := slices.BinarySearchFunc(c.Links, number, func(l Link, n uint32) int { return cmp.Compare(l.Link, n) })
	return i
}

// In returns the links of a run.
func (c Chain) In(run Run) []Link { return c.Links[c.index(run.First) : c.index(run.Last)+1] }

func (c Chain) link(number uint32) Link { return c.Links[c.index(number)] }

// over is link for any number. It returns a link without content for one that the chain does not have.
func (c Chain) over(number uint32) (Link, bool) {
	if i := c.index(number); i < len(c.Links) && c.Links[i].Run().First <= number {
		return c.Links[i], true
	}
	return Link{Manifest: &chainpb.Manifest{}}, false
}

// Catalog is the chains under one URL, oldest first.
type Catalog []Chain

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
	case len(m.Replaces) > 0 && len(m.Replaces) != sha256.Size:
		return damaged("does not have the hash of the link that it replaces")
	case len(m.Joined) > 0 && (m.First == 0 || m.First >= m.Link || len(m.Joined) != Run{m.First, m.Link}.Len()*sha256.Size):
		return damaged("does not have the hashes of the links that it joins")
	case !slices.IsSortedFunc(m.Ledger, compareOutcomes):
		return damaged("has its import status table out of order")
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
		if link.Job == job && !link.IsBase() && !link.IsJoined() {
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

// Has reports whether a trusted link holds a place, or has expired from it.
func (c Catalog) Has(id ID) bool {
	chain := c.Find(id.Chain)
	return chain != nil && len(chain.Links) > 0 && id.Link <= chain.Last().Link
}
