package sim

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

// operator reshapes ranges through a node's own router, as the balancer does. It thus reaches what
// the workload cannot, such as the cluster's own ranges. Its calls may fail, as faults are under way.
type operator struct {
	*world
	dice dice
}

func (o operator) run(ctx context.Context) {
	gap := between(o.dice, 500*time.Millisecond, 5*time.Second)
	for pace.Sleep(ctx, time.Duration(o.dice.Int64N(int64(gap)))) {
		o.act(ctx)
	}
}

func (o operator) act(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	db := oneOf(o.dice, o.machines...).node.Load().KV()
	if db == nil {
		return
	}
	key, router := o.someKey(), db.Router()
	d, err := describe(ctx, router, key)
	if err != nil {
		return
	}
	switch o.dice.IntN(7) {
	case 0:
		o.logf("split of range %d at %q: %v", d.Id, key, router.Split(ctx, key, false))
	case 1:
		to := oneOf(o.dice, d.Replicas...).Store
		_, err := router.Do(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: to, Automatic: true}})
		o.logf("lease of range %d to store %d: %v", d.Id, to, err)
	case 2:
		add, remove := oneOf(o.dice, o.machines...).node.Load().Store(), oneOf(o.dice, d.Replicas...).Store
		if add != 0 && !slices.ContainsFunc(d.Replicas, func(r *wire.Replica) bool { return wire.NodeOf(r.Store) == wire.NodeOf(add) }) {
			o.logf("replica of range %d from store %d to %d: %v", d.Id, remove, add, moveReplica(ctx, router, d, add, remove))
		}
	case 3:
		o.logf("collection in range %d: %v", d.Id, collect(ctx, db, d))
	default:
		o.logf("merge into range %d: %v", d.Id, merge(ctx, router, d))
	}
}

func (o operator) someKey() []byte {
	if key := o.lastKey.Load(); key != nil && !o.dice.oneIn(5) {
		return keys.User([]byte(*key))
	}
	return oneOf(o.dice, keys.Vacant.Start, keys.Systems.Start, keys.System("k", nil), keys.Txns.Start, keys.Txn("any"))
}

func describe(ctx context.Context, router *route.Router, key []byte) (*wire.Descriptor, error) {
	response, err := router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
	if err != nil {
		return nil, err
	}
	return response.Routes[0].Range, nil
}

func moveReplica(ctx context.Context, router *route.Router, d *wire.Descriptor, add, remove wire.StoreID) error {
	_, err := router.Do(ctx, &wire.Request{Key: d.Start, ChangeReplicas: &wire.ChangeReplicas{Add: add, Remove: remove, Generation: d.Generation}})
	return err
}

// collect removes old versions. The workload checks all of its own, so those must stay, as must those that backups hold (B8).
func collect(ctx context.Context, db *kv.DB, d *wire.Descriptor) error {
	request, router := &wire.Collect{}, db.Router()
	if !keys.Users.Contains(d.Start) {
		request.Oldest = hlc.Add(router.Time(), -time.Second)
	}
	if keys.Txns.Contains(d.Start) {
		// The time is read first, so that a later backup needs nothing before it.
		seen, err := router.Do(ctx, &wire.Request{Key: keys.Systems.Start, End: keys.Systems.End, Observe: &wire.Observe{}})
		if err != nil {
			return err
		}
		holds, err := backup.LoadHolds(ctx, db)
		if err != nil {
			return err
		}
		request.Oldest = holds.Limit(d.Span(), min(request.Oldest, hlc.Add(seen.Timestamp, -time.Second)))
	}
	build := func(s span.Span) *wire.Request { return &wire.Request{Key: s.Start, End: s.End, Collect: request} }
	return router.Each(ctx, d.Span(), 1, build, func(span.Span, *wire.Response) error { return nil })
}

// merge joins a range with the next, after one try at bringing their replicas together.
func merge(ctx context.Context, router *route.Router, left *wire.Descriptor) error {
	if left.End[0] != left.Start[0] {
		return nil
	}
	right, err := describe(ctx, router, left.End)
	if err != nil {
		return err
	}
	if add, remove := onlyIn(right, left), onlyIn(left, right); add != 0 && remove != 0 {
		if err := moveReplica(ctx, router, left, add, remove); err != nil {
			return err
		}
	}
	_, err = router.Do(ctx, &wire.Request{Key: left.Start, MergeStep: &wire.MergeStep{Right: right}})
	return err
}

// onlyIn returns a store that has a replica of a but none of b, or zero.
func onlyIn(a, b *wire.Descriptor) wire.StoreID {
	for _, r := range a.Replicas {
		if b.ReplicaOn(r.Store) == nil {
			return r.Store
		}
	}
	return 0
}
