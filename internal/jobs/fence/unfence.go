package fence

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

const reasonUnfenced = "an operator has had the primary take writes again"

// Unfence implements api.PrimaryServer. It rests on the operator's word that no standby takes writes, or will.
func (s *Service) Unfence(ctx context.Context, _ *api.UnfenceRequest) (*api.UnfenceResponse, error) {
	if has, err := s.Has(ctx, protocol.Fences); err != nil {
		return nil, err
	} else if !has {
		return nil, api.Errorf(api.Code_REFUSED, "this cluster's upgrade is not finished: run 'waybill upgrade finish' first")
	}
	resp := &api.UnfenceResponse{}
	var takenBack *wire.Stop
	for {
		err := s.EditPolicy(ctx, func(p *wire.Policy) error {
			if p.Standby.GetRejoin() != nil && !p.Standby.Ended {
				return api.Errorf(api.Code_REFUSED, "this cluster has rejoined as a standby, so only 'waybill standby promote' has it take writes")
			}
			if resp.Lifted = p.Stop.GetPhase() != wire.Stop_LIFTED; resp.Lifted && !ForRejoin(p.Stop) && (p.Stop.Since != takenBack.GetSince() || p.Stop.Phase != takenBack.GetPhase()) {
				takenBack = p.Stop
				return errOvertaken
			}
			p.Stop = lifted(p.Stop, reasonUnfenced, s.DB.Router().Time())
			return nil
		})
		if err != errOvertaken { //nolint:errorlint // It comes back as it is.
			return resp, err
		}
		if err := s.takeBack(ctx, takenBack); err != nil {
			return nil, err
		}
	}
}

// takeBack puts a word after a stop's, so that no standby can use that. If the storage is lost, the lookouts do so once it is back.
func (s *Service) takeBack(ctx context.Context, stop *wire.Stop) error {
	ctx, cancel := briefly(ctx)
	defer cancel()
	store, err := s.Blobs(ctx, stop.Url)
	var last *chainpb.Word
	if err == nil {
		last, err = archive.LastWord(ctx, store, nil)
	}
	if err != nil {
		s.Logger.Warn("the cluster is unfenced without its backup's storage, which it tells once that is back", "url", stop.Url, "error", err)
		return nil
	}
	for won := false; !won && (forbidsWrites(last) || last.Kind == chainpb.Word_SWITCH); {
		last, won, err = archive.Say(ctx, store, last, answering(last, &chainpb.Word{Kind: chainpb.Word_CALLED_OFF, Reason: reasonUnfenced}))
		if err != nil {
			return api.Errorf(api.Code_REFUSED, "the fence at %s can be read, but not taken back: %v", stop.Url, err)
		}
	}
	return nil
}
