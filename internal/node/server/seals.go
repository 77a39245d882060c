package server

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// sealServer answers other stores' questions about seals.
type sealServer struct {
	wire.UnimplementedSealsServer
	inc *incarnation
}

func (s sealServer) Ask(ctx context.Context, req *wire.SealRequest) (*wire.SealAnswer, error) {
	if own := s.inc.identity; req.Cluster != own.Cluster || req.To != own.Store {
		return nil, api.Errorf(api.Code_REFUSED, "this is not the store that was asked about seals")
	}
	return s.inc.store.AnswerSeals(ctx, req), nil
}

// sealNeighbours implements seal.Neighbours.
type sealNeighbours struct{ inc *incarnation }

func (n sealNeighbours) Fate(store wire.StoreID) liveness.Fate { return n.inc.gone(store) }

func (n sealNeighbours) Live() []wire.StoreID {
	return slices.DeleteFunc(slices.Clone(n.inc.members.Stores()), func(store wire.StoreID) bool { return !n.inc.members.Live(store) })
}

// AskSeals has a connection of its own for each call. Those are rare, and one follows the closing of all others at a stop.
func (n sealNeighbours) AskSeals(ctx context.Context, req *wire.SealRequest) (*wire.SealAnswer, error) {
	address, known := n.inc.members.Address(req.To)
	if !known {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "node %d has no known address", wire.NodeOf(req.To))
	}
	conn, err := n.inc.cfg.dial(address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	req.Cluster = n.inc.identity.Cluster
	return wire.NewSealsClient(conn).Ask(ctx, req)
}
