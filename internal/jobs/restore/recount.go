package restore

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// recount sums up a restore that has committed, though its checkpoint has been put back to before that (I8).
func (r *run) recount(ctx context.Context) error {
	var sum fingerprint.Sum
	for row, err := range r.Protocol.Shown(ctx, r.handle.ID()) {
		if err != nil {
			return err
		}
		sum.Add(keys.Bare(row.Key), row.Value)
	}
	r.saved.Sum = encodeSum(sum)
	return nil
}
