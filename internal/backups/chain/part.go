package chain

import (
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Part is some of the chains under a URL, oldest first. Any other may end later, or hold other keys and times. So unlike
// a [Catalog], it cannot say where the backup ends, what it covers, or what may be deleted (B16).
type Part []Chain

// Find returns the chain of a number, or nil.
func (p Part) Find(number uint32) *Chain { return Catalog(p).Find(number) }

// Links returns the links that can be trusted, oldest first.
func (p Part) Links() []Link { return Catalog(p).Links() }

// Damage returns what is wrong with each chain that is cut short.
func (p Part) Damage() []error { return Catalog(p).Damage() }

// Has is [Catalog.Has].
func (p Part) Has(id ID) bool { return Catalog(p).Has(id) }

// Holds is [Catalog.Holds].
func (p Part) Holds(hash []byte) bool { return Catalog(p).Holds(hash) }

// ByJob is [Catalog.ByJob].
func (p Part) ByJob(job uint64) (Link, bool) { return Catalog(p).ByJob(job) }

// Uses reports whether a link's manifest is still one that readers go by.
func (p Part) Uses(link Link) bool {
	return slices.ContainsFunc(p.Links(), func(l Link) bool { return l.Name() == link.Name() })
}

// Expect is [Catalog.Expect]. A chain that is left out, and is known to end later, counts as damaged.
func (p Part) Expect(tips ...*chainpb.Tip) Part { return Part(Catalog(p).Expect(tips...)) }

// ExpectEnd is [Catalog.ExpectEnd].
func (p Part) ExpectEnd(number uint32, end hlc.Timestamp, scope []*chainpb.Span) Part {
	return Part(Catalog(p).ExpectEnd(number, end, scope))
}

// Draft is [Catalog.Draft] for the newest chains. If any is damaged, they must be all.
func (p Part) Draft(cluster string, want span.Set, full bool) (*chainpb.Manifest, error) {
	return Catalog(p).Draft(cluster, want, full)
}

// Scope returns the keys of the newest trusted link, or nil if there is none.
func (p Part) Scope() span.Set {
	if links := p.Links(); len(links) > 0 {
		return chainpb.Set(links[len(links)-1].Scope)
	}
	return nil
}

// Endless returns the chains that have lost a link whose end nobody knows.
func (p Part) Endless() []Chain {
	return slices.DeleteFunc(slices.Clone(p), func(c Chain) bool { return Catalog(p).endOf(c) != hlc.Max })
}

// MayHaveHeirs reports whether later chains have taken over from one. A damaged one counts, since an expiry may have seen it whole.
func (p Part) MayHaveHeirs(of Chain) bool {
	_, takenOver := Catalog(p).Heirs(of, nil)
	return takenOver || slices.ContainsFunc(p, func(later Chain) bool { return later.Number > of.Number && later.Damage != nil })
}

// PlanAt is [Catalog.Plan] for a time and for keys that a whole catalog has settled.
func (p Part) PlanAt(asOf hlc.Timestamp, want span.Set) (*chainpb.Plan, error) {
	if asOf == Latest || want == nil {
		return nil, api.Errorf(api.Code_INTERNAL, "a part of a backup was asked for its latest time, or for all its keys")
	}
	return Catalog(p).Plan(asOf, want)
}

// WindowAround returns the longest period around a time in which these chains have want, or nil.
func (p Part) WindowAround(at hlc.Timestamp, want span.Set) *api.Window {
	for _, w := range Catalog(p).Windows(want) {
		if w.Start <= at && at <= w.End {
			return w
		}
	}
	return nil
}
