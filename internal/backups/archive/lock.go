package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// LockLinks has the storage keep the files of some links, and the URL's owner, until a time.
func LockLinks(ctx context.Context, store blob.Store, until time.Time, links []chain.Link) error {
	names := []string{chain.OwnerName}
	var writers []string
	for _, l := range links {
		names, writers = append(names, l.Name()), append(writers, l.Writers...)
	}
	slices.Sort(writers)
	// The manifests go first. Upkeep spares what those need from then on.
	err := store.Lock(ctx, until, names...)
	var objects []string
	if err == nil {
		err = listAll(ctx, store, foldersOf(slices.Values(writers)), func(object blob.Object) error {
			if madeBy(writers, object.Name) {
				objects = append(objects, object.Name)
			}
			return nil
		})
	}
	if err == nil {
		err = store.Lock(ctx, until, objects...)
	}
	if err == nil {
		// No reader needs a head marker, and a crash may have left one unwritten.
		err = inParallel(ctx, links, func(ctx context.Context, l chain.Link) error {
			if err := store.Lock(ctx, until, l.ID().HeadName()); !api.HasCode(err, api.Code_NOT_FOUND) {
				return err
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("locking the backup: %w", err)
	}
	return nil
}

// Lock asks each server that may hold a file, until one has it.
func (s striped) Lock(ctx context.Context, until time.Time, names ...string) error {
	return inParallel(ctx, names, func(ctx context.Context, name string) error {
		_, err := search(s.homes(name), func(server blob.Store) ([]byte, error) { return nil, server.Lock(ctx, until, name) })
		return err
	})
}
