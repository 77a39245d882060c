package archive

import (
	"context"
	"strings"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// listAll visits the files under some prefixes, one at a time and in no order. Each page of a listing waits for the one
// before. So if all jobs' objects take more than a page, it lists the rest folder by folder, side by side.
func listAll(ctx context.Context, store blob.Store, prefixes []string, visit func(blob.Object) error) error {
	turn := make(chan struct{}, 1) // A visit may wait for the network, so this is no mutex.
	var list func(ctx context.Context, prefix, after string) error
	list = func(ctx context.Context, prefix, after string) error {
		count := 0
		for object, err := range store.List(ctx, prefix) {
			if err == nil && object.Name > after {
				turn <- struct{}{}
				err = visit(object)
				<-turn
			}
			if err != nil {
				return err
			}
			count++
			if count == listPage && prefix == chain.ObjectsPrefix {
				return inParallel(ctx, chain.ObjectShares(), func(ctx context.Context, share string) error {
					if share < object.Name && !strings.HasPrefix(object.Name, share) {
						return nil
					}
					return list(ctx, share, object.Name)
				})
			}
		}
		return nil
	}
	return inParallel(ctx, prefixes, func(ctx context.Context, prefix string) error { return list(ctx, prefix, "") })
}
