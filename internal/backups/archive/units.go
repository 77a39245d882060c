package archive

import (
	"bytes"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Unit is a share of a plan that can be merged apart from the rest: see [chain.Clip].
type Unit struct {
	span.Span
	// Weight is about how many bytes of versions the merge will read.
	Weight uint64
}

const (
	minUnitBytes = 8 << 20
	maxUnitBytes = 256 << 20
	// minBytesPerLayer keeps the block of each layer that straddles a unit's bound, and so is read twice,
	// a small part of the work.
	minBytesPerLayer = 256 << 10
	// unitsPerMerge lets the nodes finish at about the same time.
	unitsPerMerge = 3

	maxSections = 64
	// minSectionUnits keeps the pause at a section's end rare.
	minSectionUnits = 256
	// refsAhead is how many references of each layer are read ahead of the sweep.
	refsAhead = 128
)

// UnitBytes returns a size of unit with which total bytes of a plan keep some number of merges busy.
func UnitBytes(plan *chainpb.Plan, total uint64, merges int) uint64 {
	each := total / uint64(max(merges, 1))
	// Every merge gets the same number of units, or most would stand idle during the last.
	units := min(max(each/max(uint64(len(plan.Layers))*minBytesPerLayer, minUnitBytes), 1), unitsPerMerge)
	return min(max(each/units, minUnitBytes), maxUnitBytes)
}

// Sections cuts a plan coarsely, from the tops of its indexes alone, so that work on the first can start
// before [Units] has cut the others. A plan of a few hundred units is one section.
func Sections(ctx context.Context, src pack.Source, plan *chainpb.Plan, unitBytes uint64) ([]Unit, error) {
	return Units(ctx, src, plan, max(Weight(plan.Layers)/maxSections, minSectionUnits*unitBytes))
}

// Units cuts a plan's keys into units of about unitBytes. They tile the hull of those keys whatever the
// indexes say, so a poor cut costs time and never a row. It sweeps all links' indexes together, and
// opens only those too heavy to place whole, so its memory does not grow with the number of spans.
func Units(ctx context.Context, src pack.Source, plan *chainpb.Plan, unitBytes uint64) (units []Unit, err error) {
	if len(plan.Spans) == 0 {
		return nil, nil
	}
	err = OrOriginals(plan, func(plan *chainpb.Plan) error {
		units = []Unit{{Span: chain.Hull(chainpb.Set(plan.Spans))}}
		return sweep(ctx, src, plan.Layers, unitBytes, func(ref *chainpb.Ref) {
			if last := &units[len(units)-1]; last.Weight >= unitBytes && last.Contains(ref.Start) && !bytes.Equal(ref.Start, last.Start) {
				rest := Unit{Span: span.Span{Start: ref.Start, End: last.End}}
				last.End = ref.Start
				units = append(units, rest)
			}
			units[len(units)-1].Weight += ref.Weight
		})
	})
	return units, err
}

// Total returns the weight of units.
func Total(units []Unit) (weight uint64) {
	for _, unit := range units {
		weight += unit.Weight
	}
	return weight
}

// sweep visits references that together hold all of the layers, in order of their first keys.
func sweep(ctx context.Context, src pack.Source, layers []*chainpb.Layer, unitBytes uint64, visit func(*chainpb.Ref)) error {
	group, ctx := errgroup.WithContext(ctx)
	src = limitedSource{src, semaphore.NewWeighted(parallelReads)}
	total := float64(max(Weight(layers), 1))
	cursors := make([]refCursor, len(layers))
	for i, layer := range layers {
		// Each link may misplace its own share of half a unit.
		grain := float64(unitBytes) / 2 * float64(chainpb.Weight(layer.Root)) / total
		batches := make(chan []*chainpb.Ref)
		cursors[i].batches = batches
		group.Go(func() error {
			defer close(batches)
			return sendRefs(pack.Walk(ctx, src, layer.Root, chainpb.Set(layer.Spans), max(uint64(grain), 1)), batches)
		})
	}
	firsts := make([][]byte, len(cursors))
	for i := range cursors {
		firsts[i] = cursors[i].key()
	}
	// This drains every cursor. After a failure the others soon fail too, since their context has ended.
	order := newTournament(firsts, 0)
	for i, more := order.winner(); more; i, more = order.winner() {
		c := &cursors[i]
		visit(c.refs[0])
		c.refs = c.refs[1:]
		order.replace(c.key())
	}
	return group.Wait()
}

func sendRefs(refs iter.Seq2[*chainpb.Ref, error], out chan<- []*chainpb.Ref) error {
	var batch []*chainpb.Ref
	for ref, err := range refs {
		if err != nil {
			return err
		}
		if batch = append(batch, ref); len(batch) == refsAhead {
			out <- batch
			batch = make([]*chainpb.Ref, 0, refsAhead)
		}
	}
	if len(batch) > 0 {
		out <- batch
	}
	return nil
}

type refCursor struct {
	batches <-chan []*chainpb.Ref
	refs    []*chainpb.Ref
}

// key returns where the current reference starts, or nil after the last.
func (c *refCursor) key() []byte {
	if len(c.refs) == 0 {
		if c.refs = <-c.batches; c.refs == nil {
			return nil
		}
	}
	if start := c.refs[0].Start; start != nil {
		return start
	}
	return []byte{}
}
