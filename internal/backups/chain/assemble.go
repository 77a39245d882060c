package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
)

// Assemble checks the contents of the files that readers need, and of any others, and puts their links in order.
// A file that is surely absent is nil. It also says what is wrong with the merged links that it leaves out.
func (l Layout) Assemble(files map[File][]byte) (catalog Catalog, unusable []error) {
	listed := slices.DeleteFunc(slices.SortedFunc(maps.Keys(files), func(a, b File) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.Last, b.Last), cmp.Compare(a.First, b.First), cmp.Compare(a.Prefix, b.Prefix))
	}), func(f File) bool { return l.Expired(f.Chain) })
	// Each file shows that its last link existed, and so that some manifest must stand for it.
	var manifests []File
	for _, f := range listed {
		if f.Prefix != MergedPrefix || isMerged(f, files[f]) {
			manifests = append(manifests, l.manifestOver(f.ID()))
		}
	}
	for _, f := range slices.Compact(manifests) {
		if len(catalog) == 0 || catalog[len(catalog)-1].Number != f.Chain {
			catalog = append(catalog, Chain{Number: f.Chain, Superseded: map[File][]string{}})
		}
		catalog[len(catalog)-1].extend(f, files)
	}
	for i := range catalog {
		catalog[i].endBeforePromotion()
	}
	for _, f := range listed {
		switch c := catalog.Find(f.Chain); {
		case c == nil || files[f] == nil || f.Prefix == HeadsPrefix:
		case f.Prefix == MergedPrefix:
			if err := c.AddMerged(f.Name(), files[f]); err != nil {
				unusable = append(unusable, err)
			}
		case !l.Needs(f):
			c.noteUnneeded(f, files[f], l.manifestOver(f.ID()).Prefix == BasesPrefix)
		}
	}
	return catalog.requireNamed(l).requireNumbered(l).widenLost(), unusable
}

func isMerged(f File, content []byte) bool {
	var m chainpb.Merged
	return Decode(content, &m) == nil && MergedName(&m) == f.Name()
}

func (c *Chain) noteUnneeded(f File, content []byte, underBase bool) {
	var m chainpb.Manifest
	if Decode(content, &m) != nil {
		return
	}
	if c.Jobs = append(c.Jobs, m.Job); underBase {
		c.Replaced = append(c.Replaced, m.Writers...)
	} else {
		c.Superseded[f] = m.Writers
	}
}

// extend adds the next link, which some file shows to have existed, or records why it cannot.
func (c *Chain) extend(f File, files map[File][]byte) {
	link, err := decodeLink(f, files[f], markerHash(files, f.ID()))
	if c.Reach, c.ReachEnd = f.Last, 0; err == nil {
		c.Jobs = append(c.Jobs, link.Job)
	}
	next := uint32(0)
	if len(c.Links) > 0 {
		next = c.Last().Link + 1
	}
	switch {
	case c.Damage != nil:
	case f.First != next && f.Prefix != BasesPrefix:
		c.refuse(File{LinksPrefix, c.Number, Run{next, next}}, damaged("is missing"))
	case err == nil && len(c.Links) > 0:
		err = link.continues(c.Last())
		// If no marker proves the parent, it may be the stranger of the two, as may its own parents.
		if err != nil && markerHash(files, c.Last().ID()) == nil {
			c.Links = nil
		}
	}
	if err != nil {
		c.refuse(f, err)
		return
	}
	if c.Scope, c.ReachEnd = Union(c.Scope, chainpb.Set(link.Scope)), link.End; c.Damage == nil {
		c.Links = append(c.Links, link)
	}
}

// refuse ends the trusted links before a manifest, unless they have ended sooner.
func (c *Chain) refuse(f File, why error) {
	c.Damage = cmp.Or(c.Damage, fmt.Errorf("the manifest of %v (%s) %w", f.ID(), f.Name(), why))
}

// Head returns the file that is a link's head marker.
func (id ID) Head() File { return File{HeadsPrefix, id.Chain, Run{id.Link, id.Link}} }

// markerHash returns the hash in a link's head marker. A damaged marker only shows that the link existed.
func markerHash(files map[File][]byte, id ID) []byte {
	var head chainpb.Head
	if Decode(files[id.Head()], &head) != nil {
		return nil
	}
	return head.Manifest
}

func decodeLink(f File, content, expected []byte) (Link, error) {
	if content == nil {
		return Link{}, damaged("is missing")
	}
	m := &chainpb.Manifest{}
	if err := Decode(content, m); err != nil {
		return Link{}, err
	}
	link := Link{m, Hash(content)}
	if link.IsBase() {
		link.Hash = m.Replaces
	} else if link.IsJoined() {
		link.Hash = m.Joined[max(len(m.Joined)-sha256.Size, 0):]
	}
	if link.Name() != f.Name() || expected != nil && !bytes.Equal(expected, link.Hash) {
		return Link{}, damaged("is not the one that was published there")
	}
	return link, Check(m)
}
