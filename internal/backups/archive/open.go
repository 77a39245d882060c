package archive

import (
	"context"

	"github.com/tallowmere/waybill/internal/backups/blob"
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

// holdsBlocks tells objects from manifests, markers and other small files.
func holdsBlocks(name string) bool {
	_, ok := pack.WriterOf(name)
	return ok
}
