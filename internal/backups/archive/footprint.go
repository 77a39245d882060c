package archive

import (
	"context"
	"math/rand/v2"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/storage/footprint"
)

const (
	// A sample is narrowed until it weighs no more than sampleBytes, or cannot be cut.
	sampleBytes   = 1 << 20
	samplesAtOnce = 4
)

// Footprint returns how much disk one copy of a plan's state takes at least. The links' weight is no guide, since they
// also hold what has been overwritten, deleted or aborted. So it merges samples from all over the plan.
func Footprint(ctx context.Context, src pack.Source, plan *chainpb.Plan) (uint64, error) {
	whole := Unit{Span: chain.Hull(chainpb.Set(plan.Spans)), Weight: Weight(plan.Layers)}
	parts, picks, err := cutToSample(ctx, src, plan, whole)
	if err == nil && Total(parts) < whole.Weight/2 { // Most of the links' keys are not wanted, so the cut was too coarse.
		whole.Weight = Total(parts)
		parts, picks, err = cutToSample(ctx, src, plan, whole)
	}
	if err != nil {
		return 0, err
	}
	shares := make([]float64, len(picks))
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(samplesAtOnce)
	for i, pick := range picks {
		group.Go(func() (err error) {
			// The seed is fixed so that a dry run and its restore agree.
			shares[i], err = sample(ctx, src, plan, parts[pick], rand.New(rand.NewPCG(0, uint64(i))))
			return err
		})
	}
	err = group.Wait()
	return footprint.AtLeast(Total(parts), shares), err
}

func cutToSample(ctx context.Context, src pack.Source, plan *chainpb.Plan, whole Unit) (parts []Unit, picks []int, err error) {
	parts, err = Units(ctx, src, chain.Clip(plan, whole.Span), max(whole.Weight/footprint.Samples, 1))
	weights := make([]uint64, len(parts))
	for i, part := range parts {
		weights[i] = part.Weight
	}
	return parts, footprint.Picks(weights), err
}

// sample returns the share of its weight that a small piece of a unit takes on disk.
func sample(ctx context.Context, src pack.Source, plan *chainpb.Plan, unit Unit, random *rand.Rand) (float64, error) {
	for unit.Weight > sampleBytes {
		parts, picks, err := cutToSample(ctx, src, plan, unit)
		if err != nil {
			return 0, err
		}
		if len(parts) < 2 {
			break
		}
		unit = parts[picks[random.IntN(len(picks))]]
	}
	var meter footprint.Meter
	for row, err := range State(ctx, src, chain.Clip(plan, unit.Span)) {
		if err != nil {
			return 0, err
		}
		meter.Add(row.Key, row.Value)
	}
	return meter.Share(unit.Weight), nil
}
