package export

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A backup's unit has between these many bytes of versions, and if possible so few that each writer gets unitsPerWriter.
const minUnitBytes, maxUnitBytes, unitsPerWriter = 16 << 20, 512 << 20, 4

// Backup is what a backup has of an export: a state or, if there are Periods, the changes in those.
type Backup struct {
	Store blob.Store
	// State is that at the export's end, of users' keys only.
	State   *chainpb.Plan
	Periods []chain.Period
	Cursor  string
}

// SharedID returns the ID of an export that several programs write, which is the same if they were asked for the same.
func SharedID(cluster string, spec *api.ExportSpec, parts uint32) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d %d %q %q %t %d", cluster, spec.From, spec.To, spec.Since, spec.Until, spec.Cursor, spec.Fields, spec.Text, parts))
	return fmt.Sprintf("%x", sum[:8])
}

// Plan cuts the keys by the backup's indexes, for so many parts.
func (b *Backup) Plan(ctx context.Context, spec *api.ExportSpec, parts uint32) (*wire.ParquetPlan, error) {
	job, weighed := &wire.ParquetJob{Spec: spec, Until: b.State.AsOf, FileBytes: FileBytes}, b.State
	if len(b.Periods) > 0 {
		job.Since, weighed = b.Periods[0].Since, &chainpb.Plan{Spans: b.State.Spans}
		for _, period := range b.Periods {
			weighed.Layers = append(weighed.Layers, period.Layers...)
		}
	}
	unitBytes := archive.Weight(weighed.Layers) / (uint64(max(parts, 1)) * maxWriters * unitsPerWriter)
	units, err := archive.Units(ctx, b.Store, weighed, min(max(unitBytes, minUnitBytes), maxUnitBytes))
	plan := &wire.ParquetPlan{Job: job, Cluster: b.State.Cluster, Cursor: b.Cursor}
	for i, unit := range units {
		plan.Units = append(plan.Units, &wire.ParquetUnit{Number: uint32(i), Spans: chainpb.Spans(span.Set{unit.Span})})
	}
	return plan, err
}

// Read is a [Reader]. It reads one link's changes at a time, which keeps each key's in order.
func (b *Backup) Read(ctx context.Context, _ *wire.ParquetJob, s span.Span) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		if len(b.Periods) == 0 {
			for row, err := range archive.State(ctx, b.Store, chain.Clip(b.State, s)) {
				row.Author = nil // as in a cluster's state
				if !yield(row, err) {
					return
				}
			}
		}
		for _, period := range b.Periods {
			period.Plan = chain.Clip(period.Plan, s)
			for v, err := range archive.Changes(ctx, b.Store, period) {
				if !yield(v, err) || err != nil {
					return
				}
			}
		}
	}
}
