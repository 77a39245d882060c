package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Remembers reports whether the cluster is known to have the history that one of its chains has up to a time. It must have
// published a link that reaches so far, and each chain up to that one must have found the history of the one before (B10).
// The tips of earlier chains prove nothing, since the cluster copies those from the storage.
func Remembers(ctx context.Context, db *kv.DB, store blob.Store, url string, chains chain.Part, number uint32, at hlc.Timestamp) (bool, error) {
	location, err := blob.ParseURL(url)
	if err != nil {
		return false, err
	}
	p, err := readProtection(ctx, db, location)
	if err != nil || len(p.GetHead()) == 0 || p.Chain < number || covered(p) < at {
		return false, err
	}
	// The record is written after its link. So if it is ahead of the caller's listing, one that is made now has what it names.
	var later chain.Catalog
	if number < p.Chain && !chains.Has(chain.ID{Chain: p.Chain}) {
		if later, err = archive.Load(ctx, store); err != nil {
			return false, err
		}
	}
	// A chain that has expired since, or that only a pin keeps, is in the caller's listing alone.
	find := func(number uint32) *chain.Chain { return cmp.Or(later.Find(number), chains.Find(number)) }
	for ; number < p.Chain; number++ {
		if !goesOnFrom(find(number), find(number+1)) {
			return false, nil
		}
	}
	return true, nil
}

// goesOnFrom reports whether a chain's full backup had ranges vouch for the last link of the one before. Either may be nil.
func goesOnFrom(before, next *chain.Chain) bool {
	if before == nil || next == nil || len(next.Links) == 0 || !mayBeWitnessed(*before) {
		return false
	}
	full := next.Links[0]
	asked := slices.ContainsFunc(chainpb.Set(full.Scope), func(s span.Span) bool { return chain.Overlaps(before.Scope, s) })
	// A base has dropped its full backup's reason.
	return asked && full.Link == 0 && !slices.Contains([]string{reasonDiverged, reasonUnlinked, reasonUnknown}, full.Reason) && full.LostUntil == 0
}
