package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Readers go by a merged link's manifest for as long as it is there, so it must go before its objects. But only it says which
// those are. So it is first copied to a name that readers ignore, and the copy goes last.

// DropOutdated deletes the catalog's OutdatedMerges, unless a job has pinned them or the storage has locked them. It first reads back
// the links that they stand in for, which then are the only way to their times (B9). It can be stopped and run again at any point.
func DropOutdated(ctx context.Context, store blob.Store, now hlc.Timestamp, held Held, readBack ReadBack) error {
	catalog, err := Load(ctx, store)
	if err != nil {
		return err
	}
	proof := newProver(store, readBack)
	var damage error
	// The longest goes first, so that one reading serves all of a chain's.
	for _, m := range slices.Backward(catalog.OutdatedMerges()) {
		c := catalog.Find(m.Chain)
		if c.KnownDamage() != nil {
			continue
		}
		err := dropMerged(ctx, proof, *c, m, now, held)
		if err == nil || api.HasCode(err, api.Code_ALREADY_EXISTS) {
			continue
		}
		err = fmt.Errorf("deleting %s: %w", chain.MergedName(m), err)
		if !api.HasCode(err, api.Code_DAMAGED) {
			return err
		}
		// One chain's damage does not keep the others' merged links.
		damage, c.Damage = cmp.Or(damage, err), err
	}
	return cmp.Or(FinishDrops(ctx, store), damage)
}

// dropMerged takes a merged link out of the readers' sight.
func dropMerged(ctx context.Context, proof prover, c chain.Chain, m *chainpb.Merged, now hlc.Timestamp, held Held) error {
	store, name := proof.store, chain.MergedName(m)
	spared := func() (bool, error) {
		inUse, _, err := readPins(ctx, store, now, held)
		if err != nil || inUse.holds(m.Chain, m.Last) {
			return true, err
		}
		locked, err := lockedGroups(ctx, store, map[uint32][]string{m.Last: {name}})
		return err != nil || len(locked) > 0, err
	}
	if stays, err := spared(); stays {
		return err
	}
	if err := proof.replaces(ctx, c, c.In(chain.Run{First: m.First, Last: m.Last})...); err != nil {
		return fmt.Errorf("it stays, because the links that it stands in for could not be read back: %w", err)
	}
	// That may have taken hours.
	if stays, err := spared(); stays {
		return err
	}
	file, err := get(ctx, store, name)
	if file == nil {
		return err
	}
	if err := store.Put(ctx, chain.OutdatedPrefix+name, file); err != nil {
		return err
	}
	return store.Delete(ctx, name)
}

// FinishDrops deletes the objects of the merged links that [DropOutdated] has taken out of sight.
func FinishDrops(ctx context.Context, store blob.Store) error {
	var names []string
	for object, err := range store.List(ctx, chain.OutdatedPrefix) {
		if err != nil {
			return fmt.Errorf("listing the backup: %w", err)
		}
		name := strings.TrimPrefix(object.Name, chain.OutdatedPrefix)
		if f, ok := chain.ParseName(name); ok && f.Prefix == chain.MergedPrefix {
			names = append(names, name)
		}
	}
	for _, name := range names {
		if err := finishDrop(ctx, store, name); err != nil {
			return fmt.Errorf("deleting the objects of %s: %w", name, err)
		}
	}
	return nil
}

func finishDrop(ctx context.Context, store blob.Store, name string) error {
	copied, err := get(ctx, store, chain.OutdatedPrefix+name)
	if err != nil {
		return err
	}
	var m chainpb.Merged
	if sound := chain.Decode(copied, &m) == nil && chain.MergedName(&m) == name; !sound {
		return nil
	}
	// A drop that stopped before it deleted the manifest must prove its case again.
	inSight, err := get(ctx, store, name)
	if err != nil || bytes.Equal(inSight, copied) {
		return err
	}
	// Nothing proves the copy, so it has no say over the objects of any other manifest.
	catalog, err := LoadAll(ctx, store)
	if err != nil {
		return err
	}
	inUse := catalog.Writers()
	own := slices.DeleteFunc(m.Writers, func(writer string) bool {
		_, found := slices.BinarySearch(inUse, writer)
		return found
	})
	return deleteWithObjects(ctx, store, []string{chain.OutdatedPrefix + name}, own)
}
