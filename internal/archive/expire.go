package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/hlc"
)

// Expiry deletes the chains that no kept time needs, and the objects that no link will ever refer to (B9).
// It takes no lock, and can be stopped and run again at any point.
type Expiry struct {
	// Before is the oldest time to keep.
	Before, Now hlc.Timestamp
	// Without Apply, nothing is changed.
	Apply bool
	// Settled reports whether all that a job will ever refer to shows in kept, the chains that stay.
	// gone is the numbers of the others.
	Settled func(job uint64, kept chain.Catalog, gone []uint32) (bool, error)
}

// Run expires the backup in a store.
func (x Expiry) Run(ctx context.Context, store blob.Store) (*api.ExpiryResult, error) {
	// A backup adds its link and then unpins, so in this order one of the two is seen.
	inUse, _, err := readPins(ctx, store, x.Now)
	if err != nil {
		return nil, err
	}
	s, err := readShelf(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(s.catalog) == 0 && len(s.expired) == 0 {
		if owner, err := get(ctx, store, chain.OwnerName); owner == nil {
			return nil, cmp.Or(err, chain.NoBackup())
		}
	}
	result := &api.ExpiryResult{}
	if result.Chains, result.InUse, err = x.mark(ctx, store, s.catalog, inUse); err != nil {
		return nil, err
	}
	// A job that pinned its chain while that was being marked keeps the files, for a later expiry.
	inUse, lapsed, err := readPins(ctx, store, x.Now)
	if err != nil {
		return nil, err
	}
	gone := slices.DeleteFunc(slices.Concat(s.expired, result.Chains), func(number uint32) bool { return inUse[number] })
	var swept Swept
	for _, prefix := range []string{chain.HeadsPrefix, chain.LinksPrefix, chain.MergedPrefix, chain.PinsPrefix} {
		err := swept.remove(ctx, store, prefix, x.Apply, func(name string) (bool, error) {
			number, ok := chain.NumberIn(name, prefix)
			return lapsed[name] || prefix != chain.PinsPrefix && ok && slices.Contains(gone, number), nil
		})
		if err != nil {
			return nil, err
		}
	}
	if err := x.removeObjects(ctx, store, s.catalog, gone, &swept); err != nil {
		return nil, err
	}
	result.Objects, result.Bytes, result.Windows = swept.Objects, swept.Bytes, s.catalog.Without(result.Chains).Windows(nil)
	return result, nil
}

// mark gives up the chains that are old enough and not in use. From then on no reader sees them.
func (x Expiry) mark(ctx context.Context, store blob.Store, catalog chain.Catalog, inUse map[uint32]bool) (marked, spared []uint32, err error) {
	for _, number := range catalog.Expirable(x.Before) {
		if inUse[number] {
			spared = append(spared, number)
			continue
		}
		if marked = append(marked, number); x.Apply {
			if _, err := create(ctx, store, chain.ExpiredName(number), chain.Seal(&chainpb.Expired{Jobs: catalog.Find(number).Jobs})); err != nil {
				return nil, nil, err
			}
		}
	}
	return marked, spared, nil
}

func (x Expiry) removeObjects(ctx context.Context, store blob.Store, catalog chain.Catalog, gone []uint32, swept *Swept) error {
	settled := map[uint64]bool{}
	for _, number := range gone {
		jobs, err := jobsOf(ctx, store, catalog, number)
		if err != nil {
			return err
		}
		for _, job := range jobs {
			settled[job] = true
		}
	}
	kept := catalog.Without(gone)
	writers := kept.Writers()
	return swept.remove(ctx, store, chain.ObjectsPrefix, x.Apply, func(name string) (_ bool, err error) {
		job, ok := chain.JobOf(name)
		if !ok || madeBy(writers, name) {
			return false, nil
		}
		if _, known := settled[job]; !known {
			settled[job], err = x.Settled(job, kept, gone)
		}
		return settled[job], err
	})
}

// jobsOf returns the jobs that wrote a chain which has expired, or is about to.
func jobsOf(ctx context.Context, store blob.Store, catalog chain.Catalog, number uint32) ([]uint64, error) {
	file, err := get(ctx, store, chain.ExpiredName(number))
	var marker chainpb.Expired
	if chain.Unseal(file, &marker) == nil {
		return marker.Jobs, nil
	}
	if c := catalog.Find(number); c != nil {
		return c.Jobs, err
	}
	return nil, err
}
