package archive

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
)

// Swept counts objects that were, or would be, deleted.
type Swept struct{ Objects, Bytes uint64 }

// Sweep deletes a job's objects, except those of the writers that keep returns, and of any that had made
// none yet when keep was called.
func Sweep(ctx context.Context, store blob.Store, job uint64, keep func() ([]string, error)) error {
	writerOf := func(name string) string {
		if writer, ok := pack.WriterOf(name); ok {
			return writer
		}
		return name
	}
	unused := map[string]bool{}
	for object, err := range store.List(ctx, chain.DataPrefix(job)) {
		if err != nil {
			return err
		}
		unused[writerOf(object.Name)] = true
	}
	kept, err := keep()
	for _, writer := range kept {
		delete(unused, writer)
	}
	if err != nil || len(unused) == 0 {
		return err
	}
	return new(Swept).remove(ctx, store, chain.DataPrefix(job), true, func(name string) (bool, error) { return unused[writerOf(name)], nil })
}

// madeBy reports whether one of the writers, which are sorted, made an object.
func madeBy(writers []string, name string) bool {
	writer, ok := pack.WriterOf(name)
	_, found := slices.BinarySearch(writers, writer)
	return ok && found
}

// remove counts the files under a prefix that are unused, and with apply deletes them.
func (s *Swept) remove(ctx context.Context, store blob.Store, prefix string, apply bool, unused func(name string) (bool, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + parallelReads)
	group.Go(func() error {
		for object, err := range store.List(ctx, prefix) {
			var goes bool
			// A folder's marker is no object.
			if err == nil && blob.CheckName(object.Name) == nil {
				goes, err = unused(object.Name)
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if goes {
				s.Objects, s.Bytes = s.Objects+1, s.Bytes+uint64(object.Size)
			}
			if goes && apply {
				group.Go(func() error { return store.Delete(ctx, object.Name) })
			}
		}
		return nil
	})
	return group.Wait()
}
