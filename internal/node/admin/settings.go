package admin

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// readPolicy returns the stored policy, and spreads it in case gossip has missed it.
func (s *Service) readPolicy(ctx context.Context) (*wire.Policy, error) {
	p, err := policy.Read(ctx, s.cfg.DB, s.cfg.Members)
	s.cfg.Members.SetPolicy(p)
	return p, err
}

func (s *Service) updatePolicy(ctx context.Context, edit func(*wire.Policy) error) (*wire.Policy, error) {
	p, err := policy.Update(ctx, s.cfg.DB, s.cfg.Members, edit)
	if err == nil {
		s.cfg.Members.SetPolicy(p)
	}
	return p, err
}

// nextRevision returns the number of the policy's next change, as far as this node knows.
func (s *Service) nextRevision() uint64 { return s.cfg.Members.Policy().GetRevision() + 1 }

// amender returns what edits the policy for a call that has just arrived, and that is to be its next change. Such a call
// may be held up while its caller repeats it elsewhere, or gives up, and orders something else. So once the policy has
// moved on, the edit is refused unless it changes nothing.
func (s *Service) amender(next uint64) func(context.Context, func(*wire.Policy) error) (*wire.Policy, error) {
	refusal := api.Code_CONFLICT
	if next == 0 { // An older client names none, and repeats only what is unavailable.
		next, refusal = s.nextRevision(), api.Code_UNAVAILABLE
	}
	return func(ctx context.Context, edit func(*wire.Policy) error) (*wire.Policy, error) {
		overtaken := false
		p, err := s.updatePolicy(ctx, func(p *wire.Policy) error {
			before := p.CloneVT()
			err := edit(p)
			if overtaken = err == nil && p.Revision >= next && !proto.Equal(p, before); overtaken {
				return api.Errorf(api.Code_REFUSED, "overtaken")
			}
			return err
		})
		if overtaken && api.HasCode(err, api.Code_REFUSED) {
			_, _ = s.readPolicy(ctx) // for the caller's next try
			return nil, api.Errorf(refusal, "a setting or an order has changed meanwhile")
		}
		return p, err
	}
}

// ListSettings implements api.Admin.
func (s *Service) ListSettings(ctx context.Context, _ *api.ListSettingsRequest) (*api.ListSettingsResponse, error) {
	p, err := s.readPolicy(ctx)
	return &api.ListSettingsResponse{Settings: s.cfg.Defaults.List(p), NextRevision: s.nextRevision()}, err
}

// SetSetting implements api.Admin.
func (s *Service) SetSetting(ctx context.Context, req *api.SetSettingRequest) (*api.Setting, error) {
	p, err := s.amender(req.NextRevision)(ctx, func(p *wire.Policy) error { return policy.Set(p, req.Name, req.Value) })
	if err != nil {
		return nil, err
	}
	list := s.cfg.Defaults.List(p)
	return list[slices.IndexFunc(list, func(s *api.Setting) bool { return s.Name == req.Name })], nil
}
