package archive

import (
	"bytes"
	"container/heap"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/pack"
	"github.com/tallowmere/waybill/internal/span"
)

// Unit is a share of a plan that can be merged apart from the rest: see [chain.Clip].
type Unit struct {
	span.Span
	// Weight is about how many bytes of versions the merge will read.
	Weight uint64
}

// Units cuts a plan's keys into units of about unitBytes. They tile the hull of those keys whatever the
// indexes say, so a poor cut costs time and never a row. It sweeps all links' indexes together, and
// opens only those too heavy to place whole, so its memory does not grow with the number of spans.
func Units(ctx context.Context, src pack.Source, plan *chainpb.Plan, unitBytes uint64) ([]Unit, error) {
	sweep := &queue[*refCursor]{less: func(a, b *refCursor) bool { return bytes.Compare(a.ref.Start, b.ref.Start) < 0 }}
	total := float64(max(Weight(plan.Layers), 1))
	for _, layer := range plan.Layers {
		// Each link may misplace its own share of half a unit.
		grain := float64(unitBytes) / 2 * float64(chainpb.Weight(layer.Root)) / total
		next, stop := iter.Pull2(pack.Walk(ctx, src, layer.Root, chainpb.Set(layer.Spans), max(uint64(grain), 1)))
		defer stop()
		if err := (&refCursor{next: next}).advance(sweep); err != nil {
			return nil, err
		}
	}
	var units []Unit
	rest := Unit{Span: chain.Hull(chainpb.Set(plan.Spans))}
	for sweep.Len() > 0 {
		c := heap.Pop(sweep).(*refCursor)
		if cut := c.ref.Start; rest.Weight >= unitBytes && rest.Contains(cut) && !bytes.Equal(cut, rest.Start) {
			units = append(units, Unit{span.Span{Start: rest.Start, End: cut}, rest.Weight})
			rest.Start, rest.Weight = cut, 0
		}
		rest.Weight += c.ref.Weight
		if err := c.advance(sweep); err != nil {
			return nil, err
		}
	}
	return append(units, rest), nil
}

type refCursor struct {
	ref  *chainpb.Ref
	next func() (*chainpb.Ref, error, bool)
}

// advance moves a cursor that is not in the sweep, and adds it unless it has ended.
func (c *refCursor) advance(sweep *queue[*refCursor]) error {
	ref, err, ok := c.next()
	if ok && err == nil {
		c.ref = ref
		heap.Push(sweep, c)
	}
	return err
}
