package importer

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/storage/footprint"
)

// measuredBytes is enough for several of the engine's largest blocks.
const measuredBytes = 256 << 10

// checkRoom fails if the sorted input plainly cannot fit. An import that may pass rows over has no known size.
func (t *task) checkRoom(ctx context.Context, have *inventory) error {
	if t.saved.Checksums != nil || t.spec.OnExisting == api.ImportSpec_EXISTING_SKIP || t.spec.OnDuplicate != api.ImportSpec_DUPLICATE_FAIL {
		return nil
	}
	return t.cfg.Protocol.CheckRoom(ctx, "the import", have.bytes(), func() (uint64, error) { return t.footprint(ctx, have) })
}

// footprint returns how much disk one copy of the rows takes at least. A store compresses neighbouring keys' values
// together, and those may lie in different runs and on different nodes. So it gathers spans from all over the input.
func (t *task) footprint(ctx context.Context, have *inventory) (uint64, error) {
	weights := make([]uint64, len(have.samples))
	for i, sample := range have.samples {
		weights[i] = sample.Bytes
	}
	var shares []float64
	for _, first := range footprint.Picks(weights) {
		share, err := t.measure(ctx, have, have.spanFrom(first))
		if err != nil {
			return 0, err
		}
		shares = append(shares, share)
	}
	return footprint.AtLeast(have.bytes(), shares), nil
}

// spanFrom returns a span of about measuredBytes that begins at a sample.
func (s *inventory) spanFrom(first int) span.Span {
	start, bytes := s.samples[first].Key, uint64(0)
	for _, sample := range s.samples[first:] {
		if found := (span.Span{Start: start, End: sample.Key}); bytes >= measuredBytes && !found.Empty() {
			return found
		}
		bytes += sample.Bytes
	}
	return span.Span{Start: start, End: s.span.End}
}

// measure returns the share of their weight that a span's rows take on disk.
func (t *task) measure(ctx context.Context, have *inventory, of span.Span) (float64, error) {
	p := t.newPartition(ctx, &wire.IngestPartitionRequest{Job: t.job.ID(), Span: wire.NewSpan(of), Sources: have.sources})
	defer p.sorter.Close()
	if err := p.gather(ctx); err != nil {
		return 0, err
	}
	var meter footprint.Meter
	var weight uint64
	err := p.sorter.Sorted(func(row *extsort.Row) error {
		if weight += row.Weight(); !deletes(row.Order) {
			meter.Add(row.Key, row.Value)
		}
		return nil
	})
	return meter.Share(weight), err
}
