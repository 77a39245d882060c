package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// Join gives w every version of a plan.
func Join(ctx context.Context, src pack.Source, plan *chainpb.Plan, w *pack.Writer) error {
	var failure error
	err := merge(ctx, src, plan, func(e *rows.Entry, _ hlc.Timestamp) bool {
		failure = w.Add(ctx, *e)
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// Prune deletes what the joined links that were made by some time have replaced, unless a job has pinned it or the storage has locked it (B12).
// Readers that cannot pin have had since then to finish. It can be stopped and run again at any point.
func Prune(ctx context.Context, store blob.Store, madeBy, now hlc.Timestamp, held Held, readBack ReadBack) error {
	s, err := readInventory(ctx, store, true)
	if err != nil {
		return err
	}
	// A base within a joined link makes readers go back to the links after it. An expiry that may publish one has pinned
	// them before the joined link appeared, and unpins afterwards. So in this order its pin or its base is seen.
	inUse, _, err := readPins(ctx, store, now, held)
	if err != nil {
		return err
	}
	proof := newProver(store, readBack)
	var damage error
	for _, c := range s.catalog {
		unneeded, names := map[uint32][]chain.File{}, map[uint32][]string{}
		for _, f := range s.listed {
			if l, ok := c.JoinedOver(f); ok && l.Made <= madeBy && !inUse.holds(c.Number, l.Link) {
				unneeded[l.Link], names[l.Link] = append(unneeded[l.Link], f), append(names[l.Link], f.Name())
			}
		}
		locked, err := lockedGroups(ctx, store, names)
		if err != nil {
			return err
		}
		for _, link := range locked {
			delete(unneeded, link)
		}
		if len(unneeded) == 0 {
			continue
		}
		if err := checkKept(ctx, store, c.NextBase()); api.HasCode(err, api.Code_ALREADY_EXISTS) || api.HasCode(err, api.Code_NOT_COVERED) {
			continue
		} else if err != nil {
			return err
		}
		// One chain's damage does not keep the others long.
		if err := pruneChain(ctx, proof, c, unneeded); api.HasCode(err, api.Code_DAMAGED) {
			damage = cmp.Or(damage, err)
		} else if err != nil && !api.HasCode(err, api.Code_ALREADY_EXISTS) {
			return err
		}
	}
	return damage
}

// pruneChain deletes some files, which are given by the link that has joined them.
func pruneChain(ctx context.Context, proof prover, c chain.Chain, unneeded map[uint32][]chain.File) error {
	joined := slices.DeleteFunc(slices.Clone(c.Links), func(l chain.Link) bool { return len(unneeded[l.Link]) == 0 })
	// A merged link that goes may reach beyond the joined link, and be the only sound copy of what lies there.
	replacing := slices.DeleteFunc(slices.Clone(c.Links), func(l chain.Link) bool {
		return !slices.ContainsFunc(joined, func(j chain.Link) bool {
			return slices.ContainsFunc(unneeded[j.Link], func(f chain.File) bool { return f.First <= l.Link && l.Run().First <= f.Last })
		})
	})
	if err := proof.replaces(ctx, c, replacing...); err != nil {
		return fmt.Errorf("chain %d keeps the links that were joined: %w", c.Number, err)
	}
	for _, l := range joined {
		if err := prune(ctx, proof.store, unneeded[l.Link], c.Superseded); err != nil {
			return fmt.Errorf("deleting what %s has replaced: %w", l.Name(), err)
		}
	}
	return nil
}

func prune(ctx context.Context, store blob.Store, files []chain.File, writersOf map[chain.File][]string) error {
	var writers, names []string
	for _, f := range files {
		writers, names = append(writers, writersOf[f]...), append(names, f.Name())
	}
	return deleteWithObjects(ctx, store, names, writers)
}

// deleteWithObjects is for manifests that readers ignore. The objects go first, since only the manifests say which were their own.
func deleteWithObjects(ctx context.Context, store blob.Store, names, writers []string) error {
	slices.Sort(writers)
	var swept Swept
	err := swept.remove(ctx, store, foldersOf(slices.Values(writers)), true, func(name string) (bool, error) { return madeBy(writers, name), nil })
	if err != nil || swept.LockedObjects > 0 {
		return err
	}
	return store.Delete(ctx, names...)
}

func inParallel[T any](ctx context.Context, all []T, do func(context.Context, T) error) error {
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(parallelReads)
	for _, one := range all {
		group.Go(func() error { return do(ctx, one) })
	}
	return group.Wait()
}
