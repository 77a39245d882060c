package backup

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// LoadAsKnown is Load for showing, not for restoring. It adds the damage that a backup has found and could not note
// in the storage, so that it calls damaged whatever [Service.Health] does.
func (s *Service) LoadAsKnown(ctx context.Context, store blob.Store, url string) (chain.Catalog, error) {
	catalog, err := Load(ctx, s.cfg.DB, store, url)
	if err == nil {
		err = EndAtPromotion(ctx, s.cfg.DB, s.cfg.ReadPolicy, url, catalog)
	}
	if err != nil {
		return nil, err
	}
	chains, err := Protections(ctx, s.cfg.DB)
	for i, c := range catalog {
		if p := chains[url]; p.GetChain() == c.Number && p.GetDamage() != "" && c.KnownDamage() == nil {
			catalog[i].Damage, catalog[i].Links = errors.New(p.Damage), nil
		}
	}
	return catalog, err
}
