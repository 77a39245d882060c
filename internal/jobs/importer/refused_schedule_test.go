package importer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestStatusNamesAScheduleWhosePurgesAreRefused(t *testing.T) {
	const mostUnfinishedJobs = 256
	e := start(t, 1, func(cfg *server.Config) { cfg.Limits.SteadyTime = time.Millisecond })
	for i := range mostUnfinishedJobs {
		_, err := e.db.Purge(e.ctx, waybill.Prefix(fmt.Sprint("held/", i, "/")), waybill.PurgeOptions{Hold: true})
		require.NoError(t, err)
	}
	require.NoError(t, e.db.SetPurgeSchedule(e.ctx, waybill.PurgeSchedule{Span: waybill.Prefix("brief/"), OlderThan: time.Nanosecond}))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := e.db.Status(e.ctx)
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Problems, "\n"), "are failing: 256 jobs are unfinished")
	}, servertest.Patience, 100*time.Millisecond)
}
