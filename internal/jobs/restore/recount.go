package restore

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// recount sums up a restore that has committed, though its checkpoint has been put back to before that (I8).
func (r *run) recount(ctx context.Context) error {
	var sum, original fingerprint.Sum
	for row, err := range r.Protocol.Shown(ctx, r.handle.ID()) {
		if err != nil {
			return err
		}
		sum.Add(keys.Bare(row.Key), row.Value)
		original.Add(bytes.TrimPrefix(keys.Bare(row.Key), r.req.IntoPrefix), row.Value)
	}
	r.saved.Sum = encodeSum(sum)
	r.saved.Sum.Original = chainpb.NewFingerprint(original)
	if original != r.saved.Expected.Sum() {
		r.saved.Expected = nil // It is too late to fail. The commit tells of rows that ranges have lost.
	}
	return nil
}
