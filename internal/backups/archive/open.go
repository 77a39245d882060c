package archive

import (
	"cmp"
	"context"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
)

// Opener returns the opener for backup URLs, which may stripe and encrypt what open's stores hold.
func Opener(open blob.Opener, keys Keys) blob.Opener {
	return func(ctx context.Context, url string) (blob.Store, error) {
		location, err := blob.ParseURL(url)
		if err != nil {
			return nil, err
		}
		var servers []blob.Store
		for _, server := range location.Servers() {
			store, err := open(ctx, server.String())
			if err != nil {
				return nil, err
			}
			servers = append(servers, store)
		}
		store := servers[0]
		if len(servers) > 1 {
			store = striped(servers)
		}
		if location.Encrypt {
			return newEncrypted(store, keys)
		}
		return store, nil
	}
}

// OpenDirectory opens a file:// URL, for reading.
func OpenDirectory(url string, keys Keys) (blob.Store, error) {
	store, encrypted, err := blob.OpenDirectory(url)
	if encrypted {
		return newEncrypted(store, keys)
	}
	return store, err
}

// Exists fails unless a cluster has claimed a URL, as it does before its first backup there.
func Exists(ctx context.Context, store blob.Store) error {
	owner, err := get(ctx, store, chain.OwnerName)
	if owner == nil {
		return cmp.Or(err, chain.NoBackup())
	}
	return nil
}

// holdsBlocks tells objects from manifests, markers and other small files.
func holdsBlocks(name string) bool {
	_, ok := pack.WriterOf(name)
	return ok
}
