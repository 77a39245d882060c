package archive

import (
	"cmp"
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
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Watch looks again and again whether the chains at one URL are whole. It lists their manifests each time, and reads
// only those that are new or have changed. Its zero value is ready, and it is safe for concurrent use.
type Watch struct {
	mu sync.Mutex
	// checked has the manifests that have passed their checksums, by chain and then as they were listed.
	checked map[uint32]map[blob.Object]digest
	// older is what the last look to get that far has found for Findings.Older.
	older error
}

// digest is what a Watch keeps of a manifest.
type digest struct {
	hash string
	// fullEnd is zero unless the manifest starts a chain.
	fullEnd hlc.Timestamp
}

// Findings is what is known to be wrong under a URL.
type Findings struct {
	// Newest is about the chain that gets the next link.
	Newest error
	// Recent is what the chains just before it have lost since it began.
	Recent error
	// Older is any other damage. It lasts until it is mended, or its links expire.
	Older error
}

// Damage holds the chains against some tips, of which the first is the newest's. ownFrom is where the cluster's own times begin,
// if it is a promoted standby.
func (w *Watch) Damage(ctx context.Context, store blob.Store, tips []*chainpb.Tip, ownFrom hlc.Timestamp) (found Findings, _ error) {
	notes, err := readFlaws(ctx, store)
	if err != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		return Findings{Older: w.older}, err
	}
	damage := make([]error, len(tips))
	var group errgroup.Group
	for i, tip := range tips {
		group.Go(func() error {
			chains, err := listChains(ctx, store, fmt.Sprintf("%06d", tip.Chain), manifestPrefixes...)
			if err == nil && len(tip.Hash) > 0 {
				damage[i], err = w.look(ctx, store, chains[tip.Chain], notes, tip, tips[0].Chain)
			}
			return err
		})
	}
	err = group.Wait()
	found = Findings{Newest: cmp.Or(damage[0], w.crosses(tips[0], ownFrom)), Recent: cmp.Or(damage[1:]...)}
	found.Older = w.lookAtOlder(ctx, store, notes, tips)
	return found, err
}

// manifestPrefixes are those of the files that say which manifests readers need.
var manifestPrefixes = []string{chain.LinksPrefix, chain.JoinedPrefix, chain.BasesPrefix, chain.ExpiredPrefix}

// listChains returns, by chain, the files under some prefixes whose names go on with number.
func listChains(ctx context.Context, store blob.Store, number string, prefixes ...string) (map[uint32]map[chain.File]blob.Object, error) {
	chains := map[uint32]map[chain.File]blob.Object{}
	for _, prefix := range prefixes {
		for object, err := range store.List(ctx, prefix+number) {
			if err != nil {
				return nil, err
			}
			if f, ok := chain.ParseName(object.Name); ok {
				if chains[f.Chain] == nil {
					chains[f.Chain] = map[chain.File]blob.Object{}
				}
				chains[f.Chain][f] = object
			}
		}
	}
	return chains, nil
}

// lookAtOlder looks at all chains but the newest. Those may be of years, so if time runs out the last finding stands.
func (w *Watch) lookAtOlder(ctx context.Context, store blob.Store, notes map[string][]byte, tips []*chainpb.Tip) (damage error) {
	chains, err := listChains(ctx, store, "", slices.Concat([]string{chain.HeadsPrefix}, manifestPrefixes)...)
	for _, number := range slices.Sorted(maps.Keys(chains)) {
		if number >= tips[0].Chain || damage != nil || err != nil {
			break
		}
		reach := &chainpb.Tip{Chain: number}
		for f := range chains[number] {
			if f.Prefix != chain.ExpiredPrefix {
				reach.Link = max(reach.Link, f.Last)
			}
		}
		for _, tip := range tips {
			if tip.Chain == number {
				reach.Link = max(reach.Link, tip.Reach)
			}
		}
		damage, err = w.look(ctx, store, chains[number], notes, reach, 0)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		w.older = damage
		maps.DeleteFunc(w.checked, func(number uint32, _ map[blob.Object]digest) bool { return len(chains[number]) <= 1 })
	}
	return w.older
}

// crosses fails if a chain that has been looked at goes on across a promotion (B10).
func (w *Watch) crosses(tip *chainpb.Tip, ownFrom hlc.Timestamp) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, manifest := range w.checked[tip.Chain] {
		if manifest.fullEnd != 0 && manifest.fullEnd < ownFrom && ownFrom <= tip.End {
			return api.Errorf(api.Code_DAMAGED, "chain %d lacks rows that the cluster got as a standby, since it was begun before that", tip.Chain)
		}
	}
	return nil
}

// look returns what is wrong with a chain up to a tip, whose hash may be empty. It passes over the flaws that were noted
// before the chain of some number began.
func (w *Watch) look(ctx context.Context, store blob.Store, objects map[chain.File]blob.Object, notes map[string][]byte, tip *chainpb.Tip, since uint32) (damage, err error) {
	listed := slices.Collect(maps.Keys(objects))
	layout, last := chain.NewLayout(listed), chain.ID{Chain: tip.Chain, Link: tip.Link}
	if layout.Expired(tip.Chain) {
		return nil, nil
	}
	if id, ok := layout.Gap(listed, last); ok {
		return api.Errorf(api.Code_DAMAGED, "the cluster published %v, and its manifest (%s) is missing", id, id.ManifestName()), nil
	}
	objects = maps.Clone(objects)
	maps.DeleteFunc(objects, func(f chain.File, _ blob.Object) bool { return !layout.Needs(f) })
	if damage := firstFlaw(notes, objects, since); damage != nil {
		return damage, nil
	}
	err = w.checkSums(ctx, store, tip, slices.Collect(maps.Values(objects)))
	if api.HasCode(err, api.Code_DAMAGED) {
		return err, nil
	}
	return nil, err
}

// firstFlaw returns what has been noted of some manifests' objects since a chain began.
func firstFlaw(notes map[string][]byte, manifests map[chain.File]blob.Object, since uint32) error {
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		var flaw chainpb.Flaw
		f, _ := chain.ParseName(strings.TrimPrefix(name, chain.FlawsPrefix))
		if _, needed := manifests[f]; needed && chain.Decode(notes[name], &flaw) == nil && flaw.NewestChain >= since {
			return chain.FlawError(f.ID(), &flaw)
		}
	}
	return nil
}

// checkSums keeps what it has learnt even if it fails, so that short looks at a long chain add up.
func (w *Watch) checkSums(ctx context.Context, store blob.Store, tip *chainpb.Tip, manifests []blob.Object) error {
	w.mu.Lock()
	checked := map[blob.Object]digest{}
	for _, object := range manifests {
		if object.Version != "" {
			checked[object] = w.checked[tip.Chain][object]
		}
	}
	if w.checked == nil {
		w.checked = map[uint32]map[blob.Object]digest{}
	}
	w.checked[tip.Chain] = checked
	known := maps.Clone(checked)
	w.mu.Unlock()
	last := chain.ID{Chain: tip.Chain, Link: tip.Link}
	return inParallel(ctx, manifests, func(ctx context.Context, object blob.Object) error {
		seen := known[object]
		if seen.hash == "" {
			file, err := get(ctx, store, object.Name)
			if file == nil {
				return err // If it has just been replaced, the next look sees by what.
			}
			var m chainpb.Manifest
			if err := chain.Decode(file, &m); err != nil {
				return fmt.Errorf("a manifest of chain %d (%s) %w", tip.Chain, object.Name, err)
			}
			seen = digest{string(chain.Hash(file)), m.FullEnd}
			if m.Link == 0 {
				seen.fullEnd = m.End
			}
			w.mu.Lock()
			checked[object] = seen
			w.mu.Unlock()
		}
		if object.Name == last.ManifestName() && len(tip.Hash) > 0 && seen.hash != string(tip.Hash) {
			return api.Errorf(api.Code_DAMAGED, "%v is not the one that the cluster published", last)
		}
		return nil
	})
}
