package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// Watch looks again and again whether the chains at one URL are whole. It lists their manifests each time, and reads
// only those that are new or have changed. Its zero value is ready, and it is safe for concurrent use.
type Watch struct {
	mu sync.Mutex
	// checked has the hashes of the manifests that have passed their checksums, by chain and then as they were listed.
	checked map[uint32]map[blob.Object]string
}

// Damage returns, for each tip, what is wrong with its chain up to there, or nil. It passes over the flaws that were
// noted before the first tip's chain began.
func (w *Watch) Damage(ctx context.Context, store blob.Store, tips []*chainpb.Tip) ([]error, error) {
	w.keepOnly(tips)
	damage := make([]error, len(tips))
	var group errgroup.Group
	for i, tip := range tips {
		group.Go(func() (err error) {
			damage[i], err = w.look(ctx, store, tip, tips[0].Chain)
			return err
		})
	}
	return damage, group.Wait()
}

func (w *Watch) keepOnly(tips []*chainpb.Tip) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.checked
	w.checked = map[uint32]map[blob.Object]string{}
	for _, tip := range tips {
		w.checked[tip.Chain] = before[tip.Chain]
	}
}

func (w *Watch) look(ctx context.Context, store blob.Store, tip *chainpb.Tip, newest uint32) (damage, err error) {
	objects := map[chain.File]blob.Object{}
	for _, prefix := range []string{chain.LinksPrefix, chain.JoinedPrefix, chain.BasesPrefix, chain.ExpiredPrefix} {
		for object, err := range store.List(ctx, fmt.Sprintf("%s%06d", prefix, tip.Chain)) {
			if err != nil {
				return nil, err
			}
			if f, ok := chain.ParseName(object.Name); ok && f.Chain == tip.Chain {
				objects[f] = object
			}
		}
	}
	listed := slices.Collect(maps.Keys(objects))
	layout, last := chain.NewLayout(listed), chain.ID{Chain: tip.Chain, Link: tip.Link}
	if len(tip.Hash) == 0 || layout.Expired(tip.Chain) {
		return nil, nil
	}
	if id, ok := layout.Gap(listed, last); ok {
		return api.Errorf(api.Code_DAMAGED, "the cluster published %v, and its manifest (%s) is missing", id, id.ManifestName()), nil
	}
	maps.DeleteFunc(objects, func(f chain.File, _ blob.Object) bool { return !layout.Needs(f) })
	if damage, err := firstFlaw(ctx, store, objects, newest); damage != nil || err != nil {
		return damage, err
	}
	err = w.checkSums(ctx, store, tip, slices.Collect(maps.Values(objects)))
	if api.HasCode(err, api.Code_DAMAGED) {
		return err, nil
	}
	return nil, err
}

// firstFlaw returns what has been noted of some manifests' objects since a chain began.
func firstFlaw(ctx context.Context, store blob.Store, manifests map[chain.File]blob.Object, since uint32) (damage, err error) {
	notes, err := readFlaws(ctx, store)
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		var flaw chainpb.Flaw
		f, _ := chain.ParseName(strings.TrimPrefix(name, chain.FlawsPrefix))
		if _, needed := manifests[f]; needed && chain.Decode(notes[name], &flaw) == nil && flaw.NewestChain >= since {
			return chain.FlawError(f.ID(), &flaw), nil
		}
	}
	return nil, err
}

// checkSums keeps what it has learnt even if it fails, so that short looks at a long chain add up.
func (w *Watch) checkSums(ctx context.Context, store blob.Store, tip *chainpb.Tip, manifests []blob.Object) error {
	w.mu.Lock()
	checked := map[blob.Object]string{}
	for _, object := range manifests {
		if object.Version != "" {
			checked[object] = w.checked[tip.Chain][object]
		}
	}
	w.checked[tip.Chain] = checked
	known := maps.Clone(checked)
	w.mu.Unlock()
	last := chain.ID{Chain: tip.Chain, Link: tip.Link}
	return inParallel(ctx, manifests, func(ctx context.Context, object blob.Object) error {
		hash := known[object]
		if hash == "" {
			file, err := get(ctx, store, object.Name)
			if file == nil {
				return err // If it has just been replaced, the next look sees by what.
			}
			if _, _, err := chain.Unwrap(file); err != nil {
				return fmt.Errorf("a manifest of chain %d (%s) %w", tip.Chain, object.Name, err)
			}
			hash = string(chain.Hash(file))
			w.mu.Lock()
			checked[object] = hash
			w.mu.Unlock()
		}
		if object.Name == last.ManifestName() && hash != string(tip.Hash) {
			return api.Errorf(api.Code_DAMAGED, "%v is not the one that the cluster published", last)
		}
		return nil
	})
}
