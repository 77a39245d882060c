package chain

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// IndexesAt returns the indexes that may have been whole at a plan's time. A link lists only those of its end. So for a time within
// one, those of the link before count too: they may have been dropped only afterwards.
func (c Catalog) IndexesAt(plan *chainpb.Plan) []*chainpb.IndexDefinition {
	var before *chainpb.Manifest
	for _, chain := range c {
		for _, l := range chain.Links {
			if l.End <= plan.AsOf && l.End >= before.GetEnd() && len(chainpb.Set(l.Scope).Gaps(keys.Users)) == 0 {
				before = l.Manifest
			}
		}
	}
	indexes := slices.Clone(plan.Setup.GetIndexes())
	for _, earlier := range before.GetSetup().GetIndexes() {
		i := slices.IndexFunc(indexes, func(x *chainpb.IndexDefinition) bool { return x.Name == earlier.Name })
		switch {
		case i < 0:
			indexes = append(indexes, earlier)
		// An index has the ID of the job that made it, which says when that was.
		case indexes[i].Id == 0 || api.JobIDTime(indexes[i].Id).After(time.Unix(0, int64(plan.AsOf))):
			if earlier.Id != 0 {
				indexes[i] = earlier
			}
		}
	}
	return indexes
}
