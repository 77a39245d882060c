package chain

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Stale reports whether a restore of the chain's end starts from a state that is from before some time, and then reads increments
// that weigh a quarter as much. Merging the whole chain then does for restores what a new full backup would.
func (c Chain) Stale(before hlc.Timestamp) bool {
	if c.Damage != nil || len(c.Links) == 0 {
		return false
	}
	whole := Run{0, c.Last().Link}
	steps := c.route(whole, c.Last().End)
	bottom := steps[len(steps)-1]
	return c.link(bottom.Last).End <= before && 4*weightOf(steps[:len(steps)-1]) >= max(chainpb.Weight(bottom.root), 1) && len(c.addIfMissing(nil, whole)) > 0
}

func weightOf(steps []step) (weight uint64) {
	for _, s := range steps {
		weight += chainpb.Weight(s.root)
	}
	return weight
}

// OutdatedMerges returns the merged links of whole chains, but for the newest two. Readers may still be using the second.
func (c Catalog) OutdatedMerges() (whole []*chainpb.Merged) {
	const kept = 2
	for _, chain := range c {
		for _, m := range chain.Merged {
			if m.First == 0 {
				whole = append(whole, m)
			}
		}
	}
	slices.SortFunc(whole, func(a, b *chainpb.Merged) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.Last, b.Last))
	})
	return whole[:max(len(whole)-kept, 0)]
}
