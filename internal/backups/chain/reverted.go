package chain

import (
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A link keeps the versions that a recovery has reverted, for audits. They may be parts of transactions, so they make no state (P7).
// Nor has a cluster a state while it waits to be filled by a restore, since the rows that it then gets did exist.

func (c Catalog) reverted(yield func(*chainpb.Reverted) bool) {
	for _, l := range c.Links() {
		for _, period := range l.Reverted {
			if !yield(period) {
				return
			}
		}
	}
}

func revertedOf(links []Link) (periods []*chainpb.Reverted) {
	for _, l := range links {
		periods = append(periods, l.Reverted...)
	}
	return periods
}

// Names reports whether one of the chain's links names the period before a fill.
func (c Chain) Names(fill *chainpb.Reverted) bool {
	return slices.ContainsFunc(revertedOf(c.Links), func(p *chainpb.Reverted) bool { return p.Until == fill.Until })
}

// lastToWarn reports whether another chain would pass an empty cluster off as a state, if one were gone with what it names.
func (c Catalog) lastToWarn(of Chain) bool {
	return slices.ContainsFunc(revertedOf(of.Links), func(p *chainpb.Reverted) bool {
		mayHave := func(other Chain) bool {
			return other.Number != of.Number && !other.Names(p) && c.endOf(other) > p.After && (len(other.Links) == 0 || other.Links[0].Start < p.Until)
		}
		namesLater := func(other Chain) bool { return other.Number > of.Number && other.Names(p) }
		return p.BeforeFill && slices.ContainsFunc(c, mayHave) && !slices.ContainsFunc(c, namesLater)
	})
}

// PlanState is [Catalog.Plan] for whoever takes the result for a state that the cluster had.
func (c Catalog) PlanState(asOf hlc.Timestamp, want span.Set) (*chainpb.Plan, error) {
	for period := range c.reverted {
		if err := checkOutside(period, asOf); err != nil {
			err.Windows = c.Restorable(want)
			return nil, err
		}
	}
	return c.Plan(asOf, want)
}

func checkOutside(period *chainpb.Reverted, at hlc.Timestamp) *api.Error {
	switch {
	case at <= period.After || period.Until <= at:
		return nil
	case period.BeforeFill:
		return api.Errorf(api.Code_NOT_COVERED, "the backup does not cover the time %s: its cluster was filled by a restore, which brings no past. "+
			"Name a time from %s on, or read the backup that was restored", describeTime(at), describeTime(period.Until))
	default:
		return api.Errorf(api.Code_NOT_COVERED, "the backup does not cover the time %s: a recovery gave up the history between %s and %s",
			describeTime(at), describeTime(period.After), describeTime(period.Until))
	}
}

// Restorable is [Catalog.Windows] without the times that PlanState refuses.
func (c Catalog) Restorable(want span.Set) []*api.Window {
	windows := c.Windows(want)
	for period := range c.reverted {
		var left []*api.Window
		for _, w := range windows {
			if period.After != 0 && w.Start <= period.After {
				left = append(left, &api.Window{Start: w.Start, End: min(w.End, period.After)})
			}
			if w.End >= period.Until {
				left = append(left, &api.Window{Start: max(w.Start, period.Until), End: w.End})
			}
		}
		windows = left
	}
	return windows
}
