package backup

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// includeOwnIDs adds the outcomes under callers' own IDs to a draft (X6). A chain that
// has lacked them gets them with the first link whose start the cluster can still read them at.
func (r *run) includeOwnIDs(ctx context.Context, draft *chainpb.Manifest) error {
	scope, ids := chainpb.Set(draft.Scope), span.Set{keys.Txns}
	introduced := chainpb.Set(draft.Introduced)
	if chain.Overlaps(scope, keys.Txns) {
		if hasAllKeys(draft) && len(introduced) > 0 { // The chain's outcomes have been bare so far.
			draft.Introduced = chainpb.Spans(chain.Union(introduced, ids))
		}
		return nil
	}
	// A chain that takes over from one that cannot go on must start where that ends, and the next link brings them.
	takesOver := r.saved.Reason != "" && r.published != nil && !chain.Overlaps(chainpb.Set(r.published.Scope), keys.Txns)
	if draft.Link > 0 || takesOver {
		oldest, err := r.highestOfOwnIDs(ctx, &wire.Request{Observe: &wire.Observe{}}, (*wire.Response).GetOldest)
		if err != nil || oldest > draft.Start {
			return err
		}
	}
	draft.Scope, draft.Introduced = chainpb.Spans(chain.Union(scope, ids)), chainpb.Spans(chain.Union(introduced, ids))
	return nil
}

func hasAllKeys(link *chainpb.Manifest) bool {
	return len(chainpb.Set(link.Scope).Gaps(keys.Users)) == 0
}

// bareOutcomes turns a page of outcomes into refusals of their IDs. A backup of some keys may lack a transaction's writes,
// so it must not acknowledge a repeat, nor give away what that read of other keys.
func bareOutcomes(page []byte) (bare []byte, _ error) {
	defer rows.Recycle(page)
	for e, err := range rows.All(page) {
		if err == nil && !e.Deleted {
			e.Value, err = command.Bare(e.Value)
		}
		if err != nil {
			return nil, err
		}
		bare = rows.Append(bare, e.By(nil))
	}
	return bare, nil
}

// noteOwnIDs records from when a link has every such outcome. That time only rises, so it is asked for last.
func (r *run) noteOwnIDs(ctx context.Context, link *chainpb.Manifest) (err error) {
	if chain.Overlaps(chainpb.Set(link.Scope), keys.Txns) {
		link.OwnIdsFrom, err = r.highestOfOwnIDs(ctx, &wire.Request{OwnIds: &wire.OwnIDs{}}, (*wire.Response).GetTimestamp)
	}
	return err
}

func (r *run) highestOfOwnIDs(ctx context.Context, req *wire.Request, of func(*wire.Response) hlc.Timestamp) (highest hlc.Timestamp, err error) {
	err = r.DB.Router().Every(ctx, keys.Txns, func(span.Span) *wire.Request { return req.CloneVT() },
		func(_ span.Span, resp *wire.Response) error {
			highest = max(highest, of(resp))
			return nil
		})
	return highest, err
}
