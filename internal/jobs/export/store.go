package export

import (
	"context"
	"iter"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
)

// Store is the part of [blob.Store] that a destination needs.
type Store interface {
	Put(ctx context.Context, name string, data []byte) error
	PutIfAbsent(ctx context.Context, name string, data []byte) error
	Get(ctx context.Context, name string) ([]byte, error)
	List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error]
	Delete(ctx context.Context, names ...string) error
}

// IsURL reports whether a destination is on a blob server, and not a directory.
func IsURL(dest string) bool { return strings.Contains(dest, "://") && !blob.IsDirectory(dest) }

// Open returns a destination: a blob URL, or a directory, which it makes. No node may call it with a caller's text.
func Open(ctx context.Context, dest string, open blob.Opener) (Store, error) {
	switch {
	case dest == "":
		return nil, api.Errorf(api.Code_INVALID, "the export's destination is empty: name a directory or an s3:// URL")
	case IsURL(dest):
		return open(ctx, dest)
	case blob.IsDirectory(dest):
		dest = blob.DirectoryPath(dest)
	}
	return openDirectory(dest)
}

// getIfThere returns nil for an object that is absent.
func getIfThere(ctx context.Context, store Store, name string) ([]byte, error) {
	data, err := store.Get(ctx, name)
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return nil, nil
	}
	return data, err
}

func deleteAll(ctx context.Context, store Store, prefix string) error {
	var names []string
	for object, err := range store.List(ctx, prefix) {
		if err != nil {
			return err
		}
		names = append(names, object.Name)
	}
	return store.Delete(ctx, names...)
}
