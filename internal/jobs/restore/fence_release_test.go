package restore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/test/known"
)

// S12.
func TestStandbyOfAURLThatWasReleasedInAnOutageDoesNotTakeOver(t *testing.T) {
	if known.Assumption(t, "A URL that is released while its storage is down has no standby that is promoted later", "two clusters take writes") {
		return
	}
	primary := seeded(t, 1)
	standby := primary.standby()
	primary.blobs.SetFault(func(context.Context, blobtest.Call) error { return blobtest.Unreachable() })
	require.NoError(t, failureOf(primary.db.ReleaseBackup(t.Context(), chainURL)))
	time.Sleep(3 * time.Second) // The primary gives the URL up.
	primary.blobs.SetFault(nil)
	require.Error(t, standby.promoteBy(waybill.Takeover), "two clusters take writes")
}
