package chain

import (
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
)

// Manifests say nothing of a lost or changed object, so whoever meets one leaves a note beside them (B14). A note takes
// times out of the windows, and makes plans prefer another chain. It refuses no read: the object may be back.

// FlawName returns the name of the note of damage to l's objects.
func (l Link) FlawName() string { return FlawsPrefix + l.Name() }

// MergedFlawName is [Link.FlawName] for a merged link.
func MergedFlawName(m *chainpb.Merged) string { return FlawsPrefix + MergedName(m) }

// AddFlaws gives the chains the notes that are about their links. files is by name.
func (c Catalog) AddFlaws(files map[string][]byte) {
	for _, l := range slices.Backward(c.Links()) {
		var flaw chainpb.Flaw
		switch file, chain := files[l.FlawName()], c.Find(l.Chain); {
		case file == nil || Decode(file, &flaw) != nil || flaw.Job != l.Job:
		case flaw.Incomplete:
			chain.refuseIncomplete(chain.index(l.Link))
		default:
			chain.AddFlaw(l.Link, &flaw)
		}
	}
	for i := range c {
		for _, m := range c[i].Merged {
			var flaw chainpb.Flaw
			if file := files[MergedFlawName(m)]; file != nil && Decode(file, &flaw) == nil && flaw.Job == m.Job {
				c[i].MergedDamage = append(c[i].MergedDamage, damaged("the merged link %s is damaged: %s", MergedName(m), flaw.Message))
			}
		}
	}
}

// AddFlaw notes damage to the objects of one of the chain's links.
func (c *Chain) AddFlaw(link uint32, flaw *chainpb.Flaw) {
	if c.Flaws == nil {
		c.Flaws = map[uint32]*chainpb.Flaw{}
	}
	c.Flaws[link] = flaw
}

// Sound returns the links before the first with a flaw.
func (c Chain) Sound() []Link {
	if i := slices.IndexFunc(c.Links, func(l Link) bool { return c.Flaws[l.Link] != nil }); i >= 0 {
		return c.Links[:i]
	}
	return c.Links
}

// KnownDamage returns the first thing that is known to be wrong with the chain's objects or manifests, or nil.
func (c Chain) KnownDamage() error {
	if i := len(c.Sound()); i < len(c.Links) {
		return FlawError(c.Links[i].ID(), c.Flaws[c.Links[i].Link])
	}
	return c.Damage
}

// AllDamage returns all that is known to be wrong with the chain's links, oldest first.
func (c Chain) AllDamage() (all []error) {
	for _, l := range c.Links {
		if flaw := c.Flaws[l.Link]; flaw != nil {
			all = append(all, FlawError(l.ID(), flaw))
		}
	}
	if c.Damage != nil {
		all = append(all, c.Damage)
	}
	return all
}

// FlawError says what a note does.
func FlawError(id ID, flaw *chainpb.Flaw) error {
	return damaged("%v is damaged: %s", id, flaw.Message)
}

// sound returns the catalog with each chain cut off at its first flaw.
func (c Catalog) sound() Catalog {
	c = slices.Clone(c)
	for i := range c {
		c[i].Links = c[i].Sound()
	}
	return c
}
