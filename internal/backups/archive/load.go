package archive

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// Load reads the manifests under a URL that readers go by. Damage is recorded in the catalog, and is no
// error here.
func Load(ctx context.Context, store blob.Store) (chain.Catalog, error) {
	s, err := readInventory(ctx, store, false)
	return s.catalog, err
}

// LoadFrom reads the chains from a number on.
func LoadFrom(ctx context.Context, store blob.Store, first uint32) (chain.Part, error) {
	part, _, err := LoadBeside(ctx, store, first)
	return part, err
}

// LoadBeside is LoadFrom that also names the files of the earlier chains. No file is rewritten, so those chains are
// unchanged for as long as the names are.
func LoadBeside(ctx context.Context, store blob.Store, first uint32) (_ chain.Part, earlier []chain.File, _ error) {
	s, err := readChains(ctx, store, first, false, func(chain.File) bool { return false })
	return chain.Part(s.catalog), s.earlier, err
}

// LoadPinned reads one chain as it was when a job pinned it, whatever an expiry has given up since.
func LoadPinned(ctx context.Context, store blob.Store, from chain.ID) (chain.Part, error) {
	s, err := readChains(ctx, store, from.Chain, false, func(f chain.File) bool {
		return f.Chain != from.Chain || f.Prefix == chain.ExpiredPrefix || f.Prefix == chain.BasesPrefix && f.Last >= from.Link
	})
	return chain.Part(s.catalog), err
}

// LoadOnward is LoadPinned for a pin that holds all later chains too.
func LoadOnward(ctx context.Context, store blob.Store, from chain.ID) (chain.Part, error) {
	s, err := readChains(ctx, store, from.Chain, false, func(f chain.File) bool {
		return f.Prefix == chain.ExpiredPrefix || f.Prefix == chain.BasesPrefix && (f.Chain > from.Chain || f.Last >= from.Link)
	})
	return chain.Part(s.catalog), err
}

// LoadAll is Load for one who will delete objects. It also reads the manifests that others have replaced.
func LoadAll(ctx context.Context, store blob.Store) (chain.Catalog, error) {
	s, err := readInventory(ctx, store, true)
	return s.catalog, err
}

// inventory is what a URL holds besides objects.
type inventory struct {
	catalog chain.Catalog
	// listed is the names of those chains' files, and earlier that of the chains before them.
	listed, earlier []chain.File
	// files is the contents of those that were read.
	files   map[chain.File][]byte
	expired []uint32
	// unusable says what is wrong with the merged links that are left out.
	unusable []error
	// strays is the same for markers.
	strays []error
}

func readInventory(ctx context.Context, store blob.Store, all bool) (inventory, error) {
	return readChains(ctx, store, 0, all, func(chain.File) bool { return false })
}

func readChains(ctx context.Context, store blob.Store, first uint32, all bool, ignore func(chain.File) bool) (s inventory, err error) {
	var flaws map[string][]byte
	var beside panics.Group
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	beside.Go(func() (err error) {
		flaws, err = readFlaws(ctx, store)
		return err
	})
	// A needed file that is gone by the time it is read has given way to one that was not listed yet. And a
	// listing may have passed a chain before that got a link which a later chain then names.
	var before []error
	for range attempts {
		if s.listed, err = listFiles(ctx, store, chain.ListPrefixes...); err != nil {
			return inventory{}, err
		}
		s.earlier = slices.DeleteFunc(slices.Clone(s.listed), func(f chain.File) bool { return f.Chain >= first })
		s.listed = slices.DeleteFunc(s.listed, func(f chain.File) bool { return f.Chain < first || ignore(f) })
		if s.listed, s.strays, err = withoutStrays(ctx, store, s.listed); err != nil {
			return inventory{}, err
		}
		layout := chain.NewLayout(s.listed).From(first)
		wanted := slices.DeleteFunc(slices.Clone(s.listed), func(f chain.File) bool {
			return !layout.Needs(f) && (!all || f.Prefix == chain.HeadsPrefix || layout.Expired(f.Chain))
		})
		if s.files, err = readAll(ctx, store, wanted, chain.File.Name); err != nil {
			return inventory{}, err
		}
		s.catalog, s.unusable = layout.Assemble(s.files)
		damage := s.catalog.Damage()
		steady := len(damage) == 0 || slices.EqualFunc(damage, before, func(a, b error) bool { return a.Error() == b.Error() })
		if before = damage; steady && !slices.ContainsFunc(wanted, func(f chain.File) bool { return s.files[f] == nil && layout.Needs(f) }) {
			break
		}
	}
	if err := beside.Wait(); err != nil {
		return inventory{}, err
	}
	s.catalog.AddFlaws(flaws)
	for _, f := range s.listed {
		if f.Prefix == chain.ExpiredPrefix {
			s.expired = append(s.expired, f.Chain)
		}
	}
	return s, nil
}

// listFiles passes over other names than those of manifests and markers.
func listFiles(ctx context.Context, store blob.Store, prefixes ...string) (files []chain.File, err error) {
	for _, prefix := range prefixes {
		for object, err := range store.List(ctx, prefix) {
			if err != nil {
				return nil, fmt.Errorf("listing the backup: %w", err)
			}
			if f, ok := chain.ParseName(object.Name); ok {
				files = append(files, f)
			}
		}
	}
	return files, nil
}

// readAll reads some files at once. One that is gone is nil.
func readAll[K comparable](ctx context.Context, store blob.Store, wanted []K, name func(K) string) (map[K][]byte, error) {
	var mu sync.Mutex
	files := make(map[K][]byte, len(wanted))
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(parallelSmallReads)
	for _, key := range wanted {
		group.Go(func() error {
			file, err := get(ctx, store, name(key))
			mu.Lock()
			defer mu.Unlock()
			files[key] = file
			return err
		})
	}
	return files, group.Wait()
}
