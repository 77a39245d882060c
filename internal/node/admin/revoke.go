package admin

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// maxRevocations bounds the policy, which gossip carries whole.
const maxRevocations = 4096

// Certificates serves api.Certificates. Revocations are part of the policy, so each node has them at hand (W4).
type Certificates struct {
	api.UnimplementedCertificatesServer
	Admin *Service
}

// RevokeCertificate implements api.Certificates. It takes no turn, since no later order can overrule it.
func (c Certificates) RevokeCertificate(ctx context.Context, req *api.Revocation) (*api.Revocation, error) {
	serial, err := auth.ParseSerial(req.Serial)
	if err != nil {
		return nil, err
	}
	if len(req.Name) > rows.MaxAuthorBytes {
		return nil, api.Errorf(api.Code_INVALID, "a certificate's name has at most %d bytes", rows.MaxAuthorBytes)
	}
	if err := c.checkRevocable(ctx, serial); err != nil {
		return nil, err
	}
	same := func(r *api.Revocation) bool { return r.Serial == serial }
	p, err := c.Admin.updatePolicy(ctx, func(tx *kv.Tx, p *wire.Policy) error {
		switch {
		case slices.ContainsFunc(p.Revocations, same):
		case len(p.Revocations) >= maxRevocations:
			return api.Errorf(api.Code_REFUSED, "%d certificates are revoked, which is the limit; replace the authority", maxRevocations)
		default:
			p.Revocations = append(p.Revocations, &api.Revocation{Serial: serial, Name: req.Name, Timestamp: tx.ReadTimestamp(), Author: auth.CallerOf(ctx).Name})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := c.Admin.SpreadRevocations(ctx); err != nil {
		return nil, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the revocation is stored, but not yet by enough nodes: %v", err)
	}
	return p.Revocations[slices.IndexFunc(p.Revocations, same)], nil
}

func (c Certificates) checkRevocable(ctx context.Context, serial string) error {
	switch {
	case c.Admin.cfg.Certs == nil:
		return api.Errorf(api.Code_REFUSED, "this cluster runs without TLS, so it lets everyone in")
	case serial == auth.CallerOf(ctx).Serial:
		return api.Errorf(api.Code_REFUSED, "that is the caller's own certificate; revoke it with another administrator's")
	}
	for _, node := range c.Admin.nodes(ctx) {
		if !node.Live && c.Admin.cfg.Members.Live(c.Admin.cfg.Members.Node(node.Id).GetStore()) {
			return api.Errorf(api.Code_UNAVAILABLE, "node %d has not said which certificate it uses", node.Id)
		}
		if runsWith(node, serial) {
			return api.Errorf(api.Code_REFUSED, "node %d runs with that certificate; give it a new one first, or stop it", node.Id)
		}
	}
	return nil
}

func runsWith(node *api.Node, serial string) bool {
	return slices.ContainsFunc(node.Certificates, func(own *api.Node_Certificate) bool { return own.Holder == auth.OwnHolder && own.Serial == serial })
}

// CheckRevocations fails unless the cluster can go on with the list that it would have with those of a backup.
func (s *Service) CheckRevocations(ctx context.Context, list []*api.Revocation) error {
	if len(list) > maxRevocations {
		return api.Errorf(api.Code_REFUSED, "the backup and this cluster have revoked %d certificates together, and the limit is %d", len(list), maxRevocations)
	}
	for _, node := range s.nodes(ctx) {
		if slices.ContainsFunc(list, func(r *api.Revocation) bool { return runsWith(node, r.Serial) }) {
			return api.Errorf(api.Code_REFUSED, "node %d runs with a certificate that the backup's cluster has revoked; give it a new one first", node.Id)
		}
	}
	return nil
}

// ListRevocations implements api.Certificates.
func (c Certificates) ListRevocations(ctx context.Context, _ *api.ListRevocationsRequest) (*api.ListRevocationsResponse, error) {
	p, err := c.Admin.readPolicy(ctx)
	return &api.ListRevocationsResponse{Revocations: p.GetRevocations()}, err
}
