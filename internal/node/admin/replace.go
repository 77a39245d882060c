package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// showTime is how long a store takes to show a position in its record: a tick for a peer to have it, and one to put it there.
const showTime = 2 * liveness.Tick

// CheckReplaceable fails with UNAVAILABLE unless each of a store's ranges is served, and has a majority without it (U6). An empty
// directory may only be a volume that is not mounted, damage may pass, and a disk whose life has been ended can never help again.
//
// The store must have stopped. The member table then shows how far all others had come since, except for those that are returned (R6).
func (s *Service) CheckReplaceable(ctx context.Context, store wire.StoreID) (unheard []wire.StoreID, _ error) {
	began := time.Now()
	var ranges, unserved []*wire.Descriptor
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
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	pace.Sleep(ctx, showTime-time.Since(began))
	others := slices.DeleteFunc(s.cfg.Members.Stores(), func(other wire.StoreID) bool { return other == store })
	live := s.answering(ctx, others)
	var stranded []*wire.Descriptor
	for _, d := range ranges {
		if working, all := LiveVoters(d, live); 2*working <= all {
			stranded = append(stranded, d)
		}
	}
	if len(stranded) > 0 {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "the store of node %d is empty or unusable, and without its old disk no majority is left to %s: %s. "+
			"Check --store and that its volume is mounted, or start the other nodes; if the disks are gone for good, see 'waybill recover --help'",
			wire.NodeOf(store), count(len(stranded), "range"), examples(stranded))
	}
	if len(unserved) > 0 {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "the store of node %d is empty or unusable, and %s may wait for its old disk: %s. "+
			"Check --store and that its volume is mounted; if the disk is gone for good, see 'waybill status'",
			wire.NodeOf(store), count(len(unserved), "range"), examples(unserved))
	}
	return slices.DeleteFunc(others, func(other wire.StoreID) bool { return live[other] }), nil
}

// answering asks the stores for their records now, since gossip takes seconds to bring one, or to miss it.
func (s *Service) answering(ctx context.Context, stores []wire.StoreID) map[wire.StoreID]bool {
	var mu sync.Mutex
	live := map[wire.StoreID]bool{}
	var asking errgroup.Group
	asking.SetLimit(nodesAtOnce)
	for _, store := range stores {
		asking.Go(func() error {
			answered := s.ask(ctx, store) != nil && s.fetchRecord(ctx, store)
			mu.Lock()
			defer mu.Unlock()
			live[store] = answered
			return nil
		})
	}
	_ = asking.Wait()
	return live
}

// fetchRecord reports whether the member table has taken in a store's own.
func (s *Service) fetchRecord(ctx context.Context, store wire.StoreID) bool {
	members := s.cfg.Members
	if store == members.Self() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, liveNodeTimeout)
	defer cancel()
	conn, err := s.router.Conn(ctx, store)
	if err != nil {
		return false
	}
	table, err := wire.NewMembersClient(conn).Exchange(ctx, &wire.Gossip{Cluster: members.Cluster()})
	if err == nil {
		members.Merge(table)
	}
	return err == nil
}
