package storetest

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// SealFilter sees each question about seals. It may delay one, and returns false to drop it.
type SealFilter func(*wire.SealRequest) bool

// SetSealFilter replaces the filter. A nil one passes everything.
func (c *Cluster) SetSealFilter(f SealFilter) { c.sealFilter.Store(&f) }

// CallCopies has the store beside a copy ask that about seals, in place of its original.
func (c *Cluster) CallCopies() { c.callsCopies.Store(true) }

func (n network) Fate(id wire.StoreID) liveness.Fate {
	if n.cluster.node(id).abandoned.Load() {
		return liveness.Lost
	}
	return liveness.Member
}

func (n network) Live() (stores []wire.StoreID) {
	for _, other := range n.cluster.nodes {
		if other.running.Load() != nil {
			stores = append(stores, other.id)
		}
	}
	return stores
}

// AskSeals also serves a process that is stopping, which has no other way out.
func (n network) AskSeals(ctx context.Context, req *wire.SealRequest) (*wire.SealAnswer, error) {
	f := n.cluster.sealFilter.Load()
	passes := f == nil || *f == nil || (*f)(req)
	to := n.cluster.node(req.To).running.Load()
	if beside := n.node.beside.Load(); beside != nil && beside.id == req.To && n.cluster.callsCopies.Load() {
		to = beside.running.Load()
	}
	if !passes || to == nil || n.cluster.parted(n.node.id, req.To) || n.ended() {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "store %d cannot be reached", req.To)
	}
	return to.store.AnswerSeals(ctx, req.CloneVT()), nil
}
