package archive

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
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
	// minBytesPerLayer keeps requests large, since a unit makes at least one for each layer.
	minBytesPerLayer = 1 << 20
	maxBytesPerLayer = 12 << 20
	// unitsPerMerge lets the nodes finish at about the same time.
	unitsPerMerge = 3
	// rangeUnits is how many units' worth of one range's runs make one unit all the same.
	rangeUnits = 2

	maxSections = 64
	// minSectionUnits keeps the pause at a section's end rare.
	minSectionUnits = 256
	// refsAhead is how many references of each layer are read ahead of the sweep.
	refsAhead = 128
	// indexesAhead is how many indexes all layers together have fetched before their turn.
	indexesAhead = 256
)

// UnitBytes returns a size of unit with which total bytes of a plan keep some number of merges busy.
func UnitBytes(plan *chainpb.Plan, total uint64, merges int) uint64 {
	each, room := total/uint64(max(merges, 1)), roomForIncrements(plan.Layers)
	// Every merge gets the same number of units, or most would stand idle during the last.
	units := min(max(each/max(uint64(len(plan.Layers))*minBytesPerLayer, minUnitBytes), 1), unitsPerMerge)
	// Large requests are worth fewer units, but with only one each, the slowest would decide.
	if roomy := each / max(room, 1); roomy > 1 {
		units = min(units, roomy)
	}
	return min(max(each/units, minUnitBytes), maxUnitBytes+room)
}

// roomForIncrements lets a unit have all that a heavy chain holds of one large range, or of several small ones.
func roomForIncrements(layers []*chainpb.Layer) uint64 {
	var heaviest uint64
	for _, layer := range layers {
		heaviest = max(heaviest, chainpb.Weight(layer.Root))
	}
	share := 1 - float64(heaviest+1)/float64(Weight(layers)+1)
	return uint64(share * float64(min(len(layers), chain.MaxLinks)) * maxBytesPerLayer)
}

// Sections cuts a plan coarsely, from the tops of its indexes alone, so that work on the first can start
// before [Units] has cut the others. A plan of a few hundred units is one section.
func Sections(ctx context.Context, src pack.Source, plan *chainpb.Plan, unitBytes uint64) ([]Unit, error) {
	return Units(ctx, src, plan, max(Weight(plan.Layers)/maxSections, minSectionUnits*unitBytes))
}

// Units cuts a plan's keys into units of about unitBytes. They tile the hull of those keys whatever the
// indexes say, so a poor cut costs time and never a row. It sweeps all links' indexes together, and
// opens only those too heavy to place whole, so its memory does not grow with the number of spans.
func Units(ctx context.Context, src pack.Source, plan *chainpb.Plan, unitBytes uint64) ([]Unit, error) {
	if len(plan.Spans) == 0 {
		return nil, nil
	}
	var c cutter
	err := OrOriginals(plan, func(plan *chainpb.Plan) error {
		c = cutter{units: []Unit{{Span: chain.Hull(chainpb.Set(plan.Spans))}}, unitBytes: unitBytes, few: max(len(plan.Layers)/8, 4)}
		c.roomy = unitBytes >= roomForIncrements(plan.Layers)
		return sweep(ctx, src, plan.Layers, unitBytes, c.add)
	})
	return c.units, err
}

// cutter ends units between runs where it can. A run is what one link has of one range: an index and its blocks, which
// a merge fetches with one request if it wants them all. A cut through a range makes four of that, for every link.
type cutter struct {
	units     []Unit
	unitBytes uint64
	// roomy says that a unit may hold several runs that one node wrote. Those lie side by side, and share a request.
	roomy bool
	// ends has, in order, those of the runs that have begun and not ended. A cut may go through few of them.
	ends [][]byte
	few  int
	// crowded says that the last unit has had more at once.
	crowded bool
}

// add takes references in order of their first keys.
func (c *cutter) add(ref *chainpb.Ref) {
	for len(c.ends) > 0 && bytes.Compare(c.ends[0], ref.Start) <= 0 {
		c.ends = c.ends[1:]
	}
	enough := c.unitBytes
	if len(c.ends) > c.few {
		c.crowded, enough = true, (rangeUnits+1)*c.unitBytes
	} else if c.crowded && !c.roomy {
		enough /= 8 // A cut here costs few requests, and small units end at about the same time.
	}
	if last := &c.units[len(c.units)-1]; last.Weight >= enough && last.Contains(ref.Start) && !bytes.Equal(ref.Start, last.Start) {
		rest := Unit{Span: span.Span{Start: ref.Start, End: last.End}}
		last.End = ref.Start
		c.units, c.crowded = append(c.units, rest), false
	}
	c.units[len(c.units)-1].Weight += ref.Weight
	if ref.Level == 1 {
		i, _ := slices.BinarySearchFunc(c.ends, ref.End, bytes.Compare)
		c.ends = slices.Insert(c.ends, i, ref.End)
	}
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
	group, ctx := panics.WithContext(ctx)
	src = limitedSource{src, semaphore.NewWeighted(parallelSmallReads)}
	total := float64(max(Weight(layers), 1))
	cursors := make([]refCursor, len(layers))
	lightRun := min(rangeUnits*unitBytes/uint64(max(len(layers), 1)), unitBytes/16)
	for i, layer := range layers {
		// Each link may misplace its own share of half a unit.
		share := float64(chainpb.Weight(layer.Root)) / total
		grain := float64(unitBytes) / 2 * share
		walker := pack.Walker{Source: src, Want: chainpb.Set(layer.Spans), Ahead: int(indexesAhead * share)}
		walker.Closed = func(ref *chainpb.Ref) bool {
			return float64(ref.Weight) <= grain || ref.Level == 1 && ref.Weight <= lightRun
		}
		batches := make(chan []*chainpb.Ref)
		cursors[i].batches = batches
		group.Go(func() error {
			defer close(batches)
			return sendRefs(walker.Walk(ctx, layer.Root), batches)
		})
	}
	firsts := make([][]byte, len(cursors))
	for i := range cursors {
		firsts[i] = cursors[i].key()
	}
	// This drains every cursor. After a failure the others soon fail too, since their context has ended.
	order := newTournament(firsts)
	for i, more := order.winner(); more; i, more = order.winner() {
		c := &cursors[i]
		visit(c.refs[0])
		last := c.key()
		c.refs = c.refs[1:]
		order.replace(c.key(), keys.Shared(last, c.key()))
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
