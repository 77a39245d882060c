package route

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Cut starts a range at key, unless one starts there, and returns once it serves.
// Only a node's router can cut. The anchors of one own ID stay in one range (W2).
func (r *Router) Cut(ctx context.Context, key []byte, pinned bool) error {
	if r.node == nil {
		return api.Errorf(api.Code_PERMISSION_DENIED, "only a node can split a range; use the admin service")
	}
	local, err := r.attached()
	if err != nil {
		return err
	}
	// A range that has ever merged refuses the first try, and names its generation for the next.
	for split := (&wire.Split{Pinned: pinned}); ; {
		if split.Range, err = local.NewRangeID(ctx); err != nil {
			return err
		}
		resp, err := r.Do(ctx, &wire.Request{Key: keys.Stem(key), Split: split.CloneVT()})
		if err == nil || len(resp.GetRoutes()) == 0 {
			return err
		}
		split.Generation = resp.Routes[0].Range.Generation
	}
}

// Split is Cut, and then waits until both halves serve and are in this node's table.
func (r *Router) Split(ctx context.Context, key []byte, pinned bool) error {
	key = keys.Stem(key)
	if err := r.Cut(ctx, key, pinned); err != nil {
		return err
	}
	starts := [][]byte{key}
	if tag := key[:1]; len(key) > len(tag) {
		// Only a reverse scan is addressed to the range below a key.
		below, err := r.Do(ctx, &wire.Request{Key: tag, End: key, Scan: &wire.Scan{Limit: 1, Reverse: true, Survey: true}})
		if err != nil {
			return err
		}
		starts = append(starts, below.Bound)
	}
	for _, start := range starts {
		if _, err := r.Do(ctx, &wire.Request{Key: start, Describe: &wire.Describe{}}); err != nil {
			return err
		}
	}
	return nil
}
