package archive

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A time is locked while the storage has a lock on a manifest that gives it. A manifest is written after all that it needs, whose
// own locks may so end first. And the storage lets a locked file be hidden. So it is for upkeep to keep such a time readable (B9).

// Locks has, for each chain that could otherwise lose some, the first link that a lock keeps.
type Locks map[uint32]uint32

// ReadLocks asks the storage about the links that no time from before on needs.
func ReadLocks(ctx context.Context, store blob.Store, catalog chain.Catalog, before hlc.Timestamp) (Locks, error) {
	old, manifests := catalog.Expirable(before), map[chain.ID][]string{}
	for _, c := range catalog {
		add := func(first uint32, name string) {
			if slices.Contains(old, c.Number) {
				first = 0 // Any one lock keeps all of it.
			} else if !slices.ContainsFunc(c.Links, func(l chain.Link) bool { return l.Link >= first && l.End <= before }) {
				return
			}
			place := chain.ID{Chain: c.Number, Link: first}
			manifests[place] = append(manifests[place], name)
		}
		for f := range c.Superseded {
			add(f.First, f.Name())
		}
		for _, m := range c.Merged {
			add(m.Last, chain.MergedName(m))
		}
		for _, l := range c.Links {
			add(l.Link, l.Name())
		}
	}
	places, err := lockedGroups(ctx, store, manifests)
	locks := Locks{}
	for _, place := range places {
		if !locks.keep(place) {
			locks[place.Chain] = place.Link
		}
	}
	return locks, err
}

// keep reports whether any of a chain up to a link is locked.
func (l Locks) keep(through chain.ID) bool {
	first, locked := l[through.Chain]
	return locked && first <= through.Link
}

// Expirable is [chain.Catalog.Expirable], less the chains that have a lock.
func (l Locks) Expirable(catalog chain.Catalog, before hlc.Timestamp) []uint32 {
	return slices.DeleteFunc(catalog.Expirable(before), func(number uint32) bool {
		_, locked := l[number]
		return locked
	})
}

// Trimmable is [chain.Catalog.Trimmable] among the links before each chain's first lock.
func (l Locks) Trimmable(catalog chain.Catalog, before, firstBefore hlc.Timestamp) (chain.ID, bool) {
	var free chain.Catalog
	for _, c := range catalog {
		if i := slices.IndexFunc(c.Links, func(link chain.Link) bool { return l.keep(link.ID()) }); i >= 0 {
			c.Links = c.Links[:i]
		}
		if len(c.Links) > 0 {
			free = append(free, c)
		}
	}
	return free.Trimmable(before, firstBefore)
}

// spared returns the chains that would go, whole or in part, but for their locks.
func (l Locks) spared(catalog chain.Catalog, before, firstBefore hlc.Timestamp) (numbers []uint32) {
	old := catalog.Expirable(before)
	for _, c := range catalog {
		_, locked := l[c.Number]
		if place, ok := (chain.Catalog{c}).Trimmable(before, firstBefore); ok && l.keep(place) || locked && slices.Contains(old, c.Number) {
			numbers = append(numbers, c.Number)
		}
	}
	return numbers
}

// lockedGroups returns the groups of files that have a locked one. Each group's newest should come last: that is asked about first,
// so a group that stays locked for years costs one question each time.
func lockedGroups[K comparable](ctx context.Context, store blob.Store, groups map[K][]string) (locked []K, _ error) {
	found := map[K]bool{}
	for _, part := range []func([]string) []string{
		func(names []string) []string { return names[len(names)-1:] },
		func(names []string) []string { return names[:len(names)-1] },
	} {
		var names []string
		var owners []K
		for key, group := range groups {
			if !found[key] {
				names, owners = append(names, part(group)...), append(owners, slices.Repeat([]K{key}, len(part(group)))...)
			}
		}
		retentions, err := store.Retentions(ctx, names...)
		if err != nil {
			return nil, err
		}
		for i, r := range retentions {
			if r.Locked() && !found[owners[i]] {
				locked, found[owners[i]] = append(locked, owners[i]), true
			}
		}
	}
	return locked, nil
}
