package admin

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// readPolicy returns the stored policy, and spreads it in case gossip has missed it.
func (s *Service) readPolicy(ctx context.Context) (*wire.Policy, error) {
	p, err := policy.Read(ctx, s.cfg.DB, s.cfg.Members)
	s.cfg.Members.SetPolicy(p)
	return p, err
}

func (s *Service) updatePolicy(ctx context.Context, edit func(*kv.Tx, *wire.Policy) error) (p *wire.Policy, err error) {
	_, err = s.cfg.DB.Update(ctx, func(tx *kv.Tx) (err error) {
		p, err = policy.UpdateIn(tx, s.cfg.Members, func(p *wire.Policy) error { return edit(tx, p) })
		return err
	})
	if err == nil {
		s.cfg.Members.SetPolicy(p)
	}
	return p, err
}

// nextRevision returns the number of the policy's next change, as far as this node knows.
func (s *Service) nextRevision() uint64 { return s.cfg.Members.Policy().GetRevision() + 1 }

// amender returns what edits the policy for a call that has just arrived, and that is to be its next change.
func (s *Service) amender(next uint64) func(context.Context, func(*wire.Policy) error) (*wire.Policy, error) {
	inTurn := s.turn(next)
	return func(ctx context.Context, edit func(*wire.Policy) error) (*wire.Policy, error) {
		return inTurn(ctx, func(_ *kv.Tx, p *wire.Policy) (bool, error) {
			before := p.CloneVT()
			err := edit(p)
			return !proto.Equal(p, before), err
		})
	}
}

// InTurn is for an operator's call that has just arrived, and that changes another table. It returns what runs that change
// as the policy's next.
func (s *Service) InTurn(next uint64) func(context.Context, func(*kv.Tx) (changes bool, err error)) error {
	inTurn := s.turn(next)
	return func(ctx context.Context, change func(*kv.Tx) (bool, error)) error {
		_, err := inTurn(ctx, func(tx *kv.Tx, _ *wire.Policy) (bool, error) { return change(tx) })
		return err
	}
}

// An amendment edits the policy or other rows, and reports whether they differ for that.
type amendment func(*kv.Tx, *wire.Policy) (changes bool, err error)

// turn returns what runs a call's amendment. A call may be held up while its caller repeats it elsewhere, or gives up,
// and orders something else. So once the policy has moved on, the amendment is refused unless it changes nothing.
func (s *Service) turn(next uint64) func(context.Context, amendment) (*wire.Policy, error) {
	refusal := api.Code_CONFLICT
	if next == 0 { // An older client names none, and repeats only what is unavailable.
		next, refusal = s.nextRevision(), api.Code_UNAVAILABLE
	}
	return func(ctx context.Context, amend amendment) (*wire.Policy, error) {
		overtaken := false
		p, err := s.updatePolicy(ctx, func(tx *kv.Tx, p *wire.Policy) error {
			changes, err := amend(tx, p)
			if overtaken = err == nil && changes && p.Revision >= next; overtaken {
				return api.Errorf(api.Code_REFUSED, "overtaken")
			}
			return err
		})
		if overtaken && api.HasCode(err, api.Code_REFUSED) {
			_, _ = s.readPolicy(ctx) // for the caller's next try
			return nil, api.Errorf(refusal, "a setting, an order or a schedule has changed meanwhile")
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
	// A setting must be dated within the run, or it passes for one from before the stop (T4).
	run := s.cfg.Members.Run()
	if run.ID == 0 {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "this node has yet to join the cluster's run")
	}
	now := max(s.cfg.DB.Router().Time(), run.Began)
	p, err := s.amender(req.NextRevision)(ctx, func(p *wire.Policy) error {
		if req.Name == policy.LeaseZones {
			if err := protocol.LeaseZones.Require(req.Name, p.ClusterVersion); err != nil {
				return err
			}
		}
		return policy.SetAt(p, req.Name, req.Value, now)
	})
	if err != nil {
		return nil, err
	}
	list := s.cfg.Defaults.List(p)
	return list[slices.IndexFunc(list, func(s *api.Setting) bool { return s.Name == req.Name })], nil
}
