package access

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// K28: without a majority, the order's event cannot reach the table before the node crashes.
func TestOrdersEventOutlastsACrashOfItsNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	db := c.admin.db()
	c.Crash(0)
	c.Crash(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	admin := api.NewAdminClient(c.admin.dial(2))
	_, err := api.NewBackupsClient(c.admin.dial(2)).ReleaseBackup(ctx, &api.ReleaseBackupRequest{Url: "none"})
	require.True(t, api.HasCode(err, api.Code_INVALID), "that refusal needs no lease: %v", err)
	go admin.SetSetting(ctx, &api.SetSettingRequest{Name: "history", Value: "77h"}) //nolint:errcheck // The crash ends it.
	require.Eventually(t, func() bool {
		saved, _ := statefile.Read(c.CopyDisk(2), servertest.Dir+"/data/orders", 1)
		return bytes.Contains(saved, []byte("77h"))
	}, time.Minute, 10*time.Millisecond)
	c.Crash(2)
	cancel()
	for node := range 3 {
		c.Launch(node)
	}
	c.must(db.Put(t.Context(), []byte("k"), nil))
	c.awaitEvent("order", "root", `value="77h", which may or may not have taken effect`)
	c.awaitEvent("order", "root", "ReleaseBackup failed with invalid")
}
