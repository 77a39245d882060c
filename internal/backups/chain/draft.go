package chain

import (
	"cmp"
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Draft returns the place, parent, start and scope of the next link, and as Introduced the keys that
// are new to the chain. It is a full link if asked for or if there is no chain.
//
// A chain's scope never shrinks: want is added to it. Nil wants that scope or, for a full link, all
// users' keys. A full link starts where the newest trusted link ends (B8); the caller raises that to
// the oldest time that the cluster still has.
func (c Catalog) Draft(cluster string, want span.Set, full bool) (*chainpb.Manifest, error) {
	m := &chainpb.Manifest{Cluster: cluster, Chain: 1}
	for _, l := range c.Links() {
		if err := CheckOwner(l.Cluster, cluster); err != nil {
			return nil, err
		}
		m.Start = l.End
	}
	if full || len(c) == 0 {
		if len(c) > 0 {
			m.Chain = c[len(c)-1].Number + 1
		}
		if want == nil {
			want = span.Set{keys.Users}
		}
		m.Scope, m.Introduced, m.Earlier = chainpb.Spans(want), chainpb.Spans(want), c.tipsBefore(m.Chain, want)
		return m, nil
	}
	newest := c[len(c)-1]
	if newest.Damage != nil {
		return nil, fmt.Errorf("%w: put it back, or start a new chain with --full", newest.Damage)
	}
	parent := newest.Last()
	held := chainpb.Set(parent.Scope)
	m.Chain, m.Link, m.Parent, m.LedgerAsOf = parent.Chain, parent.Link+1, parent.Hash, parent.LedgerAsOf
	m.Key, m.SignedFrom, m.MarkersSignedFrom = parent.Key, parent.SignedFrom, parent.MarkersSignedFrom
	m.Scope, m.Introduced, m.Earlier = chainpb.Spans(Union(held, want)), chainpb.Spans(Minus(want, held)), c.tipsBefore(m.Chain, Union(held, want))
	return m, nil
}

// FullEnd returns when the chain's full backup ended.
func (c Chain) FullEnd() hlc.Timestamp { return cmp.Or(c.Links[0].FullEnd, c.Links[0].End) }

// CheckOwner refuses to let a cluster write among another's backups.
func CheckOwner(owner, cluster string) error {
	if owner != cluster {
		return api.Errorf(api.Code_REFUSED, "this URL holds the backups of cluster %s, and this is cluster %s: use another path", owner, cluster)
	}
	return nil
}
