package restore

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// sumsOriginal reports whether each row must also be hashed under the key that it has in the backup.
func (r *run) sumsOriginal() bool { return r.saved.Expected != nil && len(r.req.IntoPrefix) > 0 }

// result fails if the rows are not those that the cluster had, as far as the backup can tell (B15).
func (r *run) result() (*api.RestoreResult, error) {
	sum := decodeSum(r.saved.Sum)
	result := &api.RestoreResult{
		AsOf: r.saved.AsOf, Rows: sum.Rows, Fingerprint: sum.String(), Proven: r.saved.Expected != nil, Setup: chain.PublicSetup(r.saved.Setup),
	}
	if r.sumsOriginal() {
		sum = r.saved.Sum.GetOriginal().Sum()
	}
	return result, chain.CheckFingerprint(r.saved.Expected, sum)
}
