package archive

import (
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
)

// tree is the blocks of a link, or of the merged link that stands in for several.
type tree struct {
	name, manifest string
	root           []*chainpb.Ref
	links          []chain.Link
	// listed has the first link of the chain whose status table lists each import.
	listed map[uint64]uint32
}

// fingerprint returns what the tree alone must come to, or nil.
func (t tree) fingerprint() *chainpb.Fingerprint {
	if first := t.links[0]; len(t.links) == 1 && (first.Link == 0 || first.IsBase()) {
		return first.Fingerprint
	}
	return nil
}

// verify reads a large tree in pieces, each of which takes one of readers. It sums up the state only if there is a fingerprint.
func (t tree) verify(ctx context.Context, src pack.Source, readers *semaphore.Weighted) (versions uint64, state fingerprint.Sum, _ error) {
	scope := t.links[len(t.links)-1].Scope
	plan := &chainpb.Plan{Spans: scope, Layers: []*chainpb.Layer{{Spans: scope, Root: t.root}}}
	units, err := Units(ctx, src, plan, verifyUnitBytes)
	if err != nil {
		return 0, state, err
	}
	var introduced span.Set
	for _, l := range t.links {
		introduced = chain.Union(introduced, chainpb.Set(l.Introduced))
	}
	pieces := make([]piece, len(units))
	group, ctx := panics.WithContext(ctx)
	for i, unit := range units {
		if err = readers.Acquire(ctx, 1); err != nil {
			break
		}
		group.Go(func() (err error) {
			defer readers.Release(1)
			pieces[i], err = t.verifyPiece(ctx, src, chainpb.Set(chain.Clip(plan, unit.Span).Spans), introduced)
			return err
		})
	}
	err = cmp.Or(group.Wait(), err)
	for _, p := range pieces {
		versions += p.versions
		state.Merge(p.state.Sum)
	}
	return versions, state, err
}

// piece is what a part of a tree holds.
type piece struct {
	versions uint64
	state    chain.StateSum
}

func (t tree) verifyPiece(ctx context.Context, src pack.Source, part, introduced span.Set) (p piece, _ error) {
	first, last, summed := t.links[0], t.links[len(t.links)-1], t.fingerprint() != nil
	r := pack.NewReader(ctx, src, t.root, part, pack.Ahead{BatchBytes: maxBatchBytes})
	defer r.Close()
	for ; r.Next(); p.versions++ {
		if err := r.CheckSheet(); err != nil {
			return p, err
		}
		e := &r.Entry
		if link, known := t.listed[e.Import]; e.Import != 0 && (!known || link > last.Link) {
			return p, api.Errorf(api.Code_DAMAGED, "it holds rows of import %d, which the import status table does not list", e.Import)
		}
		if e.Timestamp > last.End || e.Timestamp <= first.Start && !chain.Holds(introduced, e.Key) {
			return p, api.Errorf(api.Code_DAMAGED, "it holds a version from %d, outside its own times", e.Timestamp)
		}
		if !summed {
			continue
		}
		if appeared, err := chain.Statuses(last.Ledger).VisibleFrom(e); err != nil {
			return p, err
		} else if appeared <= last.End {
			p.state.Add(e)
		}
	}
	return p, r.Err()
}
