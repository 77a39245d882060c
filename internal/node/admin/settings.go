package admin

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// readPolicy returns the stored policy, and spreads it in case gossip has missed it.
func (s *Service) readPolicy(ctx context.Context) (*wire.Policy, error) {
	p, err := policy.Read(ctx, s.cfg.DB)
	s.cfg.Members.SetPolicy(p)
	return p, err
}

func (s *Service) updatePolicy(ctx context.Context, edit func(*wire.Policy) error) (*wire.Policy, error) {
	p, err := policy.Update(ctx, s.cfg.DB, edit)
	if err == nil {
		s.cfg.Members.SetPolicy(p)
	}
	return p, err
}

// ListSettings implements api.Admin.
func (s *Service) ListSettings(ctx context.Context, _ *api.ListSettingsRequest) (*api.ListSettingsResponse, error) {
	p, err := s.readPolicy(ctx)
	return &api.ListSettingsResponse{Settings: s.cfg.Defaults.List(p)}, err
}

// SetSetting implements api.Admin.
func (s *Service) SetSetting(ctx context.Context, req *api.SetSettingRequest) (*api.Setting, error) {
	p, err := s.updatePolicy(ctx, func(p *wire.Policy) error { return policy.Set(p, req.Name, req.Value) })
	if err != nil {
		return nil, err
	}
	list := s.cfg.Defaults.List(p)
	return list[slices.IndexFunc(list, func(s *api.Setting) bool { return s.Name == req.Name })], nil
}
