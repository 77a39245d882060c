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
}

// Periods returns, in order, what to read for every version of want in (since, until]. Either time may be
// [Latest]. There is at least one period, and there are none unless the links cover all of the time.
// Nor are there any if since may be a position of a history that the cluster has lost (F6).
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
		return []Period{{since, &chainpb.Plan{AsOf: until}}}, nil
	}
	if err := c.checkPosition(since); err != nil {
		return nil, err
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
		periods, since = append(periods, Period{since, plan}), plan.AsOf
	}
	return periods, nil
}

// checkPosition asks all chains, since one that reaches back over a loss may not know of it.
func (c Catalog) checkPosition(since hlc.Timestamp) error {
	for _, chain := range c {
		for _, l := range chain.Links {
			if l.LostFrom < since && since < l.LostUntil && hlc.IsPosition(since) {
				return api.Errorf(api.Code_NOT_COVERED, "the cluster lost writes between %s and %s, so it may have given some that the backup lacks: "+
					"build the consumer again from a scan. If you chose the start, round it to a millisecond", describeTime(l.LostFrom), describeTime(l.LostUntil))
			}
		}
	}
	return nil
}
