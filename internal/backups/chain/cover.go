package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Cover says whether a backup has some keys throughout a period.
type Cover int

// The kinds of cover, from best to worst. A period has the worst that any of its times has.
const (
	// Whole means that every time can be restored, as far as is known.
	Whole Cover = iota
	// Pending means that the period goes on after the backup's end.
	Pending
	// Expired means that the period begins before the oldest time that is kept.
	Expired
	// Gapped means that no link was ever made for some time between two others.
	Gapped
	// Damaged means that a link which is lost or spoilt may have had a time that no other has.
	Damaged
)

// Cover judges the times from one to another, both included. Nil wants all chains' keys. The error is nil only for [Whole].
func (c Catalog) Cover(want span.Set, from, until hlc.Timestamp) (Cover, error) {
	worst, problem := Whole, ""
	for _, h := range holes(c.Windows(want), from, until) {
		for _, chain := range c {
			if c.mayHide(chain, c.wanted(want), h) {
				return Damaged, chain.KnownDamage()
			}
		}
		if h.kind >= worst {
			worst, problem = h.kind, h.String()
		}
	}
	if worst == Whole {
		return Whole, nil
	}
	return worst, c.refusal(api.Code_NOT_COVERED, want, problem)
}

// DamageCostsTimes reports whether a link that is lost or spoilt may have had a time that no other has.
func (c Catalog) DamageCostsTimes() bool { return slices.ContainsFunc(c, c.LostTimesOf) }

// LostTimesOf is DamageCostsTimes for the links of one chain.
func (c Catalog) LostTimesOf(of Chain) bool {
	return of.KnownDamage() != nil &&
		slices.ContainsFunc(holes(c.Windows(nil), 0, hlc.Max), func(h hole) bool { return c.mayHide(of, c.wanted(nil), h) })
}

// hole is a period outside all windows, with both its ends. It has no time at all where one history ends and another begins a nanosecond later.
type hole struct {
	from, until hlc.Timestamp
	kind        Cover
}

func (h hole) String() string {
	if h.kind == Gapped {
		return "the backup has a gap, or the cluster lost writes, between " + describeTime(h.from-1) + " and " + describeTime(h.until+1)
	}
	return "the backup does not cover the time " + describeTime(h.from)
}

// holes returns, in order, the parts of a period that some windows leave out.
func holes(windows []*api.Window, from, until hlc.Timestamp) (found []hole) {
	kind, next := Expired, hlc.Timestamp(0)
	for _, w := range windows {
		if from < w.Start && next <= until {
			found = append(found, hole{max(from, next), min(until, w.Start-1), kind})
		}
		kind, next = Gapped, w.End+1
	}
	if next <= until {
		found = append(found, hole{max(from, next), until, Pending})
	}
	return found
}

// mayHide reports whether the links that a chain's damage has cost may have some of want within a hole.
func (c Catalog) mayHide(of Chain, want span.Set, h hole) bool {
	if of.KnownDamage() == nil || c.endOf(of) < h.from || !slices.ContainsFunc(want, func(s span.Span) bool { return Overlaps(of.users(), s) }) {
		return false
	}
	if sound := of.Sound(); len(sound) > 0 {
		return sound[len(sound)-1].End < h.until
	}
	// A chain reaches no further back than those before it do, so the oldest link in sight bounds one that is not.
	links := c.Links()
	return len(links) == 0 || links[0].Chain > of.Number || links[0].Start <= h.until
}

// LeadsTo reports whether the manifests go on without a gap from a link's end to a later time, with all its keys. Only then is the
// state at that time known to follow from the link's, since chains that meet have proved that they share their history (B10).
func (c Catalog) LeadsTo(l Link, later hlc.Timestamp) bool {
	manifests := slices.Clone(c)
	for i := range manifests {
		manifests[i].Flaws = nil
	}
	cover, _ := manifests.Cover(UsersOf(chainpb.Set(l.Scope)), l.End, later)
	return l.End <= later && cover == Whole
}

// Records returns the links whose events and imports can be listed, by chain. No other chain stands in for those, whatever
// times it covers. So the error says why some are missing, and is nil only if none is.
func (c Catalog) Records() (chains [][]Link, missing error) {
	if len(c) == 0 {
		return nil, NoBackup()
	}
	for _, chain := range c {
		if len(chain.Links) > 0 {
			chains = append(chains, chain.Links)
		}
	}
	if damage := cmp.Or(c.Damage()...); damage != nil {
		missing = fmt.Errorf("the list is not whole: %w", damage)
	}
	return chains, missing
}
