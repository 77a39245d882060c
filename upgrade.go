package waybill

import (
	"context"

	"github.com/tallowmere/waybill/api"
)

// FinishUpgrade turns on the protocol version that the nodes have been upgraded to, and returns it. The cluster would do that by itself
// a day after the last node's upgrade. From then on no earlier release can be put back. It is refused while a node, running or not, has
// an earlier release. A cluster that has the version already is left as it is.
func (db *DB) FinishUpgrade(ctx context.Context) (version int, err error) {
	err = db.command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		resp, err := admin.FinishUpgrade(ctx, &api.FinishUpgradeRequest{})
		version = int(resp.GetVersion())
		return err
	})
	return version, err
}
