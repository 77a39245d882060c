package restore

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// reload gives the ranges that a recovery has left empty a first load, as of the earliest time that the others show.
func (s *standby) reload(ctx context.Context, now hlc.Timestamp) (hlc.Timestamp, error) {
	unloaded, asOf, err := s.findUnloaded(ctx)
	if err != nil {
		return 0, err
	}
	// Rows of another time would stay though they were deleted since. FOLLOW makes sure that there are none (S3).
	unchecked := unloaded
	if s.saved.AsOf == asOf && s.saved.Plan == nil {
		unchecked = chain.Minus(unloaded, chainpb.Set(s.saved.Spans))
	}
	for _, part := range unchecked {
		if err := s.tell(ctx, part, &wire.ImportStep{Step: wire.ImportStep_FOLLOW}); api.HasCode(err, api.Code_ALREADY_EXISTS) {
			return 0, errRangeLost
		} else if err != nil {
			return 0, err
		}
	}
	at := s.saved.Standby
	at.Complete, at.Applied = asOf, asOf
	s.saved = &wire.RestoreCheckpoint{Standby: at, Pin: s.saved.Pin, AsOf: asOf, Spans: chainpb.Spans(unloaded)}
	if err := s.checkpoint(ctx); err != nil {
		return 0, err
	}
	if s.stretch, err = s.stateAt(ctx, asOf); err != nil {
		return 0, err
	}
	for _, part := range unloaded {
		if err := s.load(ctx, chain.Clip(s.stretch.Plan, part)); err != nil {
			return 0, err
		}
		if err := s.tell(ctx, part, &wire.ImportStep{Step: wire.ImportStep_COMPLETE, Timestamp: asOf, StatusTime: now}); err != nil {
			return 0, err
		}
	}
	return asOf, nil
}

// findUnloaded returns the keys of the ranges that show no time, and the earliest of the applied time and the others' times.
func (s *standby) findUnloaded(ctx context.Context) (unloaded span.Set, earliest hlc.Timestamp, _ error) {
	router, earliest := s.DB.Router(), s.saved.Standby.Applied
	for key := keys.BackedUp.Start; keys.BackedUp.Contains(key); {
		described, err := router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
		if err != nil {
			return nil, 0, err
		}
		part := span.Span{Start: key, End: described.Routes[0].Range.End}.Intersect(keys.BackedUp)
		switch resp, err := router.Do(ctx, &wire.Request{Key: part.Start, End: part.End, Observe: &wire.Observe{}}); {
		case api.HasCode(err, api.Code_NOT_COVERED):
			unloaded = chain.Union(unloaded, span.Set{part})
		case err != nil:
			return nil, 0, err
		case !resp.Standby:
			return nil, 0, errRangeLost
		default:
			earliest = min(earliest, resp.Timestamp)
		}
		key = part.End
	}
	return unloaded, earliest, nil
}

// stateAt returns a first load from the chain that the standby follows.
func (s *standby) stateAt(ctx context.Context, asOf hlc.Timestamp) (*chain.Stretch, error) {
	catalog, err := s.readWhole(ctx, s.req.Url)
	if err != nil {
		return nil, err
	}
	at := s.saved.Standby
	own := catalog.Find(at.Chain)
	if own == nil {
		return nil, errRangeLost
	}
	return chain.Part{*own}.Continue(chain.Follower{Reached: &chainpb.Tip{Hash: at.Reached.Hash, End: asOf, Scope: at.Scope}}, 1)
}

func (s *standby) load(ctx context.Context, plan *chainpb.Plan) error {
	store, err := s.Blobs(ctx, s.req.Url)
	if err != nil || len(plan.Spans) == 0 {
		return err
	}
	sections, err := archive.Sections(ctx, store, plan, s.unitBytes(plan, archive.Weight(plan.Layers)))
	if err != nil {
		return err
	}
	return s.mergeAll(ctx, store, plan, sections)
}
