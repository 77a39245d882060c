// Package offline answers reads, feeds and questions about imports from the backups under a URL, with no cluster.
// It is what the Go client's Archive runs on.
package offline

import (
	"context"

	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// Reader reads the links that were under a URL when it was opened. It is safe for concurrent use.
// In its methods a time may be [chain.Latest], and a nil span means all keys that any of the chains has.
type Reader struct {
	// PathOf gives the path of a file in the bucket or directory.
	PathOf  func(name string) string
	Store   blob.Store
	Catalog chain.Catalog
	// Open reaches the URLs that exports go to.
	Open blob.Opener
	// incomplete says why a chain was cut short whose files may all be sound.
	incomplete error
}

// Open reads the manifests under an s3:// URL, or in the directory that a file:// URL names.
func Open(ctx context.Context, url string, open blob.Opener) (*Reader, error) {
	r, err := locate(ctx, url, open)
	if err != nil {
		return nil, err
	}
	if r.Catalog, err = archive.Load(ctx, r.Store); err == nil && len(r.Catalog) == 0 {
		err = archive.Exists(ctx, r.Store)
	}
	if err != nil {
		return nil, err
	}
	r.Open, r.incomplete = open, r.Catalog.EndAtPromotion(blob.SaysNeverStandby(url))
	return r, nil
}

func locate(ctx context.Context, url string, open blob.Opener) (*Reader, error) {
	if blob.IsDirectory(url) {
		store, err := archive.OpenDirectory(url, archive.KeyFile)
		return &Reader{PathOf: func(name string) string { return name }, Store: store}, err
	}
	location, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	store, err := archive.Opener(open, archive.KeyFile)(ctx, url)
	return &Reader{PathOf: location.Key, Store: store}, err
}
