package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// successorPoll is how often a node asks what runs in the place of its silent members.
const successorPoll = 2 * time.Second

// yieldToSuccessor ends the node for good once one of its members proves to have gone on as another cluster, by a recovery that
// called this node lost (R21). Only that member's own address counts. A copy of a store that is recovered elsewhere, to be
// read or for a drill, also descends from this cluster, and must not end it.
func (inc *incarnation) yieldToSuccessor(ctx context.Context) {
	for pace.Sleep(ctx, successorPoll) {
		successor := inc.findSuccessor(ctx)
		if successor == 0 {
			continue
		}
		select {
		case inc.twin <- errors.Join(errSuperseded(inc.cfg.Dir, successor), inc.asides.dir.Supersede(inc.identity, successor)):
		case <-ctx.Done():
		}
		return
	}
}

func (inc *incarnation) findSuccessor(ctx context.Context) (cluster uint64) {
	silent := map[string]uint32{}
	for _, m := range inc.members.Members() {
		if m.Store != inc.identity.Store && m.Address != "" && !inc.members.Live(m.Store) {
			silent[m.Address] = wire.NodeOf(m.Store)
		}
	}
	if len(silent) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, successorPoll)
	defer cancel()
	for _, s := range inc.cfg.list().Identify(ctx, sample(slices.Sorted(maps.Keys(silent)))) {
		descends := s.GetCluster() != inc.identity.Cluster && slices.Contains(s.GetRoll().GetFormerly(), inc.identity.Cluster)
		if descends && wire.NodeOf(s.GetStore()) == silent[s.Address] {
			return s.GetCluster()
		}
	}
	return 0
}

func errSuperseded(dir string, successor uint64) error {
	return api.Errorf(api.Code_REFUSED, "'waybill recover' has given the store in %s up, and its cluster goes on as cluster %s. This store may have "+
		"the only copy of some writes, so move it elsewhere and keep it. Then start the node with an empty store directory", dir, clusterid.Name(successor))
}
