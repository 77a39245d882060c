package importer_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

func TestBlobThatIsReplacedWhileItIsReadIsNotImported(t *testing.T) {
	e := start(t, 1)
	url := e.blob("rows.csv", "key,value\na,100\n")
	var replaced atomic.Bool
	e.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpGetRange && !replaced.Swap(true) {
			e.blob("rows.csv", "key,value\na,2500000\nb,7\n")
		}
		return nil
	})
	_, err := e.db.ImportFiles(e.ctx, []string{url}, waybill.ImportOptions{})
	require.Empty(t, e.state())
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.ErrorContains(t, err, "changed while it was read")
}
