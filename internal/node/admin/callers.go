package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// maxCallerRules bounds the policy, which gossip carries whole.
const maxCallerRules = 1024

// Callers serves api.Callers. The rules are part of the policy, so each node has them at hand.
type Callers struct {
	api.UnimplementedCallersServer
	Admin *Service
}

func findRule(p *wire.Policy, name string) (int, bool) {
	return slices.BinarySearchFunc(p.Callers, name, func(r *api.CallerRule, name string) int { return strings.Compare(r.Name, name) })
}

// SetCaller implements api.Callers.
func (c Callers) SetCaller(ctx context.Context, req *api.SetCallerRequest) (*api.CallerRule, error) {
	rule := req.Rule
	if rule.GetName() == "" || len(rule.Name) > rows.MaxAuthorBytes {
		return nil, api.Errorf(api.Code_INVALID, "a caller's name has 1 to %d bytes", rows.MaxAuthorBytes)
	}
	if _, known := api.CallerRule_Priority_name[int32(rule.Priority)]; !known {
		return nil, api.Errorf(api.Code_INVALID, "a priority is low, normal or high")
	}
	_, err := c.Admin.amender(req.NextRevision)(ctx, func(p *wire.Policy) error {
		if err := protocol.CallerRules.Require("a caller's rule", max(p.ClusterVersion, c.Admin.cfg.Members.ClusterVersion())); err != nil {
			return err
		}
		switch i, found := findRule(p, rule.Name); {
		case found:
			p.Callers[i] = rule
		case len(p.Callers) >= maxCallerRules:
			return api.Errorf(api.Code_REFUSED, "%d names have a rule, which is the limit; remove one", maxCallerRules)
		default:
			p.Callers = slices.Insert(p.Callers, i, rule)
		}
		return nil
	})
	return rule, err
}

// RemoveCaller implements api.Callers.
func (c Callers) RemoveCaller(ctx context.Context, req *api.RemoveCallerRequest) (*api.RemoveCallerResponse, error) {
	_, err := c.Admin.amender(req.NextRevision)(ctx, func(p *wire.Policy) error {
		if i, found := findRule(p, req.Name); found {
			p.Callers = slices.Delete(p.Callers, i, i+1)
		}
		return nil
	})
	return &api.RemoveCallerResponse{}, err
}

// ListCallers implements api.Callers.
func (c Callers) ListCallers(ctx context.Context, _ *api.ListCallersRequest) (*api.ListCallersResponse, error) {
	p, err := c.Admin.readPolicy(ctx)
	return &api.ListCallersResponse{Rules: p.GetCallers()}, err
}
