package chain

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Period is a plan of one link, for the versions that appeared after Since and by the plan's time.
type Period struct {
	Since hlc.Timestamp
	*chainpb.Plan
	// Link is the one that covers the period's end.
	Link *chainpb.Manifest
}

// Periods returns, in order, what to read for every version of want in (since, until]. Either time may be
// [Latest]. There is at least one period, and there are none unless the links cover all of the time.
func (c Catalog) Periods(since, until hlc.Timestamp, want span.Set) ([]Period, error) {
	last, err := c.Plan(until, want)
	if err != nil {
		return nil, err
	}
	want = chainpb.Set(last.Spans)
	first, err := c.Plan(since, want)
	if err != nil {
		return nil, err
	}
	if since, until = first.AsOf, last.AsOf; since > until {
		return nil, api.Errorf(api.Code_INVALID, "the changes' start, %d, lies after their end, %d", since, until)
	} else if since == until {
		chain, number, _ := c.covering(until, want) // It has a plan.
		return []Period{{since, &chainpb.Plan{AsOf: until}, chain.link(number).Manifest}}, nil
	}
	var periods []Period
	statusLists := map[uint32]Statuses{}
	for since < until {
		chain, number, ok := c.covering(since+1, want)
		if !ok || chain.link(number).Start > since {
			return nil, c.refusal(api.Code_NOT_COVERED, want, "the backup has a gap after "+describeTime(since))
		}
		if _, known := statusLists[chain.Number]; !known {
			statusLists[chain.Number] = StatusesOf(chain.Links)
		}
		link := chain.link(number)
		plan := &chainpb.Plan{
			AsOf: min(link.End, until), Spans: last.Spans, Ledger: statusLists[chain.Number],
			Layers: []*chainpb.Layer{{Start: link.Start, Spans: last.Spans, Root: link.Root}},
		}
		periods, since = append(periods, Period{since, plan, link.Manifest}), plan.AsOf
	}
	return periods, nil
}

// CheckPosition fails if a consumer may have versions that the cluster has lost (F6). It has all up to since, and some up to
// until. The loss that ends at known is none of its concern. All chains are asked, since one that reaches back over a loss may not know of it.
func (c Catalog) CheckPosition(since, until, known hlc.Timestamp) error {
	for _, chain := range c {
		for _, l := range chain.Links {
			if l.LostFrom < until && since < l.LostUntil && l.LostUntil != known {
				return api.Errorf(api.Code_NOT_COVERED, "the cluster lost writes between %s and %s, so it may have given some that the backup lacks: "+
					"build the consumer again from a scan. To list the changes that were kept, start at %d", describeTime(l.LostFrom), describeTime(l.LostUntil), l.LostFrom)
			}
		}
	}
	return nil
}

// CheckBare fails unless a time that came with no cursor can only be from the history that the links hold (S11). That is so of a link's
// start and end, and of a time in the run that made its link, unless another cluster may have given that too. None gave one that is relative to a clock.
func (c Catalog) CheckBare(since hlc.Timestamp, relative bool) error {
	var why string
	for _, chain := range c {
		for _, l := range chain.Links {
			switch {
			case since < l.Start || since > l.End:
			case since == l.Start || since == l.End:
				return nil
			case since < l.RunBegan:
				why = "all nodes were down between then and the next backup, and their disks may have been put back"
			case since < l.SharedUntil && !relative:
				why = "the cluster has taken keys over from another, and a bare time does not say which of them gave it"
			default:
				return nil
			}
		}
	}
	if why == "" {
		return nil
	}
	return api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: %s: start from a cursor, or from the end of a link, or take that risk with --unproven",
		describeTime(since), why)
}
