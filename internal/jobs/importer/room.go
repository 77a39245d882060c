package importer

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// checkRoom fails if the sorted input plainly cannot fit. An import that may pass rows over has no known size.
func (t *task) checkRoom(ctx context.Context, have *inventory) error {
	if t.saved.Checksums != nil || t.spec.OnExisting == api.ImportSpec_EXISTING_SKIP || t.spec.OnDuplicate != api.ImportSpec_DUPLICATE_FAIL {
		return nil
	}
	return t.cfg.Protocol.CheckRoom(ctx, "the import", have.bytes(), func() (bytes uint64, _ error) {
		for _, source := range have.sources {
			// A run set that does not answer, or has an input that another has too, counts for nothing.
			runSet, err := t.describeOne(ctx, source.Store, &wire.DescribeRunSetRequest{Job: t.job.ID(), RunSets: uint32(len(t.sorters)), Measure: true})
			if err == nil && len(runSet.Inputs) == len(source.Inputs) {
				bytes += runSet.Footprint
			}
		}
		return bytes, ctx.Err()
	})
}
