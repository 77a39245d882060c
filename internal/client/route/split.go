package route

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Cut starts a range at key, unless one starts there, and returns once it serves. Its holder will put
// it in the directory. Only a node's router can cut.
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
		whole := r.Cached(key, false)
		resp, err := r.Do(ctx, &wire.Request{Key: key, Split: split.CloneVT()})
		if err == nil {
			r.learnLeftHalf(whole, split.Range, resp.Routes)
			return nil
		}
		if len(resp.GetRoutes()) == 0 {
			return err
		}
		split.Generation = resp.Routes[0].Range.Generation
	}
}

// learnLeftHalf fills the gap that news of a split's right half leaves in the cache, if whole is what was split.
// The next cut there would otherwise ask the directory, which has not heard yet.
func (r *Router) learnLeftHalf(whole *wire.Route, rightID uint64, news []*wire.Route) {
	if whole == nil || len(news) == 0 {
		return
	}
	if right := news[0].Range; right.Id == rightID && right.Generation == whole.Range.Generation+1 && bytes.Equal(right.End, whole.Range.End) {
		left := whole.CloneVT()
		left.Range.End, left.Range.Generation = right.Start, right.Generation
		r.Learn(left)
	}
}

// Split is Cut, and then waits until both halves serve and are in the directory.
func (r *Router) Split(ctx context.Context, key []byte, pinned bool) error {
	if err := r.Cut(ctx, key, pinned); err != nil {
		return err
	}
	starts := [][]byte{key}
	if tag := key[:1]; len(key) > len(tag) {
		// Only a reverse scan is addressed to the range below a key.
		below, err := r.Do(ctx, &wire.Request{Key: tag, End: key, Scan: &wire.Scan{Limit: 1, Reverse: true}})
		if err != nil {
			return err
		}
		starts = append(starts, below.Bound)
	}
	var halves []*wire.Descriptor
	for _, start := range starts {
		resp, err := r.Do(ctx, &wire.Request{Key: start, Describe: &wire.Describe{}})
		if err != nil {
			return err
		}
		halves = append(halves, resp.Routes[0].Range)
	}
	return (*r.local.Load()).Publish(ctx, halves...)
}
