package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
)

const (
	verifyUnitBytes  = 64 << 20
	maxVerifications = 8
)

// Report says how much Verify read.
type Report struct {
	Links           int
	Versions, Bytes uint64
	// End and Head are those of the newest link.
	End  hlc.Timestamp
	Head string
	// Unproven names the manifests that an expected head cannot prove, because their chains are not signed.
	Unproven []string
}

// Verify reads back every byte that the backup under a URL refers to. It fails with DAMAGED, naming
// each damaged link and file, or with whatever kept it from reading. It also fails unless the expected
// heads, as chain.ParseHead gives them, prove the backup.
//
// If the store lets it, it leaves a note of each link whose objects are damaged, and removes that of each that has passed.
func Verify(ctx context.Context, store blob.Store, expected ...[]byte) (report Report, failure error) {
	v := verification{passed: map[string]uint64{}}
	var catalog chain.Catalog
	for range maxVerifications {
		s, err := readInventory(ctx, store, false)
		if err != nil {
			return Report{}, err
		}
		catalog = s.catalog
		// What a compaction or an expiry has replaced meanwhile is not damaged, and its successor must be read.
		layout := chain.NewLayout(s.listed)
		replaced := func(f chain.File) bool { return !layout.Needs(f) || !slices.Contains(s.listed, f) }
		if failure != nil && !slices.ContainsFunc(slices.Collect(maps.Keys(v.damaged)), replaced) {
			break
		}
		report, failure = v.run(ctx, store, s, expected)
		if len(v.damaged) == 0 {
			break
		}
	}
	// An auditor may have no right to write.
	if err := v.updateFlaws(ctx, store, catalog); err != nil && len(v.damaged) > 0 {
		failure = fmt.Errorf("%w; no note of this could be left with the backup (%v), so `waybill status`, the console and `backup windows` "+
			"may not know of it: verify again with the right to write there", failure, err) //nolint:errorlint // The code is that of the damage.
	}
	return report, failure
}

// verification remembers, by their manifests, the trees that have passed, with their numbers of versions, and those that
// were damaged the last time.
type verification struct {
	passed  map[string]uint64
	damaged map[chain.File]error
}

func (v *verification) updateFlaws(ctx context.Context, store blob.Store, catalog chain.Catalog) error {
	inLinks := inParallel(ctx, catalog.Links(), func(ctx context.Context, l chain.Link) error {
		f, _ := chain.ParseName(l.Name())
		if damage := v.damaged[f]; damage != nil {
			return NoteFlaw(ctx, store, catalog, &LinkDamage{l, damage})
		}
		if _, passed := v.passed[l.Name()]; passed && catalog.Find(l.Chain).Flaws[l.Link] != nil {
			return withdrawFlaw(ctx, store, l.FlawName())
		}
		return nil
	})
	return errors.Join(inLinks, v.updateMergedFlaws(ctx, store, catalog))
}

func (v *verification) updateMergedFlaws(ctx context.Context, store blob.Store, catalog chain.Catalog) (err error) {
	for _, c := range catalog {
		for _, m := range c.Merged {
			f, _ := chain.ParseName(chain.MergedName(m))
			if damage := v.damaged[f]; damage != nil {
				flaw := &chainpb.Flaw{Job: m.Job, Message: strings.ToValidUTF8(damage.Error(), "?")}
				err = store.Put(ctx, chain.MergedFlawName(m), chain.Encode(flaw))
			} else if _, passed := v.passed[f.Name()]; passed && len(c.MergedDamage) > 0 {
				err = withdrawFlaw(ctx, store, chain.MergedFlawName(m))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *verification) run(ctx context.Context, store blob.Store, s inventory, expected [][]byte) (Report, error) {
	v.damaged = map[chain.File]error{}
	owner, err := get(ctx, store, chain.OwnerName)
	if err != nil {
		return Report{}, err
	}
	if len(s.catalog) == 0 {
		return Report{}, chain.NoBackup()
	}
	var report Report
	var trees []tree
	failures := slices.Concat(s.catalog.Damage(), s.unusable, s.strays, []error{verifyMarker(chain.OwnerName, owner, &chainpb.Owner{})})
	for _, head := range expected {
		unproven, err := s.catalog.Prove(head)
		if err == nil {
			err = proveMarkers(ctx, store, s, head)
		}
		report.Unproven, failures = append(report.Unproven, unproven...), append(failures, err)
	}
	slices.Sort(report.Unproven)
	report.Unproven = slices.Compact(report.Unproven)
	for _, c := range s.catalog {
		listed := map[uint64]uint32{}
		for _, l := range slices.Backward(c.Links) {
			for _, o := range l.Ledger {
				listed[o.Import] = l.Link
			}
		}
		for _, l := range c.Links {
			if l.End >= report.End {
				report.End, report.Head = l.End, l.Head()
			}
			report.Links, report.Bytes = report.Links+1, report.Bytes+l.Bytes
			failures = append(failures, verifyMarker(l.ID().HeadName(), s.files[l.ID().Head()], &chainpb.Head{}))
			trees = append(trees, tree{l.ID().String(), l.Name(), l.Root, []chain.Link{l}, listed})
		}
		for _, m := range c.Merged {
			report.Bytes += m.Bytes
			trees = append(trees, tree{chain.MergedName(m), chain.MergedName(m), m.Root, c.In(chain.Run{First: m.First, Last: m.Last}), listed})
		}
	}
	versions, damage := make([]uint64, len(trees)), make([]error, len(trees))
	// An untrue link has all its blocks, so it gets no note of a flaw.
	untrue := make([]error, len(trees))
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(parallelReads)
	readers := semaphore.NewWeighted(parallelReads)
	for i, t := range trees {
		if n, passed := v.passed[t.manifest]; passed {
			versions[i] = n
			continue
		}
		group.Go(func() (err error) {
			var state fingerprint.Sum
			versions[i], state, err = t.verify(ctx, store, readers)
			if err == nil {
				if err := chain.CheckFingerprint(t.fingerprint(), state); err != nil {
					untrue[i] = fmt.Errorf("%s: %w", t.name, err)
				}
				return nil
			}
			if damage[i] = fmt.Errorf("%s: %w", t.name, err); api.HasCode(err, api.Code_DAMAGED) {
				return nil
			}
			return damage[i]
		})
	}
	if err := group.Wait(); err != nil {
		return Report{}, err
	}
	for i, t := range trees {
		report.Versions += versions[i]
		if untrue[i] != nil {
			failures = append(failures, untrue[i])
		} else if damage[i] == nil {
			v.passed[t.manifest] = versions[i]
		} else if f, ok := chain.ParseName(t.manifest); ok {
			v.damaged[f] = errors.Unwrap(damage[i])
		}
	}
	if err := errors.Join(append(failures, damage...)...); err != nil {
		return report, api.Errorf(api.AsError(err).Code, "%s", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	return report, nil
}

// verifyMarker accepts an absent marker: a backup that was interrupted may not have written it.
func verifyMarker(name string, file []byte, m chain.Message) error {
	if file == nil {
		return nil
	}
	if err := chain.Decode(file, m); err != nil {
		return fmt.Errorf("the file %s %w", name, err)
	}
	return nil
}
