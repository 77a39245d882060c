package backup

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// LoadAsKnown is Load for showing, not for restoring. It adds the damage that a backup has found and could not note
// in the storage, so that it calls damaged whatever [Service.Health] does.
func LoadAsKnown(ctx context.Context, db *kv.DB, store blob.Store, url string) (chain.Catalog, error) {
	catalog, err := Load(ctx, db, store, url)
	if err != nil {
		return nil, err
	}
	chains, err := Protections(ctx, db)
	for i, c := range catalog {
		if p := chains[url]; p.GetChain() == c.Number && p.GetDamage() != "" && c.KnownDamage() == nil {
			catalog[i].Damage, catalog[i].Links = errors.New(p.Damage), nil
		}
	}
	return catalog, err
}
