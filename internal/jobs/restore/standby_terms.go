package restore

import (
	"context"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// This file has the terms of an order to promote (S10).

// checkTerms fails unless a standby that has applied the backup up to a time has the links that an order expects or, if it
// expects none, all.
func (c Config) checkTerms(ctx context.Context, url string, order *api.PromoteStandbyRequest, applied hlc.Timestamp) error {
	catalog, err := c.readWhole(ctx, url)
	if err != nil {
		return err
	}
	if len(order.Expect) == 0 {
		latest, err := catalog.Plan(chain.Latest, nil)
		if err == nil && latest.AsOf > applied {
			return api.Errorf(api.Code_REFUSED, "the backup goes on until %s", hlc.Format(latest.AsOf))
		}
		return err
	}
	if err := proveHeads(catalog, order.Expect); err != nil {
		return err
	}
	for _, text := range order.Expect {
		head, _ := chain.ParseHead(text) // It has been proved.
		for _, link := range catalog.Links() {
			if link.HasHead(head) && !catalog.LeadsTo(link, applied) {
				return api.Errorf(api.Code_REFUSED, "%v, which ends at %s, is not applied, or a gap or lost history lies between it and what is", link.ID(), hlc.Format(link.End))
			}
		}
	}
	return nil
}

// checkPromoted fails unless a promotion that has taken place meets the terms of an order, which may not be the one that it obeyed.
func (c Config) checkPromoted(ctx context.Context, standby *wire.StandbyPolicy, order *api.PromoteStandbyRequest) error {
	obeyed := standby.Obeyed
	switch at := hlc.Format(standby.Promoted); {
	case leavesFence(order) && !leavesFence(obeyed), obeyed.GetMode() == api.PromoteStandbyRequest_DRILL && order.Mode != obeyed.Mode:
		return api.Errorf(api.Code_REFUSED, "an order with --%s has promoted this cluster as of %s, so it has none of the primary's later writes, and fences nothing: "+
			"start a new standby", strings.ToLower(obeyed.Mode.String()), at)
	case order.Mode == api.PromoteStandbyRequest_SWITCH && !standby.Fence.GetWhole():
		return api.Errorf(api.Code_REFUSED, "an order without --switch has promoted this cluster as of %s, so it may lack the primary's last writes", at)
	case leavesFence(order) && standby.Fence != nil && c.fenceTakenBack(ctx, standby.Url):
		return api.Errorf(api.Code_REFUSED, "this cluster was promoted as of %s, but its primary has been unfenced since, so both may take writes: "+
			"keep this one from its clients, and have it rejoin the primary's backup", at)
	}
	if order.AsApplied || !obeyed.GetAsApplied() && !slices.ContainsFunc(order.Expect, func(head string) bool { return !slices.Contains(obeyed.GetExpect(), head) }) {
		return nil
	}
	if err := c.checkTerms(ctx, standby.Url, order, standby.Promoted); err != nil {
		return api.Errorf(api.Code_REFUSED, "another order has promoted this cluster as of %s, so it applies no more links, and this order's terms "+
			"are not seen to be met: %v", hlc.Format(standby.Promoted), err)
	}
	return nil
}
