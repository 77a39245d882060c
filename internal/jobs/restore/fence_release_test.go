package restore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// S12.
func TestStandbyOfAURLThatWasReleasedInAnOutageDoesNotTakeOver(t *testing.T) {
	primary := seeded(t, 1)
	standby := primary.standby()
	primary.blobs.SetFault(func(context.Context, blobtest.Call) error { return blobtest.Unreachable() })
	_, err := primary.db.ReleaseBackup(t.Context(), chainURL)
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.ErrorContains(t, err, "--no-standby")
	time.Sleep(3 * time.Second) // A primary that had given the URL up would be silent by now.
	primary.blobs.SetFault(nil)
	require.Error(t, standby.promoteBy(waybill.Takeover), "two clusters take writes")
}
