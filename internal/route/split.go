package route

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Split starts a range at key, unless one starts there. It returns once both halves serve and are in
// the directory. Only a node's router can split.
func (r *Router) Split(ctx context.Context, key []byte, pinned bool) error {
	if r.node == nil {
		return api.Errorf(api.Code_PERMISSION_DENIED, "only a node can split a range; use the admin service")
	}
	local, err := r.attached()
	if err != nil {
		return err
	}
	id, err := local.NewRangeID(ctx)
	if err != nil {
		return err
	}
	resp, err := r.Do(ctx, &wire.Request{Key: key, Split: &wire.Split{Range: id, Pinned: pinned}})
	if err != nil {
		return err
	}
	starts := [][]byte{key}
	for _, route := range resp.Routes {
		if !bytes.Equal(route.Range.Start, key) {
			starts = append(starts, route.Range.Start)
		}
	}
	var halves []*wire.Descriptor
	for _, start := range starts {
		resp, err := r.Do(ctx, &wire.Request{Key: start, Describe: &wire.Describe{}})
		if err != nil {
			return err
		}
		for _, route := range resp.Routes {
			halves = append(halves, route.Range)
		}
	}
	return local.Publish(ctx, halves...)
}
