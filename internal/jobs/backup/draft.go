package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Why a chain cannot be continued, as the full backup that follows it says.
const (
	reasonDiverged = "the cluster has lost writes that the chain before may hold, as when its disks are put back or recovered"
	reasonUnproven = "the chain before comes from a release that left no proof of the cluster's history"
	reasonUnknown  = "the chain before lacks a link that the cluster does not know of, and that may hold writes which it has lost"
	reasonUnlinked = "the newest chain is damaged, and the cluster has no proof that it has the history of those before"
	reasonPromoted = "the chain before was begun before the cluster got its rows as a standby"
	reasonGap      = "the cluster no longer had the history since the chain before"
)

func (r *run) scheduled() bool { return r.req.FullEvery > 0 }

// renew turns the job to starting a new chain.
func (r *run) renew(reason string) {
	if !r.saved.Renew && reason != "" {
		r.Logger.Warn("a new backup chain starts", "url", r.req.Url, "reason", reason)
		r.saved.Reason = reason
	}
	r.saved.Renew = true
}

// draft saves what the next link will be, unless an earlier owner's draft is still that.
func (r *run) draft(ctx context.Context, catalog chain.Part, now hlc.Timestamp) error {
	// No manifest is on its way to a place that another has taken, nor yet to the next.
	if sent := r.saved.Draft; r.saved.Publishing && catalog.Has(chain.ID{Chain: sent.Chain, Link: sent.Link}) {
		r.saved.Publishing = false
	}
	draft, err := r.nextDraft(ctx, catalog, now)
	for _, c := range catalog {
		if c.Damage != nil && errors.Is(err, c.Damage) {
			return cmp.Or(r.noteDamage(ctx, c.Number, c.Damage.Error()), err)
		}
	}
	if err != nil || resumes(r.saved.Draft, draft) {
		return err
	}
	switch {
	case r.saved.Publishing:
	case draft.Link == 0:
		err = r.reachOverDamage(ctx, catalog, draft, now)
	case r.req.Chain == 0:
		draft, err = r.afterCheck(ctx, catalog, draft, now)
	}
	if err != nil {
		return err
	}
	if err := r.includeOwnIDs(ctx, draft); err != nil {
		return err
	}
	if err := r.catchUp(ctx, draft); err != nil {
		return err
	}
	if draft.Format, err = r.format(ctx); err != nil {
		return err
	}
	if draft.Origin, err = r.origin(ctx); err != nil {
		return err
	}
	draft.OwnFrom = new(r.ownFrom)
	draft.Job, draft.End, draft.Witnessed = r.handle.ID(), 0, true
	r.saved.Draft, r.saved.Prefix = draft, uniqueName(chain.DataPrefix(draft.Job))
	// A full link holds history before it asks how much there is (B8).
	if draft.Link == 0 {
		draft.Reason = r.saved.Reason
		if err := r.beginSigned(ctx, draft, catalog); err != nil {
			return err
		}
		if err := r.save(ctx); err != nil {
			return err
		}
	}
	// A draft is saved with its end only once that is witnessed. An owner that goes on with it, and with its
	// tiles, thus never has the link witnessed by a range that has since been put back (B10).
	if err := r.chooseTimes(ctx, catalog, draft); err != nil {
		return err
	}
	return r.save(ctx)
}

// afterCheck returns an incremental's draft if the chain passes its check, or else that of a new chain.
func (r *run) afterCheck(ctx context.Context, catalog chain.Part, draft *chainpb.Manifest, now hlc.Timestamp) (*chainpb.Manifest, error) {
	err := r.check(ctx, *catalog.Find(draft.Chain), now)
	damage, found := errors.AsType[*archive.LinkDamage](err)
	switch {
	case !found:
		return draft, err
	case !r.scheduled():
		return nil, fmt.Errorf("%w: put it back, or start a new chain with --full", err)
	}
	r.renew(err.Error())
	if draft, err = r.nextDraft(ctx, catalog, now); err == nil {
		draft.Start = damage.Link.Start // The times that the damage has cost come back, if the cluster has them.
	}
	return draft, err
}

// nextDraft keeps to a place for which a manifest may be on its way, until some manifest has taken it.
// Publishing elsewhere would end with deleting the objects that the late one refers to (B9).
func (r *run) nextDraft(ctx context.Context, catalog chain.Part, now hlc.Timestamp) (*chainpb.Manifest, error) {
	if sent := r.saved.Draft; r.saved.Publishing {
		if c := catalog.Find(sent.Chain); c != nil && c.Damage != nil {
			return nil, c.Damage
		}
		return sent.CloneVT(), nil
	}
	want, err := r.wanted(ctx)
	if err != nil {
		return nil, err
	}
	if c := catalog.Find(r.req.Chain); c != nil {
		// A chain that others have taken over from may expire at any time, and ranges forget those that are far behind.
		if catalog.MayHaveHeirs(*c) || catalog[len(catalog)-1].Number > c.Number+1 {
			return catalog.Draft(r.Cluster, want, false)
		}
		return chain.Part{*c}.Draft(r.Cluster, want, false)
	}
	if len(catalog) > 0 && !r.req.Full {
		r.renewIfDue(catalog, now)
	}
	if scope := catalog.Scope(); r.saved.Renew && scope != nil {
		want = chain.Union(scope, want)
	}
	return catalog.Draft(r.Cluster, want, r.req.Full || r.saved.Renew)
}

// wanted returns the keys that the link must have. A full backup has those of the URL's schedule too, so
// that it leaves no time at which they are missing.
func (r *run) wanted(ctx context.Context) (span.Set, error) {
	if r.catchesUp() && r.published != nil {
		return chainpb.Set(r.published.Scope), nil
	}
	want, err := chain.Wanted(r.req.Span)
	if err != nil || want == nil || !r.req.Full {
		return want, err
	}
	row, err := readRow[wire.ScheduleRow](ctx, r.DB, scheduleTable, scheduleVersion, r.location)
	if row == nil {
		return want, err
	}
	scheduled, err := chain.Wanted(scopeOf(row.Schedule))
	return chain.Union(want, scheduled), err
}

// renewIfDue leaves a damaged chain to the operator, who may be able to mend it, unless a schedule must go
// on or the URL has been emptied.
func (r *run) renewIfDue(catalog chain.Part, now hlc.Timestamp) {
	switch newest := catalog[len(catalog)-1]; {
	case newest.Incomplete || len(newest.Links) > 0 && newest.FullEnd() < r.ownFrom:
		r.renew(reasonPromoted)
	case newest.Damage != nil:
		if r.scheduled() || !slices.ContainsFunc(catalog, func(c chain.Chain) bool { return len(c.Jobs) > 0 }) {
			r.renew(newest.Damage.Error())
		}
	case !newest.Last().Witnessed:
		r.renew(reasonUnproven)
	case r.scheduled() && newest.FullEnd() <= now-min(now, uint64(r.req.FullEvery)):
		r.renew("")
	}
}

func resumes(saved, next *chainpb.Manifest) bool {
	return saved.GetEnd() != 0 && saved.Chain == next.Chain && saved.Link == next.Link && bytes.Equal(saved.Parent, next.Parent)
}

// checkHeirs follows a pin, and fails with ALREADY_EXISTS if later chains have taken over from the draft's. An expiry
// finds those heirs and then looks for pins, so one of the two sees the other (B9).
func (r *run) checkHeirs(ctx context.Context, catalog chain.Part) error {
	own := catalog.Find(r.saved.Draft.Chain)
	if own == nil {
		return nil
	}
	published, err := readProtection(ctx, r.DB, r.location)
	if err != nil {
		return err
	}
	later, err := archive.LoadFrom(ctx, r.store, own.Number+1)
	if err == nil && expect(later, published).MayHaveHeirs(*own) {
		return api.Errorf(api.Code_ALREADY_EXISTS, "another backup started a new chain first")
	}
	return err
}

// overtaken fails with ALREADY_EXISTS if a link has come since a catalog was read. The backup that made it
// has then given up the history, or the proof, that a draft from that catalog needed.
func (r *run) overtaken(ctx context.Context, seen chain.Part) error {
	var first uint32
	if len(seen) > 0 {
		first = seen[0].Number
	}
	catalog, err := archive.LoadFrom(ctx, r.store, first)
	if err != nil {
		return err
	}
	for _, c := range catalog {
		if len(c.Links) > 0 && !seen.Has(c.Last().ID()) {
			return api.Errorf(api.Code_ALREADY_EXISTS, "another backup extended the chain first")
		}
	}
	return nil
}
