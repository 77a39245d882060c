package archive

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/pack"
)

// Swept counts objects that were, or would be, deleted.
type Swept struct{ Objects, Bytes uint64 }

// Sweep finds a job's objects that none of the writers in keep made. With apply it deletes them.
func Sweep(ctx context.Context, store blob.Store, job uint64, keep []string, apply bool) (Swept, error) {
	keep = slices.Sorted(slices.Values(keep))
	return remove(ctx, store, store.List(ctx, chain.DataPrefix(job)), apply, func(name string) (bool, error) {
		return !madeBy(keep, name), nil
	})
}

// madeBy reports whether one of the writers, which are sorted, made an object.
func madeBy(writers []string, name string) bool {
	writer, ok := pack.WriterOf(name)
	_, found := slices.BinarySearch(writers, writer)
	return ok && found
}

// remove counts the listed objects that are unused, and with apply deletes them.
func remove(ctx context.Context, store blob.Store, listed iter.Seq2[blob.Object, error], apply bool, unused func(name string) (bool, error)) (Swept, error) {
	var swept Swept
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for object, err := range listed {
		var goes bool
		if err == nil {
			goes, err = unused(object.Name)
		}
		if err != nil || ctx.Err() != nil {
			err = cmp.Or(err, context.Cause(ctx))
			_ = group.Wait() // err is the first failure
			return swept, err
		}
		if !goes {
			continue
		}
		swept.Objects, swept.Bytes = swept.Objects+1, swept.Bytes+uint64(object.Size)
		if apply {
			group.Go(func() error { return store.Delete(ctx, object.Name) })
		}
	}
	return swept, group.Wait()
}
