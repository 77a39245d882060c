package admin

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// CheckReplaceable fails with UNAVAILABLE unless each of a store's ranges is served, and has a majority without it (U6). An empty
// directory may only be a volume that is not mounted, damage may pass, and a disk whose life has been ended can never help again.
func (s *Service) CheckReplaceable(ctx context.Context, store wire.StoreID) error {
	var ranges, unserved []*wire.Descriptor
	others := map[wire.StoreID]bool{}
	// Every range is asked, since the directory may not know yet that one has come to the store.
	err := s.visitRanges(ctx, keys.All, func(r *wire.Route) error {
		served := r.Holder != 0
		if heard := s.router.Cached(r.Range.Start, false); !served && heard != nil {
			r = heard // from the replicas that are left
		}
		if r.Range.Id == 0 || r.Range.ReplicaOn(store) != nil {
			if ranges = append(ranges, r.Range); !served {
				unserved = append(unserved, r.Range)
			}
			for _, voter := range voters(r.Range) {
				others[voter] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	delete(others, store)
	live := s.answering(ctx, slices.Collect(maps.Keys(others)))
	var stranded []*wire.Descriptor
	for _, d := range ranges {
		if working, all := LiveVoters(d, live); 2*working <= all {
			stranded = append(stranded, d)
		}
	}
	if len(stranded) > 0 {
		return api.Errorf(api.Code_UNAVAILABLE, "the store of node %d is empty or unusable, and without its old disk no majority is left to %s: %s. "+
			"Check --store and that its volume is mounted, or start the other nodes; if the disks are gone for good, see 'waybill recover --help'",
			wire.NodeOf(store), count(len(stranded), "range"), examples(stranded))
	}
	if len(unserved) > 0 {
		return api.Errorf(api.Code_UNAVAILABLE, "the store of node %d is empty or unusable, and %s may wait for its old disk: %s. "+
			"Check --store and that its volume is mounted; if the disk is gone for good, see 'waybill status'",
			wire.NodeOf(store), count(len(unserved), "range"), examples(unserved))
	}
	return nil
}

// answering asks the stores now, since gossip takes seconds to miss one.
func (s *Service) answering(ctx context.Context, stores []wire.StoreID) map[wire.StoreID]bool {
	var mu sync.Mutex
	live := map[wire.StoreID]bool{}
	var asking errgroup.Group
	asking.SetLimit(nodesAtOnce)
	for _, store := range stores {
		asking.Go(func() error {
			answered := s.ask(ctx, store) != nil
			mu.Lock()
			defer mu.Unlock()
			live[store] = answered
			return nil
		})
	}
	_ = asking.Wait()
	return live
}
