package restore

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// This file has how a standby's owner applies one stretch of the chain.

const (
	// listEvery spaces the readings of the whole backup while the chain gets no link. They find a new chain.
	listEvery = 2 * time.Second
	// mostAhead is how far a link's end may lie ahead of the standby's clocks, which it then waits for.
	mostAhead = 5 * time.Second
)

// keepUp applies the next stretch or, if there is none, waits a while for one.
func (s *standby) keepUp(ctx context.Context) error {
	moved, err := s.advance(ctx)
	if err == nil {
		err = s.handle.Survived(ctx)
	}
	if moved || err != nil {
		return err
	}
	s.handle.Report("waiting for a link", 0, 0, "")
	store, err := s.Blobs(ctx, s.req.Url)
	if err != nil {
		return err
	}
	if s.seekEcho(ctx, store) {
		return s.checkpoint(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, listEvery)
	defer cancel()
	next := chain.ID{Chain: s.saved.Standby.Chain, Link: s.saved.Standby.Link + 1}
	for pace.Sleep(ctx, pollEvery) {
		if _, err := store.Get(ctx, next.ManifestName()); err == nil {
			break
		}
	}
	return nil
}

// advance applies the next stretch, and reports whether there was one.
func (s *standby) advance(ctx context.Context) (moved bool, err error) {
	if wentBack, err := s.publishOrGoBack(ctx); wentBack || err != nil {
		return wentBack, err
	}
	store, err := s.Blobs(ctx, s.req.Url)
	if err != nil {
		return false, err
	}
	catalog, next, failure := s.nextStretch(ctx, store)
	if catalog == nil {
		return false, failure
	}
	// It needs its links most while it stands still.
	stopRenewing, err := s.pinNeeded(ctx, store, catalog, next)
	if err != nil {
		return false, err
	}
	defer stopRenewing()
	if next == nil || failure != nil {
		return false, failure
	}
	if err := s.apply(ctx, store, next); err != nil {
		archive.TraceFlaws(ctx, store, next.Link.Chain, err)
		again := !s.careful && next.Since != 0 && len(next.Plan.Layers) > 1 && api.HasCode(err, api.Code_DAMAGED)
		s.careful = s.careful || again
		if again {
			return s.advance(ctx)
		}
		return false, err
	}
	s.careful = false
	_, err = s.publishOrGoBack(ctx)
	return true, err
}

// pinNeeded keeps the links from the standby's own on from expiring (B9), if the storage lets it write. The pin moves on only
// to a link that no base has passed, since the links behind a base can be found only from a pin that came before it.
func (s *standby) pinNeeded(ctx context.Context, store blob.Store, catalog chain.Part, next *chain.Stretch) (stopRenewing func(), err error) {
	at := s.saved.Standby
	from := chain.ID{Chain: at.Chain, Link: at.Link}
	if next != nil && (at.Complete == 0 || next.Link.Chain < at.Chain) {
		from = chain.ID{Chain: next.Link.Chain}
	}
	if c := catalog.Find(from.Chain); c != nil && len(c.Links) > 0 {
		switch base := c.NextBase(); {
		case at.Complete == 0 && s.saved.Pin == nil:
			s.saved.Pin = &chainpb.Pin{Chain: base.Chain, Link: base.Link}
		case at.Complete != 0 && c.Links[0].Start <= at.Complete:
			s.saved.Pin = &chainpb.Pin{Chain: from.Chain, Link: max(from.Link, base.Link)}
		}
	}
	now, err := systable.Now(ctx, s.DB)
	if err != nil || s.saved.Pin == nil {
		return func() {}, err
	}
	stopRenewing, err = archive.PinOnward(ctx, store, s.handle.ID(), chain.ID{Chain: s.saved.Pin.Chain, Link: s.saved.Pin.Link}, now)
	if at.Reached == nil && (api.HasCode(err, api.Code_NOT_COVERED) || api.HasCode(err, api.Code_ALREADY_EXISTS)) {
		stopRenewing()
		s.saved.Pin = nil // Nothing is loaded yet, so the next try may choose other links.
		return nil, err
	}
	return stopRenewing, nil
}

// apply stores all of a stretch's versions, where no read sees them yet.
func (s *standby) apply(ctx context.Context, store blob.Store, next *chain.Stretch) error {
	plan := next.Plan
	if ahead := hlc.Time(plan.AsOf).Sub(hlc.Time(s.DB.Router().Time())); ahead > mostAhead {
		return api.Errorf(api.Code_REFUSED, "%v ends at %s, which is still to come by this cluster's clocks: set the clocks of both clusters", next.Link.ID(), hlc.Format(plan.AsOf))
	} else if !pace.Sleep(ctx, max(ahead, 0)) {
		return ctx.Err()
	}
	if err := s.passOnBlanks(ctx, next); err != nil {
		return err
	}
	if err := s.aimAt(ctx, next); err != nil {
		return err
	}
	if err := s.revoke(ctx, next.Link.Setup.GetRevocations()); err != nil {
		return err
	}
	if err := s.Indexes.Mirror(ctx, next.Link.Setup.GetIndexes(), next.Link.End); err != nil {
		return err
	}
	sections, err := archive.Sections(ctx, store, plan, s.unitBytes(plan, archive.Weight(plan.Layers)))
	if err != nil {
		return err
	}
	if err := s.presplit(ctx, sections, 0); err != nil {
		return err
	}
	s.stretch = next
	if err := s.mergeAll(ctx, store, plan, sections); err != nil {
		return err
	}
	if !s.ingested() {
		return api.Errorf(api.Code_INTERNAL, "the standby's units left keys out")
	}
	if plan.Fingerprint != nil && !proto.Equal(plan.Fingerprint, chainpb.NewFingerprint(decodeSum(s.saved.Sum))) {
		return api.Errorf(api.Code_DAMAGED, "the rows of %v do not come to the fingerprint that the primary recorded", next.Link.ID()) // B15
	}
	at := s.saved.Standby
	if added := chain.Minus(chain.UsersOf(chainpb.Set(plan.Spans)), chainpb.Set(at.Scope)); at.Complete != 0 && len(added) > 0 {
		at.ScopeFrom, at.Widened = at.Complete+1, append(at.Widened, chainpb.Spans(added)...)
	}
	at.Complete, at.Scope, at.Chain, at.Link, at.Problem = plan.AsOf, plan.Spans, next.Link.Chain, next.Link.Link, nil
	s.saved, s.published = &wire.RestoreCheckpoint{Standby: at, Pin: s.saved.Pin}, false
	return nil
}

// aimAt records a stretch before any of its versions is stored. The units that are done count only for the very same one.
func (s *standby) aimAt(ctx context.Context, next *chain.Stretch) error {
	at, link := s.saved.Standby, next.Link
	if s.saved.AsOf != next.Plan.AsOf || !bytes.Equal(s.saved.Plan, link.Hash) {
		s.saved = &wire.RestoreCheckpoint{Standby: at, Pin: s.saved.Pin, AsOf: next.Plan.AsOf, Spans: next.Plan.Spans, Plan: link.Hash}
	}
	noteSource(at, link, s.req.Url)
	if next.Plan.AsOf >= at.Reached.GetEnd() || link.Chain > at.Reached.Chain {
		at.Reached = &chainpb.Tip{Chain: link.Chain, Link: link.Link, Hash: link.Hash, End: next.Plan.AsOf}
	}
	at.Reached.Scope = next.Plan.Spans // Each stretch has the keys of all before it.
	return s.checkpoint(ctx)
}

// publish shows the time up to which the ranges have every version. All learn that they may serve it before any calls it the
// present, since a reader takes that to other ranges (S2).
func (s *standby) publish(ctx context.Context) error {
	at := s.saved.Standby
	if s.published || at.Complete == 0 {
		return nil
	}
	if err := s.checkpoint(ctx); err != nil {
		return err
	}
	if err := s.tell(ctx, keys.BackedUp, &wire.ImportStep{Step: wire.ImportStep_COMPLETE, Timestamp: at.Complete, Complete: at.Applied, StatusTime: at.WentBackAt}); err != nil {
		return err
	}
	at.Applied = at.Complete
	if err := s.checkpoint(ctx); err != nil {
		return err
	}
	if err := s.tell(ctx, keys.BackedUp, &wire.ImportStep{Step: wire.ImportStep_SHOW, Timestamp: at.Applied}); err != nil {
		return err
	}
	// Added keys lose their earlier times only now that no range gives one of those out as the present (S11).
	if s.toldScopeFrom < at.ScopeFrom && at.ScopeFrom <= at.Applied {
		if err := s.tell(ctx, keys.BackedUp, &wire.ImportStep{
			Step: wire.ImportStep_SHOW, Timestamp: at.Applied, MirroredFrom: at.ScopeFrom, Widened: wireSpans(at.Widened),
		}); err != nil {
			return err
		}
		s.toldScopeFrom = at.ScopeFrom
	}
	s.published = true
	return nil
}
