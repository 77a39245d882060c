package restore

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// A revocation is for good. So a cluster that takes all of another's keys shuts the same certificates out before it shows a row.

// revocationsIn returns those of all links, since going back to an earlier time brings no certificate back.
func revocationsIn(chains chain.Part) (all []*chainpb.Revocation) {
	for _, l := range chains.Links() {
		all = append(all, l.Setup.GetRevocations()...)
	}
	return all
}

// revoke adds those of a backup's revocations that the cluster lacks.
func (r *run) revoke(ctx context.Context, theirs []*chainpb.Revocation) error {
	if len(theirs) == 0 {
		return nil
	}
	p, err := r.ReadPolicy(ctx)
	if err != nil {
		return err
	}
	lacking := lackedBy(p, theirs)
	if len(lacking) == 0 {
		return nil
	}
	if err := r.CheckRevocable(ctx, slices.Concat(p.Revocations, lacking)); err != nil {
		return err
	}
	return r.EditPolicy(ctx, func(p *wire.Policy) error {
		p.Revocations = append(p.Revocations, lackedBy(p, theirs)...)
		return nil
	})
}

func lackedBy(p *wire.Policy, theirs []*chainpb.Revocation) (lacking []*api.Revocation) {
	known := map[string]bool{}
	for _, r := range p.Revocations {
		known[r.Serial] = true
	}
	for _, r := range theirs {
		if !known[r.Serial] {
			known[r.Serial] = true
			lacking = append(lacking, &api.Revocation{Serial: r.Serial, Name: r.Name, Timestamp: r.Timestamp, Author: r.Author})
		}
	}
	return lacking
}
