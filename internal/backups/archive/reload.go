package archive

import (
	"context"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// Reloader loads one URL again and again, and reads only the files that are new or have changed. Its zero value is ready.
type Reloader struct{ files fileCache }

// Load is the function [Load].
func (r *Reloader) Load(ctx context.Context, store blob.Store) (chain.Catalog, error) {
	view := r.files.over(store, "")
	catalog, err := Load(ctx, view)
	if err == nil {
		view.forgetUnlisted()
	}
	return catalog, err
}
