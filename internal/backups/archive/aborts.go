package archive

import (
	"context"
	"fmt"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// MarkAborted records an import's abort where a program of protocol 6 looks for it.
func MarkAborted(ctx context.Context, store blob.Store, id uint64, at hlc.Timestamp) error {
	_, err := create(ctx, store, fmt.Sprint("aborted/", id), chain.Encode(&chainpb.Outcome{Import: id, Aborted: &at}))
	return err
}
