package archive

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// parallelDeletes is low, since S3 counts each object of a batch against its rate.
const parallelDeletes = 4

// Swept counts objects that were, or would be, deleted.
type Swept struct{ Objects, Bytes uint64 }

// Sweep deletes the objects in a job's folders, except those of the writers that keep returns, and of any that had made
// none yet when keep was called.
func Sweep(ctx context.Context, store blob.Store, folders []string, keep func() ([]string, error)) error {
	writerOf := func(name string) string {
		if writer, ok := pack.WriterOf(name); ok {
			return writer
		}
		return name
	}
	unused := map[string]bool{}
	if err := listAll(ctx, store, folders, func(object blob.Object) error {
		unused[writerOf(object.Name)] = true
		return nil
	}); err != nil {
		return err
	}
	kept, err := keep()
	for _, writer := range kept {
		delete(unused, writer)
	}
	if err != nil || len(unused) == 0 {
		return err
	}
	return new(Swept).remove(ctx, store, foldersOf(maps.Keys(unused)), true, func(name string) (bool, error) { return unused[writerOf(name)], nil })
}

// foldersOf returns the folders that some writers' objects are in, each once.
func foldersOf(writers iter.Seq[string]) []string {
	folders := map[string]bool{}
	for writer := range writers {
		folders[chain.FolderOf(writer)] = true
	}
	return slices.Sorted(maps.Keys(folders))
}

// madeBy reports whether one of the writers, which are sorted, made an object.
func madeBy(writers []string, name string) bool {
	writer, ok := pack.WriterOf(name)
	_, found := slices.BinarySearch(writers, writer)
	return ok && found
}

// remove counts the files under some prefixes that are unused, and with apply deletes them.
func (s *Swept) remove(ctx context.Context, store blob.Store, prefixes []string, apply bool, unused func(name string) (bool, error)) error {
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(1 + parallelDeletes)
	var batch []string
	flush := func() {
		if names := batch; len(names) > 0 && apply {
			group.Go(func() error { return store.Delete(ctx, names...) })
		}
		batch = nil
	}
	group.Go(func() error {
		err := listAll(ctx, store, prefixes, func(object blob.Object) error {
			if blob.CheckName(object.Name) != nil {
				return nil //nolint:nilerr // A folder's marker is no object.
			}
			if goes, err := unused(object.Name); !goes || err != nil {
				return cmp.Or(err, ctx.Err())
			}
			s.Objects, s.Bytes = s.Objects+1, s.Bytes+uint64(object.Size)
			batch = append(batch, object.Name)
			if len(batch) == blob.DeleteBatch {
				flush()
			}
			return ctx.Err()
		})
		if err == nil {
			flush()
		}
		return err
	})
	return group.Wait()
}
