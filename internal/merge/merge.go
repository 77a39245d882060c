// Package merge removes the bound between two ranges. It brings the right range's replicas to the
// left one's stores, and then asks the left range to take over. The ranges check each step, so a
// caller that stops halfway, or works from old news, does no harm.
package merge

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/balance"
)

const (
	// maxRefusals bounds the steps that may fail because a range changed meanwhile, and maxSteps all of them.
	maxRefusals = 20
	maxSteps    = 400
	retryPause  = 50 * time.Millisecond
)

// Router sends requests to ranges' holders.
type Router interface {
	Do(context.Context, *wire.Request) (*wire.Response, error)
}

// At returns once no range starts at bound. Before each step it shows both ranges to allow, and
// gives up if that returns an error.
func At(ctx context.Context, router Router, bound []byte, allow func(left, right *wire.Route) error) error {
	refusals := 0
	for range maxSteps {
		left, right, err := Neighbours(ctx, router, bound)
		if err != nil || right == nil {
			return err
		}
		if err := allow(left, right); err != nil {
			return err
		}
		if req := nextStep(left, right); req != nil {
			if _, err = router.Do(ctx, req); err == nil {
				continue
			}
			if refusals++; refusals == maxRefusals || !api.HasCode(err, api.Code_REFUSED) {
				return err
			}
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
	}
	return api.Errorf(api.Code_REFUSED, "the ranges keep changing their replicas, and cannot merge until they have settled")
}

// Neighbours asks the holders of the ranges on both sides of bound for their routes. If no range
// starts there, right is nil.
func Neighbours(ctx context.Context, router Router, bound []byte) (left, right *wire.Route, err error) {
	if right, err = describe(ctx, router, bound); err != nil || !bytes.Equal(right.Range.Start, bound) {
		return nil, nil, err
	}
	// Only a reverse scan is addressed to the range below a key.
	below, err := router.Do(ctx, &wire.Request{Key: bound[:1], End: bound, Scan: &wire.Scan{Limit: 1, Reverse: true}})
	if err != nil {
		return nil, nil, err
	}
	left, err = describe(ctx, router, below.Bound)
	return left, right, err
}

func describe(ctx context.Context, router Router, key []byte) (*wire.Route, error) {
	resp, err := router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
	if err != nil {
		return nil, err
	}
	return resp.Routes[0], nil
}

// nextStep returns what to ask for next, or nil while either range is changing.
func nextStep(left, right *wire.Route) *wire.Request {
	l, r := left.Range, right.Range
	if !bytes.Equal(l.End, r.Start) || !settled(l) || !settled(r) {
		return nil
	}
	change := &wire.ChangeReplicas{Generation: r.Generation}
	var shared wire.StoreID
	for _, replica := range l.Replicas {
		if r.ReplicaOn(replica.Store) == nil {
			change.Add = replica.Store
		} else {
			shared = replica.Store
		}
	}
	for _, replica := range r.Replicas {
		if l.ReplicaOn(replica.Store) == nil && replica.Store != right.Holder {
			change.Remove = replica.Store
		}
	}
	switch {
	case shared != 0 && l.ReplicaOn(right.Holder) == nil:
		// A holder cannot be removed.
		return &wire.Request{Key: r.Start, TransferLease: &wire.TransferLease{Store: shared, Automatic: true}}
	case change.Add != 0 || change.Remove != 0:
		if change.Add == 0 && len(r.Replicas) <= balance.Replicas {
			return nil // The left range is about to get the replica that it lacks.
		}
		return &wire.Request{Key: r.Start, ChangeReplicas: change}
	}
	return &wire.Request{Key: l.Start, MergeStep: &wire.MergeStep{Step: wire.MergeStep_BEGIN, Right: r}}
}

func settled(d *wire.Descriptor) bool {
	return !slices.ContainsFunc(d.Replicas, func(r *wire.Replica) bool { return r.Role != wire.Replica_VOTER })
}
