package backup

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// No chain goes on across a standby's promotion (B10). The ranges see to that for a link's parent. This file is about the
// chains that release c0f6c2cb has taken across, of which only the cluster can always tell.

// OwnFrom returns where the own times of a promoted standby begin, or zero in any other cluster. All ranges of users' keys agree on that.
func OwnFrom(ctx context.Context, db *kv.DB, readPolicy func(context.Context) (*wire.Policy, error)) (hlc.Timestamp, error) {
	p, err := readPolicy(ctx)
	if err != nil || p.GetStandby() == nil {
		return 0, err
	}
	resp, err := db.Router().Do(ctx, &wire.Request{Key: keys.Users.Start, End: span.Next(keys.Users.Start), Observe: &wire.Observe{}})
	if api.HasCode(err, api.Code_NOT_COVERED) {
		return 0, nil // It is still loading.
	}
	return resp.GetOwnFrom(), err
}

// EndAtPromotion cuts short the chains at a URL that cross a promotion. The cluster knows of its own, and reads another's as anybody does.
func EndAtPromotion(ctx context.Context, db *kv.DB, readPolicy func(context.Context) (*wire.Policy, error), url string, catalog chain.Catalog) error {
	if !slices.ContainsFunc(catalog.Links(), func(l chain.Link) bool { return l.Cluster == db.Router().Node().Cluster }) {
		_ = catalog.EndAtPromotion(blob.SaysNeverStandby(url)) // A plan that needs such a link gives the reason.
		return nil
	}
	promoted, err := OwnFrom(ctx, db, readPolicy)
	for i := range catalog {
		catalog[i].EndBefore(promoted)
	}
	return err
}

// condemnIncomplete cuts the chains that cross the promotion short, and tells readers that have no cluster.
func (r *run) condemnIncomplete(ctx context.Context, chains chain.Part) {
	for i := range chains {
		if link, ok := chains[i].FirstAcross(r.ownFrom); ok {
			if err := archive.NoteIncomplete(ctx, r.store, link); err != nil {
				r.Logger.Warn("damage to a backup could not be noted there", "url", r.req.Url, "error", err)
			}
			chains[i].EndBefore(r.ownFrom)
		}
	}
}
