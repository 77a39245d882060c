package chain

import (
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Links go on being added to a chain while the next one's full backup is made, so a chain's number does not say
// whether it holds the latest time. Restores, queries and expiries all ask here.

// End returns the latest time that a trusted link covers, or zero.
func (c Catalog) End() (end hlc.Timestamp) {
	for _, chain := range c {
		if len(chain.Links) > 0 {
			end = max(end, chain.Last().End)
		}
	}
	return end
}

// CutShort returns the damage that may hide a later time than End, or nil.
func (c Catalog) CutShort() error {
	for i, chain := range slices.Backward(c) {
		if chain.Damage != nil && (i == len(c)-1 || c.endOf(chain) > c.End()) {
			return chain.Damage
		}
	}
	return nil
}

// endOf returns a time after which none of a chain's links ends, even one that is lost and may be put back.
// It is hlc.Max if nothing sets a bound.
func (c Catalog) endOf(of Chain) hlc.Timestamp {
	if of.ReachEnd != 0 {
		return of.ReachEnd
	}
	for _, l := range c.Links() {
		if l.Chain > of.Number && l.follows(of) {
			return l.End
		}
	}
	return hlc.Max
}

// follows reports whether l was begun after the last link of an earlier chain.
func (l Link) follows(earlier Chain) bool {
	if i := slices.IndexFunc(l.Earlier, func(t *chainpb.Tip) bool { return t.Chain == earlier.Number }); i >= 0 {
		return l.Earlier[i].Reach >= earlier.Reach
	}
	// Earlier releases named nothing. A chain was left for good once its successor had begun for a reason, or gone on.
	return l.Chain > earlier.Number+1 || l.Link > 0 || l.Reason != ""
}
