package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// onStillStage is onStage for a test that places replicas, which the balancer would otherwise soon undo.
func onStillStage(t *testing.T, nodes int, run func(s stage)) {
	onPreparedStage(t, nodes, stage.placeByHand, run)
}

// placeByHand leaves each range with three replicas, which stay where the scene puts them.
func (s stage) placeByHand() { s.limits.NoLevelling, s.limits.ThreeVoters = true, true }

// place moves replicas until every range's voters are on the stores that homes names, and on no others.
func (s stage) place(homes func(*wire.Descriptor) []wire.StoreID) {
	ctx, router := s.within(patience), s.node(2).process.node.KV().Router()
	for moved := true; moved; {
		moved = false
		var moving sync.WaitGroup
		for key := keys.All.Start; keys.All.Contains(key); {
			d, err := describe(ctx, router, key)
			require.NoError(s.t, err)
			key = d.End
			to := homes(d)
			stray := slices.IndexFunc(d.Replicas, func(r *wire.Replica) bool { return r.Role != wire.Replica_LEARNER && !slices.Contains(to, r.Store) })
			if stray < 0 {
				continue
			}
			moved = true
			// What is refused is asked for again.
			moving.Go(func() {
				if home := slices.IndexFunc(to, func(id wire.StoreID) bool { return d.ReplicaOn(id) != nil }); home >= 0 {
					_, _ = router.Do(ctx, &wire.Request{Key: d.Start, TransferLease: &wire.TransferLease{Store: to[home]}})
				} else {
					_, _ = router.Do(ctx, &wire.Request{Key: d.Start, TransferLease: &wire.TransferLease{Store: d.Replicas[(stray+1)%len(d.Replicas)].Store}})
				}
				if free := slices.IndexFunc(to, func(id wire.StoreID) bool { return d.ReplicaOn(id) == nil }); free >= 0 {
					_ = moveReplica(ctx, router, d, to[free], d.Replicas[stray].Store)
				}
				time.Sleep(time.Millisecond)
			})
		}
		moving.Wait()
	}
}
