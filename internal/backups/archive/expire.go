package archive

import (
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

// Expiry deletes the chains and the links that no kept time needs, and the objects that no link will ever
// refer to (B9). It takes no lock, and can be stopped and run again at any point.
type Expiry struct {
	// Before is the oldest time to keep.
	Before, Now hlc.Timestamp
	// BaseBefore, if not zero, spares the cost of a base in a chain whose first link did not end before it.
	BaseBefore hlc.Timestamp
	// Without Apply, nothing is changed.
	Apply bool
	// Known is how far the cluster knows the chains to have come.
	Known []*chainpb.Tip
	// Held and Signer may be nil.
	Held   Held
	Signer chain.Signer
	// GivingUp, unless nil, is called before a chain is marked.
	GivingUp func(chain.Chain) error
	// Settled reports whether all that a job will ever refer to shows in kept, the chains that stay.
	// gone is the numbers of the others.
	Settled func(job uint64, kept chain.Catalog, gone []uint32) (bool, error)
	// Keyless, unless nil, returns the chains that can get no base.
	Keyless func(chain.Catalog) ([]uint32, error)
	// Nothing is given up unless what takes its place passes ReadBack.
	ReadBack ReadBack
	// Rebase stores a base at one of a chain's links, and publishes it if check passes. It fails with ALREADY_EXISTS
	// if the place is no longer one for a base.
	Rebase func(c *chain.Chain, link uint32, check func(base *chainpb.Manifest) error) error

	proof prover
}

// check fails unless a chain may take the place of others, or of its own early links. A preview reads no objects.
func (x Expiry) check(ctx context.Context, chains ...chain.Chain) error {
	for _, c := range chains {
		err := c.Damage
		if x.Apply {
			err = x.proof.replaces(ctx, c, c.Links...)
		}
		if err != nil {
			return errKept(c.Number, err)
		}
	}
	return nil
}

func errKept(heir uint32, why error) error {
	return fmt.Errorf("older times are kept, because chain %d could not be read back: %w", heir, why)
}

// Expired is what an Expiry did, or would do.
type Expired struct {
	Swept
	// Chains go whole. InUse would go, whole or in part, but for a running job.
	Chains, InUse []uint32
	// Locked would go, whole or in part, but for the storage's locks.
	Locked []uint32
	// Base replaces a chain's early links. Its manifest is nil if there is none.
	Base chain.Link
	// Kept is the chains that stay.
	Kept chain.Catalog
}

func (e *Expired) spare(number uint32) {
	if !slices.Contains(e.InUse, number) {
		e.InUse = append(e.InUse, number)
	}
}

// Run expires the backup in a store. A base takes space, so whatever can go without one goes first.
func (x Expiry) Run(ctx context.Context, store blob.Store) (*Expired, error) {
	result := &Expired{}
	x.proof = newProver(store, x.ReadBack)
	err := x.run(ctx, store, result)
	for tries := 1; tries < attempts && api.HasCode(err, api.Code_ALREADY_EXISTS); tries++ {
		err = x.run(ctx, store, result)
	}
	return result, err
}

func (x Expiry) run(ctx context.Context, store blob.Store, result *Expired) error {
	place, err := x.pass(ctx, store, result)
	if err != nil || place == nil {
		return err
	}
	if x.Apply {
		c := result.Kept.Find(place.Chain)
		check := func(base *chainpb.Manifest) error {
			rebased := c.Rebased(base)
			if err := x.proof.readsBack(ctx, rebased, rebased.Links...); err != nil {
				return errKept(c.Number, err)
			}
			return nil
		}
		if err := x.Rebase(c, place.Link, check); api.HasCode(err, api.Code_DISK_FULL) {
			return fmt.Errorf("%d bytes were freed, but the early links of chain %d can only go once a copy of their last state is stored, "+
				"which takes about as much as a full backup: %w", result.Bytes, c.Number, err)
		} else if err != nil {
			return err
		}
		if _, err := x.pass(ctx, store, result); err != nil {
			return err
		}
	}
	if c := result.Kept.Find(place.Chain); c != nil && len(c.Links) > 0 && c.Links[0].ID() == *place {
		result.Base = c.Links[0]
	}
	return nil
}

// pass adds to result what can go now, and returns the place for a base, if one would let more go.
// A preview counts that too.
func (x Expiry) pass(ctx context.Context, store blob.Store, result *Expired) (*chain.ID, error) {
	// A backup adds its link and then unpins, so in this order one of the two is seen.
	inUse, _, err := readPins(ctx, store, x.Now, x.Held)
	if err != nil {
		return nil, err
	}
	s, err := readInventory(ctx, store, true)
	if err != nil {
		return nil, err
	}
	if len(s.catalog) == 0 && len(s.expired) == 0 {
		if err := Exists(ctx, store); err != nil {
			return nil, err
		}
	}
	if len(s.strays) > 0 {
		return nil, s.strays[0]
	}
	s.catalog = s.catalog.Expect(x.Known...)
	locks, err := ReadLocks(ctx, store, s.catalog, x.Before)
	if err != nil {
		return nil, err
	}
	result.Locked = locks.spared(s.catalog, x.Before, x.BaseBefore)
	givenUp, spared, err := x.giveUp(ctx, store, s.catalog, locks.Expirable(s.catalog, x.Before), inUse)
	if err != nil {
		return nil, err
	}
	var keyless []uint32
	if x.Keyless != nil {
		if keyless, err = x.Keyless(s.catalog); err != nil {
			return nil, err
		}
	}
	var place *chain.ID
	if id, ok := locks.Trimmable(s.catalog.Without(slices.Concat(givenUp, spared, keyless)), x.Before, x.BaseBefore); ok && inUse.holds(id.Chain, id.Link) {
		spared = append(spared, id.Chain)
	} else if ok {
		if err := x.checkOldestKept(s.catalog); err != nil {
			return nil, err
		}
		place = &id
	}
	if place != nil && !x.Apply {
		c := s.catalog.Find(place.Chain)
		base, _ := c.DraftBase(place.Link)
		*c = c.Rebased(base)
	}
	result.Chains, result.InUse, result.Kept = append(result.Chains, givenUp...), spared, s.catalog.Without(givenUp)
	if x.BaseBefore != 0 && len(spared) > 0 && len(givenUp) == 0 {
		return place, nil // A schedule tries again soon, and need not list every object each time.
	}
	return place, x.remove(ctx, store, s, slices.Concat(s.expired, givenUp), result)
}

// checkOldestKept fails if damage has cost the oldest time to keep. The times before it are then the nearest that are left.
func (x Expiry) checkOldestKept(catalog chain.Catalog) error {
	if cover, why := catalog.Cover(nil, x.Before, x.Before); cover == chain.Damaged {
		return fmt.Errorf("older times are kept, because %s cannot be restored: %w", hlc.Format(min(x.Before, hlc.Max)), why)
	}
	return nil
}

// giveUp gives up those of the old chains that are not in use. From then on no reader sees them.
func (x Expiry) giveUp(ctx context.Context, store blob.Store, catalog chain.Catalog, old []uint32, inUse pins) (givenUp, spared []uint32, err error) {
	for _, number := range old {
		grown := false
		if !inUse.holdsAny(number) {
			heirs, _ := catalog.Heirs(*catalog.Find(number), old)
			if err := x.checkOldestKept(catalog); err != nil {
				return nil, nil, err
			}
			if err := x.check(ctx, heirs...); err != nil {
				return nil, nil, err
			}
			// That may have taken hours.
			if inUse, _, err = readPins(ctx, store, x.Now, x.Held); err != nil {
				return nil, nil, err
			}
			// A backup that pins the chain from now on sees its heirs, and adds nothing.
			if grown, err = hasGrown(ctx, store, *catalog.Find(number)); err != nil {
				return nil, nil, err
			}
		}
		if grown || inUse.holdsAny(number) {
			spared = append(spared, number)
			continue
		}
		if givenUp = append(givenUp, number); !x.Apply {
			continue
		}
		if x.GivingUp != nil {
			if err := x.GivingUp(*catalog.Find(number)); err != nil {
				return nil, nil, err
			}
		}
		if err := x.hide(ctx, store, *catalog.Find(number)); err != nil {
			return nil, nil, err
		}
	}
	return givenUp, spared, nil
}

// hasGrown reports whether a chain has got a link since it was read.
func hasGrown(ctx context.Context, store blob.Store, c chain.Chain) (bool, error) {
	files, err := listFiles(ctx, store, chain.LinksPrefix, chain.HeadsPrefix)
	return slices.ContainsFunc(files, func(f chain.File) bool { return f.Chain == c.Number && f.Last > c.Reach }), err
}

// remove deletes the files of expired chains, and those that bases have replaced.
func (x Expiry) remove(ctx context.Context, store blob.Store, s inventory, expired []uint32, result *Expired) error {
	catalog := s.catalog
	result.LockedObjects = 0 // An earlier pass has left them to be met again.
	// A job that pinned its chain while that was being marked or rebased keeps the files, for a later expiry.
	inUse, lapsed, err := readPins(ctx, store, x.Now, x.Held)
	if err != nil {
		return err
	}
	var gone []uint32
	for _, number := range expired {
		if inUse.holdsAny(number) {
			result.spare(number)
			continue
		}
		if err := x.check(ctx, s.heirsOfMarked(number, expired)...); err != nil {
			return err
		}
		gone = append(gone, number)
	}
	var rebased chain.Catalog
	var replaced []string
	kept := catalog.Without(gone)
	for i, c := range kept {
		switch {
		case len(c.Links) == 0 || !c.Links[0].IsBase():
		case !inUse.holds(c.Number, c.Links[0].Link):
			if len(c.Replaced) > 0 {
				if err := x.check(ctx, c); err != nil {
					return err
				}
			}
			rebased, replaced, kept[i].Replaced = append(rebased, c), append(replaced, c.Replaced...), nil
		default:
			result.spare(c.Number)
		}
	}
	settled, err := jobsOf(ctx, store, catalog, gone)
	if err != nil {
		return err
	}
	// Objects go first, since only a replaced manifest says which of them were its own.
	writers, unseen := InUse(kept)
	slices.Sort(replaced)
	err = result.remove(ctx, store, []string{chain.ObjectsPrefix}, x.Apply, func(name string) (_ bool, err error) {
		job, ok := chain.JobOf(name)
		if !ok || madeBy(writers, name) {
			return false, nil
		} else if madeBy(replaced, name) {
			return true, nil
		}
		if _, known := settled[job]; !known && unseen == nil {
			settled[job], err = x.Settled(job, kept, gone)
		}
		return settled[job], err
	})
	// No manifest goes before its chain's marker is stored.
	for _, number := range gone {
		if c := catalog.Find(number); c != nil && x.Apply && err == nil {
			err = x.mark(ctx, store, *c)
		}
	}
	for _, prefix := range []string{chain.HeadsPrefix, chain.LinksPrefix, chain.MergedPrefix, chain.JoinedPrefix, chain.BasesPrefix, chain.FlawsPrefix, chain.PinsPrefix} {
		if err != nil {
			return err
		}
		err = result.remove(ctx, store, []string{prefix}, x.Apply, func(name string) (bool, error) {
			f, ok := chain.ParseName(strings.TrimPrefix(name, chain.FlawsPrefix))
			if !ok {
				return lapsed[name], nil
			}
			c := rebased.Find(f.Chain)
			return slices.Contains(gone, f.Chain) || c != nil && c.Replaces(name), nil
		})
	}
	return err
}

// heirsOfMarked returns the chains that may stand in for one which an earlier expiry has marked, if that has left its files.
// Its keys and its end are not read, and so may be any.
func (s inventory) heirsOfMarked(number uint32, going []uint32) (heirs []chain.Chain) {
	left := slices.ContainsFunc(s.listed, func(f chain.File) bool { return f.Chain == number && f.Prefix != chain.ExpiredPrefix })
	if left && slices.Contains(s.expired, number) {
		heirs, _ = s.catalog.Heirs(chain.Chain{Number: number, ReachEnd: 1}, going)
	}
	return heirs
}

// jobsOf returns the jobs that wrote chains which have expired, or are about to.
func jobsOf(ctx context.Context, store blob.Store, catalog chain.Catalog, numbers []uint32) (map[uint64]bool, error) {
	jobs := map[uint64]bool{}
	for _, number := range numbers {
		file, err := get(ctx, store, chain.ExpiredName(number))
		if err != nil {
			return nil, err
		}
		var marker chainpb.Expired
		if c := catalog.Find(number); chain.Decode(file, &marker) != nil && c != nil {
			marker.Jobs = c.Jobs
		}
		for _, job := range marker.Jobs {
			jobs[job] = true
		}
	}
	return jobs, nil
}
