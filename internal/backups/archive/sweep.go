package archive

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// parallelDeletes is low, since S3 counts each object of a batch against its rate.
const parallelDeletes = 4

// Swept counts files that were, or would be, dealt with.
type Swept struct {
	// Objects and Bytes are gone. The hidden ones are out of sight, in a bucket that keeps their versions.
	Objects, Bytes             uint64
	HiddenObjects, HiddenBytes uint64
	// LockedObjects are of no more use, and stay until their locks end.
	LockedObjects uint64
}

// Sweep deletes the objects in a job's folders, except those of the writers that keep returns, and of any that had made
// none yet when keep was called. No time has ever needed them, so it asks for no locks, which would take more rights than a backup has.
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
	return inBatches(ctx, store, foldersOf(maps.Keys(unused)), func(name string) (bool, error) { return unused[writerOf(name)], nil },
		func(ctx context.Context, batch []blob.Object) error { return store.Delete(ctx, namesOf(batch)...) })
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

// remove counts the files under some prefixes that are unused, and with apply deletes those that are not locked.
func (s *Swept) remove(ctx context.Context, store blob.Store, prefixes []string, apply bool, unused func(name string) (bool, error)) error {
	var counting sync.Mutex
	return inBatches(ctx, store, prefixes, unused, func(ctx context.Context, batch []blob.Object) error {
		retentions, err := store.Retentions(ctx, namesOf(batch)...)
		if err != nil {
			return err
		}
		var going []string
		counting.Lock()
		for i, object := range batch {
			switch r := retentions[i]; {
			case r.Locked():
				s.LockedObjects++
				continue
			case r.Versioned:
				s.HiddenObjects, s.HiddenBytes = s.HiddenObjects+1, s.HiddenBytes+uint64(object.Size)
			default:
				s.Objects, s.Bytes = s.Objects+1, s.Bytes+uint64(object.Size)
			}
			going = append(going, object.Name)
		}
		counting.Unlock()
		if !apply {
			return nil
		}
		return store.Delete(ctx, going...)
	})
}

func namesOf(objects []blob.Object) []string {
	names := make([]string, len(objects))
	for i, object := range objects {
		names[i] = object.Name
	}
	return names
}

// inBatches hands the unused files under some prefixes to a function, which runs beside the listing and itself.
func inBatches(ctx context.Context, store blob.Store, prefixes []string, unused func(name string) (bool, error), take func(context.Context, []blob.Object) error) error {
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(1 + parallelDeletes)
	var batch []blob.Object
	flush := func() {
		if full := batch; len(full) > 0 {
			group.Go(func() error { return take(ctx, full) })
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
			batch = append(batch, object)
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
