package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Each incremental checks some of its chain: checkRate bytes for each second since the last link, within limits.
const (
	checkRate     = 512 << 10
	minCheckBytes = 4 << 20
)

// check looks at the flaws that others have met, goes on where the last backup's check ended, and notes any damage.
// Objects that cannot be read, such as those in cold storage, do not keep the backup from being made.
func (r *run) check(ctx context.Context, c chain.Chain, now hlc.Timestamp) error {
	r.handle.Report("checking the chain", 0, 0, "")
	r.checked = &wire.CheckCursor{}
	if r.published.GetChain() == c.Number && r.published.Checked != nil {
		r.checked = r.published.Checked.CloneVT()
	}
	waited := time.Duration(now - min(now, c.Last().End))
	err := archive.Recheck(ctx, r.store, c)
	if err == nil {
		err = archive.Check(ctx, r.store, c, r.checked, min(max(int(waited.Seconds()*checkRate), minCheckBytes), r.Limits.checkBytes()))
	}
	damage, found := errors.AsType[*archive.LinkDamage](err)
	if !found {
		if err != nil && ctx.Err() == nil {
			r.Logger.Warn("the backup chain could not be checked", "url", r.req.Url, "error", err)
		}
		return ctx.Err()
	}
	catalog, err := archive.LoadFrom(ctx, r.store, c.Number)
	if err != nil {
		return err
	}
	if !catalog.Uses(damage.Link) {
		return nil // An expiry or a compaction has replaced it meanwhile.
	}
	if err := archive.NoteFlaw(ctx, r.store, catalog, damage); err != nil {
		r.Logger.Warn("damage to a backup could not be noted there", "url", r.req.Url, "error", err)
	}
	if err := r.noteDamage(ctx, c.Number, api.AsError(damage).Message); err != nil {
		return err
	}
	return damage
}

// reachOverDamage has a full link start where the chain before is known to be damaged. The times that the damage has
// cost thus come back, if the cluster has them.
func (r *run) reachOverDamage(ctx context.Context, catalog chain.Part, full *chainpb.Manifest, now hlc.Timestamp) error {
	c := catalog.Find(full.Chain - 1)
	if c == nil || len(c.Links) == 0 || len(c.Flaws) == 0 && r.published.GetDamage() == "" {
		return nil
	}
	err := r.check(ctx, *c, now)
	if damage, found := errors.AsType[*archive.LinkDamage](err); found {
		full.Start, r.saved.Reason = min(full.Start, damage.Link.Start), cmp.Or(r.saved.Reason, damage.Error())
		return nil
	}
	return err
}
