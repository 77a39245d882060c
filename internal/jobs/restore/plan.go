package restore

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

var probeResumed = probe.New("restore_resumed")

// pinnedPlan returns a plan whose links no expiry deletes (B9).
func (r *run) pinnedPlan(ctx context.Context, store blob.Store) (plan *chainpb.Plan, stopRenewing func(), err error) {
	inherited := r.saved.Pin
	plan, stopRenewing, err = r.pinCurrent(ctx, store)
	if api.HasCode(err, api.Code_ALREADY_EXISTS) {
		plan, stopRenewing, err = r.pinCurrent(ctx, store) // The chain got a base just as it was read.
	}
	if inherited == nil || !api.HasCode(err, api.Code_NOT_COVERED) && !api.HasCode(err, api.Code_REFUSED) {
		return plan, stopRenewing, err
	}
	// An expiry may have given the time up, and kept its files for this job.
	from := chain.ID{Chain: inherited.Chain, Link: inherited.Link}
	catalog, failure := archive.LoadPinned(ctx, store, from)
	if failure != nil {
		return nil, nil, failure
	}
	if plan, failure = r.planAgain(catalog); failure != nil {
		return nil, nil, err
	}
	if err := r.completePlan(ctx, store, catalog, plan); err != nil {
		return nil, nil, err
	}
	stopRenewing, _, err = r.pin(ctx, store, from)
	return plan, stopRenewing, err
}

// pinCurrent plans from the links that any reader sees.
func (r *run) pinCurrent(ctx context.Context, store blob.Store) (plan *chainpb.Plan, stopRenewing func(), err error) {
	catalog, err := backup.Load(ctx, r.DB, store, r.req.Url)
	if err == nil {
		err = backup.EndAtPromotion(ctx, r.DB, r.ReadPolicy, r.req.Url, catalog)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := r.checkExpected(catalog); err != nil {
		return nil, nil, err
	}
	if plan, err = r.planWhole(catalog); err != nil {
		return nil, nil, err
	}
	stopRenewing, tooLate, err := r.pin(ctx, store, catalog.Find(plan.Chain).NextBase())
	if err != nil {
		return nil, nil, err
	}
	if err = tooLate; err == nil {
		err = r.completePlan(ctx, store, chain.Part(catalog), plan)
	}
	if err != nil {
		stopRenewing()
		return nil, nil, err
	}
	return plan, stopRenewing, nil
}

// completePlan takes all else that the job needs from the links that its plan came from.
func (r *run) completePlan(ctx context.Context, store blob.Store, chains chain.Part, plan *chainpb.Plan) (err error) {
	if !r.req.DryRun && (r.req.ReplaceSpan || !r.restoresOwnIDs()) {
		if r.foreign, err = r.mayBeForeign(ctx, store, chains, plan); err != nil {
			return err
		}
	}
	if !r.req.DryRun && r.target().Covers(keys.Users) {
		if err := r.revoke(ctx, revocationsIn(chains)); err != nil {
			return err
		}
	}
	if err := r.markReplacement(ctx, store, chains, plan); err != nil {
		return err
	}
	return r.planUsedIDs(chains, plan)
}

// checkExpected fails unless the heads that the caller has kept prove the backup (B13). A later owner is bound to
// the first one's plan, and the heads' links may have expired by then.
func (r *run) checkExpected(catalog chain.Catalog) error {
	if r.planned() {
		return nil
	}
	return proveHeads(catalog, r.req.Expect)
}

func proveHeads(catalog chain.Catalog, heads []string) error {
	for _, text := range heads {
		head, err := chain.ParseHead(text)
		if err != nil {
			return err
		}
		if _, err := catalog.Prove(head); err != nil {
			return err
		}
	}
	return nil
}

// pin saves the checkpoint, which this cluster's expiries heed, and stores a pin for those of others. The storage may
// be full, or the restore have no right to write there. It then fails if another cluster expires its links.
func (r *run) pin(ctx context.Context, store blob.Store, from chain.ID) (stopRenewing func(), tooLate, err error) {
	r.saved.Pin = &chainpb.Pin{Chain: from.Chain, Link: from.Link}
	if err := r.save(ctx, r.saved); err != nil {
		return nil, nil, err
	}
	now, err := systable.Now(ctx, r.DB)
	if err != nil {
		return nil, nil, err
	}
	stopRenewing, err = archive.PinIfAllowed(ctx, store, r.handle.ID(), from, now)
	if api.HasCode(err, api.Code_NOT_COVERED) || api.HasCode(err, api.Code_ALREADY_EXISTS) {
		tooLate = err
	}
	return stopRenewing, tooLate, nil
}

// planWhole settles which state the job restores, unless an earlier owner has.
func (r *run) planWhole(catalog chain.Catalog) (*chainpb.Plan, error) {
	if r.planned() {
		return r.planAgain(chain.Part(catalog))
	}
	want, err := chain.Wanted(r.req.Span)
	if err != nil {
		return nil, err
	}
	plan, err := catalog.PlanState(r.req.AsOf, want)
	if err == nil {
		plan, err = r.withOwnIDs(chain.Part(catalog), plan)
	}
	if err != nil {
		return nil, err
	}
	r.saved = &wire.RestoreCheckpoint{AsOf: plan.AsOf, Spans: plan.Spans, Plan: plan.Link, Expected: plan.Fingerprint, Setup: plan.Setup.CloneVT()}
	if r.saved.Setup != nil {
		r.saved.Setup.Indexes = catalog.IndexesAt(plan)
	}
	return plan, nil
}

// planAgain returns a plan for the state that has been settled, whatever was added to the chain meanwhile.
func (r *run) planAgain(chains chain.Part) (*chainpb.Plan, error) {
	probeResumed.Hit()
	plan, err := chains.PlanAt(r.saved.AsOf, chain.UsersOf(chainpb.Set(r.saved.Spans)))
	if err == nil && r.restoresOwnIDs() {
		plan, err = r.withOwnIDs(chains, plan)
	}
	if err != nil {
		return nil, err
	}
	if !chains.Holds(r.saved.Plan) {
		return nil, api.Errorf(api.Code_REFUSED, "the backup's links changed during the restore: run it again")
	}
	return plan, nil
}
