package splitmerge

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Merge returns once no range starts at bound. It brings the right range's replicas to the left one's
// stores, and then asks the left range to take over. Before each step it shows both ranges to allow,
// and gives up if that returns an error.
func Merge(ctx context.Context, router Router, places Places, bound []byte, allow func(left, right *wire.Route) error) error {
	return pursue(ctx, router, func() (*wire.Request, bool, error) {
		left, right, err := neighbours(ctx, router, bound)
		if err != nil || right == nil {
			return nil, true, err
		}
		if l, r := places.Wanted(left.Range), places.Wanted(right.Range); l != r {
			return nil, true, api.Errorf(api.Code_REFUSED, "range %d is to have %d replicas and range %d is to have %d: see 'waybill replicas list'", left.Range.Id, l, right.Range.Id, r)
		}
		return mergeStep(places, left.Range, right), false, allow(left, right)
	})
}

// neighbours asks the holders of the ranges on both sides of bound for their routes. If no range
// starts there, right is nil.
func neighbours(ctx context.Context, router Router, bound []byte) (left, right *wire.Route, err error) {
	if right, err = describe(ctx, router, bound); err != nil || !bytes.Equal(right.Range.Start, bound) {
		return nil, nil, err
	}
	// Only a reverse scan is addressed to the range below a key.
	below, err := router.Do(ctx, &wire.Request{Key: bound[:1], End: bound, Scan: &wire.Scan{Limit: 1, Reverse: true, Survey: true}})
	if err != nil {
		return nil, nil, err
	}
	left, err = describe(ctx, router, below.Bound)
	return left, right, err
}

// mergeStep returns what to ask for next, or nil while either range is changing.
func mergeStep(places Places, left *wire.Descriptor, right *wire.Route) *wire.Request {
	if !bytes.Equal(left.End, right.Range.Start) || !left.Settled() {
		return nil
	}
	var stores []wire.StoreID
	for _, replica := range left.Replicas {
		stores = append(stores, replica.Store)
	}
	if req, arrived := towards(places, right, stores); !arrived {
		return req
	}
	return &wire.Request{Key: left.Start, MergeStep: &wire.MergeStep{Step: wire.MergeStep_BEGIN, Right: right.Range}}
}
