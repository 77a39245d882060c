package archive

import (
	"context"
	"fmt"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// DropOutdated deletes the catalog's OutdatedMerges, unless a job has pinned them or the storage has locked them. The links that they
// stand in for give the same states, so it spares those of a chain with any known damage. It can be stopped and run again at any point.
func DropOutdated(ctx context.Context, store blob.Store, now hlc.Timestamp, held Held) error {
	catalog, err := Load(ctx, store)
	if err != nil {
		return err
	}
	inUse, _, err := readPins(ctx, store, now, held)
	if err != nil {
		return err
	}
	for _, m := range catalog.OutdatedMerges() {
		c, name := catalog.Find(m.Chain), chain.MergedName(m)
		if c.Damage != nil || len(c.Flaws) > 0 || inUse.holds(m.Chain, m.Last) {
			continue
		}
		f, _ := chain.ParseName(name)
		locked, err := lockedGroups(ctx, store, map[uint32][]string{m.Last: {name}})
		if err == nil && len(locked) == 0 {
			err = prune(ctx, store, []chain.File{f}, map[chain.File][]string{f: m.Writers})
		}
		if err != nil {
			return fmt.Errorf("deleting %s: %w", name, err)
		}
	}
	return nil
}
