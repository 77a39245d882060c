package backup

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/kv"
	"github.com/tallowmere/waybill/internal/systable"
)

const (
	protectionTable   = "chain"
	protectionVersion = 1
)

// Protections returns, by URL, the history that each chain's next link will need (B8): every version
// in its scope after its end, and the state at that end.
func Protections(ctx context.Context, db *kv.DB) (map[string]*wire.Protection, error) {
	table, all := keys.Table(protectionTable), map[string]*wire.Protection{}
	for row, err := range db.Scan(ctx, table, kv.ScanOptions{}) {
		p, err := systable.Decode[wire.Protection](row, err, protectionVersion)
		if err != nil {
			return nil, err
		}
		all[string(row.Key[len(table.Start):])] = p
	}
	return all, nil
}

// protect moves a URL's protection up to a link that has been published.
func protect(ctx context.Context, db *kv.DB, url string, link *chainpb.Manifest) error {
	key := keys.System(protectionTable, []byte(url))
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.Get(key)
		old, err := systable.Decode[wire.Protection](row, err, protectionVersion)
		if err != nil || old != nil && !supersedes(link, old) {
			return err
		}
		return systable.Put(tx, key, &wire.Protection{Version: protectionVersion, Chain: link.Chain, Scope: link.Scope, End: link.End})
	})
	return err
}

// supersedes reports whether the next link will continue from link. An older chain's link that finishes
// late says nothing of what the newer chain needs, but a later full link does: the URL was emptied.
func supersedes(link *chainpb.Manifest, old *wire.Protection) bool {
	return link.Chain > old.Chain || link.End > old.End && (link.Chain == old.Chain || link.Link == 0)
}
